package io.tidemark.index.keyword;

import io.tidemark.index.spi.Rows;
import java.util.List;

/** The keyword index of one head or segment. {@link KeywordSearch} searches it from any number of threads. */
public abstract sealed class KeywordIndex permits HeadIndex, SegmentIndex {
    final Rows rows;

    /** The number of end log entries that the blocks have received. */
    private volatile int distributedCount;

    KeywordIndex(Rows rows) {
        this.rows = rows;
    }

    abstract List<? extends Block> listBlocks(long collectionId);

    abstract Block findBlock(int sourceRow);

    /** Hands the first {@code endedCount} entries of the end log to their blocks, which process them on demand. */
    final void distributeEndedRows(int endedCount) {
        if (distributedCount >= endedCount) {
            return;
        }
        synchronized (this) {
            int index = distributedCount;
            for (; index < endedCount; index++) {
                int sourceRow = rows.getEndedRow(index);
                Block block = findBlock(sourceRow);
                synchronized (block) {
                    block.liveCounts.addEndedRow(index, block.fromSourceRow(sourceRow));
                }
            }
            distributedCount = index;
        }
    }
}
