package io.tidemark.index.keyword;

import io.tidemark.index.spi.Rows;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The keyword index of one head or segment. {@link KeywordSearch} searches it from any number of threads. */
public abstract sealed class KeywordIndex permits HeadIndex, SegmentIndex {
    final Rows rows;

    // Brokers move to a new snapshot at different times. A race only repeats work: a record publishes its fields
    // safely.
    private @Nullable CachedSnapshot latestSnapshot;
    private @Nullable CachedSnapshot previousSnapshot;

    @SuppressWarnings("ArrayRecordComponent")
    private record CachedSnapshot(long collectionId, long snapshotTs, BlockSnapshot[] blocks) {
        boolean hasKey(long otherCollectionId, long otherTs) {
            return collectionId == otherCollectionId && snapshotTs == otherTs;
        }
    }

    KeywordIndex(Rows rows) {
        this.rows = rows;
    }

    abstract List<? extends Block> listBlocks(long collectionId);

    abstract Block findBlock(int sourceRow);

    /** Returns the cursor of the end log that has the rows of {@code blocks}, a result of {@link #listBlocks}. */
    abstract EndLogCursor getEndLogCursor(List<? extends Block> blocks);

    /** Returns the collection's blocks at {@code snapshotTs}, in a read-only array that later queries can share. */
    final BlockSnapshot[] captureBlocks(long collectionId, long snapshotTs) {
        CachedSnapshot latest = latestSnapshot;
        CachedSnapshot cached = latest != null && latest.hasKey(collectionId, snapshotTs) ? latest : previousSnapshot;
        if (cached != null && cached.hasKey(collectionId, snapshotTs)) {
            return cached.blocks();
        }
        List<? extends Block> blocks = listBlocks(collectionId);
        BlockSnapshot[] snapshots = new BlockSnapshot[blocks.size()];
        if (!blocks.isEmpty()) {
            int endedCount = rows.countEndedRows(collectionId, snapshotTs);
            getEndLogCursor(blocks).distributeEndedRows(this, collectionId, endedCount);
            for (int index = 0; index < snapshots.length; index++) {
                snapshots[index] = BlockSnapshot.captureBlock(blocks.get(index), snapshotTs, endedCount);
            }
            previousSnapshot = latest;
            latestSnapshot = new CachedSnapshot(collectionId, snapshotTs, snapshots);
        }
        return snapshots;
    }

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
