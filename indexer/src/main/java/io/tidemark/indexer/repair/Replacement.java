package io.tidemark.indexer.repair;

import io.tidemark.api.proto.SegmentInfo;
import java.util.List;

/** Segments that serve the same snapshots as those that they replace. */
record Replacement(List<SegmentInfo> removed, List<SegmentInfo> added) {}
