package io.tidemark.api.cluster;

import io.tidemark.api.proto.MergeRecord;
import io.tidemark.api.proto.SegmentInfo;
import java.util.ArrayList;
import java.util.List;

/** The rule of a {@link MergeRecord} that the controller and the indexers share. */
public final class MergeRecords {
    private MergeRecords() {}

    /** Returns the segments that a repair may read to write the record's output again. */
    public static List<SegmentInfo> listSources(MergeRecord record) {
        List<SegmentInfo> sources = new ArrayList<>(record.getInputsList());
        sources.addAll(record.getOlderSegmentsList());
        sources.addAll(record.getLossFilter().getNewerSourcesList());
        sources.addAll(record.getLossFilter().getReplayedSourcesList());
        if (record.getLossFilter().getHasRowsFile()) {
            sources.add(record.getLossFilter().getLostSegment());
        }
        return sources;
    }
}
