package io.tidemark.indexer.checkpoint;

import com.google.common.base.Suppliers;
import io.tidemark.api.cluster.ClusterView;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Decides when the store loses the rows of a dropped collection, which a backup of an earlier snapshot needs. */
public final class DroppedRows {
    /** Keeps a long pin from holding the disk space of a dropped collection. */
    private static final long MAX_RETENTION_MICROS = TimeUnit.MINUTES.toMicros(5);

    private DroppedRows() {}

    /**
     * Returns a predicate for one task, which never rejects an id that it has accepted. It accepts a dropped collection once
     * the GC horizon has passed the drop, and at once in two cases:
     *
     * <ul>
     *   <li>A segment is damaged, because a drop must end the damage.
     *   <li>An erasure was waiting at the drop. A repair may have discarded the operations that end the collection's rows,
     *       so {@link io.tidemark.api.cluster.ErasurePlans} relies on every merge discarding all of them.
     * </ul>
     */
    public static LongPredicate selectDiscardableIds(ClusterView view) {
        boolean mayHaveDamage = view.mayHaveDamage();
        Supplier<Set<Long>> erasedIds = Suppliers.memoize(() -> view.getErasurePlan().getTargetsMap().values().stream()
                .flatMap(target -> target.getLaterDroppedIdsList().stream())
                .collect(Collectors.toSet()));
        return id -> view.isCollectionDropped(id)
                && (mayHaveDamage || isExpired(view, id) || erasedIds.get().contains(id));
    }

    private static boolean isExpired(ClusterView view, long collectionId) {
        return view.getDroppedTs(collectionId)
                <= Math.max(view.getGcHorizonTs(), view.getLatestCut().getTs() - MAX_RETENTION_MICROS);
    }
}
