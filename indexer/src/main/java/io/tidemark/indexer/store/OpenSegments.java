package io.tidemark.indexer.store;

import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.segment.Segment;
import io.tidemark.index.segment.SegmentFiles;
import io.tidemark.index.spi.IndexComponent;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.lucene.util.IOSupplier;

/**
 * The segments of one partition that flushes of versions and patches have read. They stay open, because opening one
 * takes time in proportion to its size. Thread-safe; the monitor is not held during I/O.
 */
final class OpenSegments {
    private final Map<Key, Segment> segments = new HashMap<>();

    private record Key(SegmentInfo info, List<IndexComponent<?>> components) {}

    /** Returns a reference that the caller closes. Only one thread at a time may call this. */
    Segment acquireSegment(SegmentInfo info, List<IndexComponent<?>> components, IOSupplier<Segment> opener)
            throws IOException {
        Key key = new Key(info, components);
        synchronized (this) {
            Segment segment = segments.get(key);
            if (segment != null) {
                segment.retain();
                return segment;
            }
        }
        Segment segment = opener.get();
        segment.retain();
        synchronized (this) {
            segments.put(key, segment);
        }
        return segment;
    }

    synchronized List<String> listOpenKeys() {
        return segments.keySet().stream()
                .flatMap(key -> SegmentFiles.listRequiredFiles(key.info(), key.components()).stream()
                        .map(file -> SegmentFiles.getFileName(key.info(), file)))
                .toList();
    }

    /** Releases the segments that are not among {@code retained}. */
    synchronized void retainSegments(List<SegmentInfo> retained) {
        for (Key key : List.copyOf(segments.keySet())) {
            if (!retained.contains(key.info())) {
                Objects.requireNonNull(segments.remove(key)).close();
            }
        }
    }
}
