package io.tidemark.indexer.checkpoint;

import io.tidemark.api.cluster.ClusterView;
import java.util.concurrent.TimeUnit;

/** Decides when the store loses the rows of a dropped collection, which a backup of an earlier snapshot needs. */
public final class DroppedRows {
    /** Keeps a long pin from holding the disk space of a dropped collection. */
    private static final long MAX_RETENTION_MICROS = TimeUnit.MINUTES.toMicros(5);

    private DroppedRows() {}

    /**
     * Returns true once the GC horizon has passed the collection's drop. While a segment is damaged, it does so at once,
     * because a drop must end the damage.
     */
    public static boolean canDiscardRows(ClusterView view, long collectionId) {
        if (!view.isCollectionDropped(collectionId)) {
            return false;
        }
        long droppedTs = view.getDroppedTs(collectionId);
        return droppedTs <= Math.max(view.getGcHorizonTs(), view.getLatestCut().getTs() - MAX_RETENTION_MICROS)
                || view.mayHaveDamage();
    }
}
