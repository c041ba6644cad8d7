package io.tidemark.index.keyword;

import io.tidemark.index.keyword.block.Block;
import io.tidemark.index.keyword.block.BlockSnapshot;
import io.tidemark.index.spi.Rows;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The keyword index of one head or segment. {@link KeywordSearch} searches it from any number of threads. */
public abstract sealed class KeywordIndex permits HeadIndex, SegmentIndex {
    static final BlockSnapshot[] NO_BLOCKS = {};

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

    /** Returns the blocks of {@link #listBlocks} at {@code snapshotTs}. */
    abstract BlockSnapshot[] createSnapshots(long collectionId, long snapshotTs);

    /** Returns the collection's blocks at {@code snapshotTs}, in a read-only array that later queries can share. */
    final BlockSnapshot[] captureBlocks(long collectionId, long snapshotTs) {
        CachedSnapshot latest = latestSnapshot;
        CachedSnapshot cached = latest != null && latest.hasKey(collectionId, snapshotTs) ? latest : previousSnapshot;
        if (cached != null && cached.hasKey(collectionId, snapshotTs)) {
            return cached.blocks();
        }
        BlockSnapshot[] snapshots = createSnapshots(collectionId, snapshotTs);
        if (snapshots.length > 0) {
            previousSnapshot = latest;
            latestSnapshot = new CachedSnapshot(collectionId, snapshotTs, snapshots);
        }
        return snapshots;
    }

    /** Does the work for the collection's rows that have already ended, which a query would otherwise wait for. */
    final void processEndedRows(long collectionId) {
        for (BlockSnapshot snapshot : createSnapshots(collectionId, Long.MAX_VALUE)) {
            snapshot.processEndedRows();
        }
    }
}
