package io.tidemark.indexer.store;

import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.segment.Segment;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.util.IOSupplier;

/**
 * The segments of one partition that flushes of versions and patches have read. They stay open, because opening one
 * takes time in proportion to its size. Thread-safe; the monitor is not held during I/O.
 */
final class OpenSegments {
    private final Map<String, Segment> segmentsByName = new HashMap<>();

    /** Returns a reference that the caller closes. Only one thread at a time may call this. */
    Segment acquireSegment(SegmentInfo info, IOSupplier<Segment> opener) throws IOException {
        synchronized (this) {
            Segment segment = segmentsByName.get(info.getName());
            if (segment != null) {
                segment.retain();
                return segment;
            }
        }
        Segment segment = opener.get();
        segment.retain();
        synchronized (this) {
            segmentsByName.put(info.getName(), segment);
        }
        return segment;
    }

    synchronized boolean isOpen(SegmentInfo info) {
        return segmentsByName.containsKey(info.getName());
    }

    /** Releases the segments that are not among {@code retained}. */
    synchronized void retainSegments(List<SegmentInfo> retained) {
        for (Segment segment : List.copyOf(segmentsByName.values())) {
            if (!retained.contains(segment.getInfo())) {
                segmentsByName.remove(segment.getName());
                segment.close();
            }
        }
    }
}
