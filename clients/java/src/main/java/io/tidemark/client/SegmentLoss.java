package io.tidemark.client;

import java.util.List;

/**
 * A segment that cannot be repaired, whose loss affects one partition's writes in {@code (afterTs, throughTs]}.
 *
 * @param historyOnly whether only past snapshots have its rows
 * @param olderRowCount an upper bound on the older rows of which it is unknown whether the segment deleted or replaced them
 * @param stoppedNodes the partition's readers and indexer that are down, and may have a copy
 */
public record SegmentLoss(
        String segment,
        int partition,
        long afterTs,
        long throughTs,
        long rowCount,
        boolean historyOnly,
        long olderRowCount,
        List<String> collections,
        List<String> stoppedNodes) {
    record Listing(List<SegmentLoss> losses) {}
}
