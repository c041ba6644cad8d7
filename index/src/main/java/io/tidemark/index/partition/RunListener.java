package io.tidemark.index.partition;

import io.tidemark.api.proto.SegmentInfo;
import java.io.IOException;
import java.util.List;

/** Learns of each change to a partition's runs, in order, before the files of the replaced ones are deleted. */
public interface RunListener {
    /** {@code runs} hold every operation from {@code flushedTs} through the newest of them. */
    void recordRuns(long flushedTs, List<SegmentInfo> runs) throws IOException;
}
