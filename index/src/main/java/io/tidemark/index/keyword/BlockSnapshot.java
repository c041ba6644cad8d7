package io.tidemark.index.keyword;

import org.jspecify.annotations.Nullable;

/**
 * What the queries of one snapshot share in one block.
 *
 * @param endedCount the length of the source's end log at the snapshot
 * @param rowCount no row at or above this one is visible at the snapshot
 * @param totals null if the block's live counts need corrections for this snapshot
 */
record BlockSnapshot(Block block, long snapshotTs, int endedCount, int rowCount, LiveCounts.@Nullable Totals totals) {
    /** Requires that the block has received {@code endedCount} entries of the end log. */
    static BlockSnapshot captureBlock(Block block, long snapshotTs, int endedCount) {
        int rowCount = block.countSearchedRows(snapshotTs);
        return new BlockSnapshot(
                block,
                snapshotTs,
                endedCount,
                rowCount,
                block.liveCounts.computeTotals(block, snapshotTs, endedCount, rowCount));
    }
}
