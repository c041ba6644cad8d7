package io.tidemark.cli.identity;

import io.tidemark.api.cluster.Assignments;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.cluster.Epochs;
import io.tidemark.api.cluster.ManifestOrder;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.cluster.SegmentObject;
import io.tidemark.api.proto.CatalogBackup;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.indexer.CatalogBackups;
import io.tidemark.node.NodeConfig;
import io.tidemark.storage.ObjectStore;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;

/** Finds out whether an object store is newer or older than the controllers' state. */
final class StoreComparison {
    static final String ROLLBACK_ADVICE = "Stop the cluster, and give them their current disks. If those are lost, or"
            + " to return the cluster to a backup, see \"All controllers are lost\" in docs/operations.md";

    private final NodeConfig config;
    private final ControllerClient controller;
    private final ClusterView view;

    StoreComparison(NodeConfig config, ControllerClient controller) {
        this.config = config;
        this.controller = controller;
        this.view = controller.getView();
    }

    /** To controllers on old copies of their disks, every later segment is an orphan, and merges have deleted the earlier ones. */
    boolean isAhead(ObjectStore store) throws IOException, ExecutionException, InterruptedException {
        CatalogBackup backup = CatalogBackups.readNewest(store, _ -> {});
        if (backup == null) {
            return false;
        }
        // In this order, the view includes everything that an indexer had seen when it wrote the backup.
        controller.requestFreshCut().get();
        return backup.getManifestsCount() != view.getPartitionCount()
                || Epochs.lacksPosition(view.getEpochHistory(), backup.getLastWrite())
                || listManifests().stream()
                        .anyMatch(known -> ManifestOrder.isNewer(backup.getManifests(known.getPartition()), known));
    }

    String describeRollback() {
        return "--object-store " + config.objectStore() + " has newer manifests than the controllers, or has seen"
                + " later writes, so they run on old copies of their disks. " + ROLLBACK_ADVICE;
    }

    /** Returns the keys of the objects that are absent or have another size, and are not recorded as damaged. */
    List<String> listMissingKeys(ObjectStore store) throws IOException {
        // In this order: the objects of a manifest were uploaded before it was committed.
        List<PartitionManifest> manifests = listManifests();
        Map<String, Long> sizesByKey = store.listObjectSizes("");
        return manifests.stream()
                .flatMap(manifest -> SegmentObject.listObjects(manifest).stream())
                .filter(object -> sizesByKey.getOrDefault(object.getKey(), -1L)
                                != object.file().getSizeBytes()
                        && object.isReferenced(view)
                        && !object.isDamaged(view))
                .map(SegmentObject::getKey)
                .toList();
    }

    /** Returns the manifests of the partitions that this node uses. */
    List<PartitionManifest> listManifests() {
        BitSet partitions = new BitSet();
        partitions.set(0, config.roles().contains(Role.INDEXER) ? view.getPartitionCount() : 0);
        config.roles().forEach(role -> partitions.or(Assignments.getPartitions(view, config.name(), role)));
        return partitions.stream().mapToObj(view::getManifest).toList();
    }
}
