package io.tidemark.indexer;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.CollectionNames;
import io.tidemark.api.cluster.SegmentCollections;
import io.tidemark.api.cluster.SegmentObject;
import io.tidemark.api.proto.Checkpoint;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.indexer.checkpoint.Checkpoints;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.lucene.util.IORunnable;

/**
 * Checks the runbook's promise, without the rules of the garbage collector: until the last damage has ended, each collection
 * that lacks rows stays recoverable from the store's earlier checkpoints, even after it is dropped.
 */
final class RecoveryChecker {
    private final SimulatedController controller;
    private final SimulatedStore store;
    private final StoreModel model;
    /** The collections that lack rows, or lacked them at their drop since the store last had no damage. */
    private final Set<Collection> affectedCollections = new HashSet<>();

    private final Set<RecoveryPoint> verifiedPoints = new HashSet<>();

    private record RecoveryPoint(String checkpointKey, long collectionId) {}

    RecoveryChecker(SimulatedController controller, SimulatedStore store, StoreModel model) {
        this.controller = controller;
        this.store = store;
        this.model = model;
    }

    /** Runs {@code garbageCollection}, and checks the checkpoints from before {@code damageTs}. */
    void checkCollection(long damageTs, IORunnable garbageCollection) throws IOException {
        recordAffectedCollections();
        Set<RecoveryPoint> expectedPoints = recoverCollections(damageTs);
        garbageCollection.run();
        expectedPoints.removeAll(recoverCollections(damageTs));
        assertThat(expectedPoints)
                .as("the recoveries that garbage collection has made impossible")
                .isEmpty();
    }

    /** Must precede a drop. */
    void recordAffectedCollections() {
        if (!controller.mayHaveDamage()) {
            affectedCollections.clear();
        }
        affectedCollections.removeIf(collection -> !controller.isCollectionDropped(collection.getId()));
        for (PartitionManifest manifest : controller.listManifests()) {
            for (SegmentInfo segment : manifest.getSegmentsList()) {
                if (SegmentObject.listObjects(manifest.getPartition(), List.of(segment)).stream()
                        .anyMatch(object -> object.getKey().matches(".*\\.(rows|text)")
                                && !store.isIntact(object.getKey())
                                && object.isDamaged(controller))) {
                    controller.listCollections("").stream()
                            .filter(collection -> SegmentCollections.containsId(segment, collection.getId()))
                            .forEach(affectedCollections::add);
                }
            }
        }
    }

    /** Returns the points that have all of their objects, after comparing their rows with the acknowledged writes. */
    private Set<RecoveryPoint> recoverCollections(long damageTs) throws IOException {
        Set<RecoveryPoint> points = new HashSet<>();
        for (String key : affectedCollections.isEmpty() ? List.<String>of() : Checkpoints.listKeys(store)) {
            Checkpoint checkpoint = Checkpoints.readCheckpoint(store, key);
            for (Collection collection : checkpoint.getCollectionsList()) {
                List<PartitionManifest> manifests = selectSegments(checkpoint, collection);
                if (Checkpoints.parseTs(key) < damageTs
                        && isAffected(collection)
                        && manifests.stream().allMatch(this::isReadable)) {
                    RecoveryPoint point = new RecoveryPoint(key, collection.getId());
                    points.add(point);
                    if (verifiedPoints.add(point)) {
                        model.verifyRecovery(manifests, collection);
                    }
                }
            }
        }
        return points;
    }

    /** An operator recovers by name, so the predecessors of a live collection count. */
    private boolean isAffected(Collection stored) {
        return !CollectionNames.isHidden(stored.getName())
                && affectedCollections.stream()
                        .anyMatch(affected -> affected.getName().equals(stored.getName()));
    }

    private static List<PartitionManifest> selectSegments(Checkpoint checkpoint, Collection collection) {
        return checkpoint.getManifestsList().stream()
                .map(manifest -> manifest.toBuilder()
                        .clearSegments()
                        .addAllSegments(manifest.getSegmentsList().stream()
                                .filter(segment -> SegmentCollections.containsId(segment, collection.getId()))
                                .toList())
                        .build())
                .toList();
    }

    private boolean isReadable(PartitionManifest manifest) {
        return manifest.getSegmentsList().stream()
                .map(SegmentInfo::getName)
                .allMatch(name -> store.isIntact(name + ".rows") && store.isIntact(name + ".text"));
    }
}
