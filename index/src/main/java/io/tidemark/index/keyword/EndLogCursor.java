package io.tidemark.index.keyword;

import io.tidemark.index.spi.Rows.RowRange;

/** The number of entries of one end log that its blocks have received. Thread-safe. */
final class EndLogCursor {
    private volatile int distributedCount;

    /** Hands the first {@code endedCount} entries to their blocks, which process them on demand. */
    void distributeEndedRows(KeywordIndex source, long collectionId, int endedCount) {
        if (distributedCount >= endedCount) {
            return;
        }
        RowRange range = source.rows.getRange(collectionId);
        synchronized (this) {
            int index = distributedCount;
            for (; index < endedCount; index++) {
                int sourceRow = source.rows.getEndedRow(range, index);
                Block block = source.findBlock(sourceRow);
                synchronized (block) {
                    block.liveCounts.addEndedRow(index, block.fromSourceRow(sourceRow));
                }
            }
            distributedCount = index;
        }
    }
}
