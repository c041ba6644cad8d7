package io.tidemark.index.keyword;

import io.tidemark.index.spi.Rows;
import java.util.List;

/** The keyword index of one head or segment. {@link KeywordSearch} searches it from any number of threads. */
public abstract sealed class KeywordIndex permits HeadIndex, SegmentIndex {
    final Rows rows;

    KeywordIndex(Rows rows) {
        this.rows = rows;
    }

    abstract List<? extends Block> listBlocks(long collectionId);

    abstract Block findBlock(int sourceRow);

    /** Returns the cursor of the end log that has the rows of {@code blocks}, a result of {@link #listBlocks}. */
    abstract EndLogCursor getEndLogCursor(List<? extends Block> blocks);

    /** Does the work for the collection's rows that have already ended, which a query would otherwise wait for. */
    final void subtractEndedRows(long collectionId) {
        List<? extends Block> blocks = listBlocks(collectionId);
        if (blocks.isEmpty()) {
            return;
        }
        int endedCount = rows.countEndedRows(collectionId, Long.MAX_VALUE);
        getEndLogCursor(blocks).distributeEndedRows(this, collectionId, endedCount);
        for (Block block : blocks) {
            synchronized (block) {
                block.liveCounts.subtractEndedRows(block, endedCount);
            }
        }
    }
}
