package io.tidemark.indexer.checkpoint;

import io.tidemark.api.CollectionNames;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.proto.Checkpoint;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.EarlierCatalog;
import io.tidemark.api.proto.ErasurePlan;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.index.migration.LegacySegments;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Remembers a catalog until all partitions have flushed its timestamp. While collections are published more often than
 * that takes, only such a catalog has a snapshot of every collection. Not thread-safe.
 */
final class CatalogHistory {
    /**
     * @param mayRebuild whether a repair or a migration was pending, which discards the rows of dropped collections
     * @param erasureTargets from before the catalog was read
     */
    private record Capture(
            EarlierCatalog catalog,
            long detectedDamageCount,
            boolean mayRebuild,
            Map<Integer, ErasurePlan.Target> erasureTargets) {}

    private final ClusterView view;
    private @Nullable Capture unflushed;
    private @Nullable Capture flushed;
    private Map<Integer, ErasurePlan.Target> previousErasureTargets;

    CatalogHistory(ClusterView view) {
        this.view = view;
        this.previousErasureTargets = getErasureTargets();
    }

    /**
     * Records the catalog of {@code current}, and sets its {@code earlier_catalog} if it needs one.
     *
     * @param ts a cut that {@code current} includes
     */
    Checkpoint addEarlierCatalog(Checkpoint current, long ts) {
        long flushedTs = Checkpoints.getMinFlushedTs(current);
        List<Collection> visible = current.getCollectionsList().stream()
                .filter(collection -> !CollectionNames.isHidden(collection.getName()))
                .toList();
        long publishedTs =
                visible.stream().mapToLong(Collection::getPublishedTs).max().orElse(0);
        if (unflushed == null || unflushed.catalog().getSnapshotTs() <= flushedTs) {
            flushed = unflushed;
            unflushed = new Capture(
                    EarlierCatalog.newBuilder()
                            .setSnapshotTs(Math.max(ts, publishedTs))
                            .addAllCollections(visible)
                            .build(),
                    countDetectedDamage(current),
                    current.getManifestsList().stream()
                            .anyMatch(manifest ->
                                    manifest.getDamageCount() > 0 || LegacySegments.hasLegacySegment(manifest)),
                    previousErasureTargets);
        }
        previousErasureTargets = getErasureTargets();
        return publishedTs > flushedTs && flushed != null && hasAllRows(current, flushed)
                ? current.toBuilder().setEarlierCatalog(flushed.catalog()).build()
                : current;
    }

    /** The view is newer than {@code current}, so it shows every reason for which those segments may lack rows. */
    private boolean hasAllRows(Checkpoint current, Capture earlier) {
        boolean mayBeRebuilt = earlier.mayRebuild() || earlier.detectedDamageCount() != countDetectedDamage(current);
        // A later erasure removes a drop from a target once its rows are gone, and raises the target's erasure_ts.
        boolean mayBeErased = !earlier.erasureTargets().equals(getErasureTargets());
        return earlier.catalog().getCollectionsList().stream()
                .mapToLong(Collection::getId)
                .noneMatch(
                        mayBeRebuilt || mayBeErased
                                ? view::isCollectionDropped
                                : DroppedRows.selectDiscardableIds(view));
    }

    private Map<Integer, ErasurePlan.Target> getErasureTargets() {
        return view.getErasurePlan().getTargetsMap();
    }

    private static long countDetectedDamage(Checkpoint checkpoint) {
        return checkpoint.getManifestsList().stream()
                .mapToLong(PartitionManifest::getDetectedDamageCount)
                .sum();
    }
}
