package io.tidemark.controller.leader;

import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.Assignment;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.controller.proto.Heartbeat;
import io.tidemark.controller.proto.Placement;
import io.tidemark.controller.proto.ViewUpdate;
import io.tidemark.controller.state.ControllerState;
import java.util.BitSet;
import java.util.List;

/**
 * Selects the manifests that one subscriber receives. Brokers and indexers follow all partitions, and readers their own.
 * The selection depends only on the node and the cut, so a client may take consecutive updates from different members.
 */
final class ViewFilter {
    private final String nodeName;
    private final boolean followsAllPartitions;
    private BitSet assignedPartitions = new BitSet();

    ViewFilter(Heartbeat heartbeat) {
        List<String> roles = heartbeat.getReport().getNode().getRolesList();
        nodeName = heartbeat.getReport().getNode().getName();
        followsAllPartitions = roles.contains(Role.BROKER.getWireName()) || roles.contains(Role.INDEXER.getWireName());
    }

    /** @param view the result of {@link ControllerState#buildFullView} for the subscriber's latest cut */
    ViewUpdate filterFullView(ViewUpdate view, ControllerState committed) {
        ViewUpdate.Builder filtered = view.toBuilder();
        if (view.hasPlacement()) {
            filtered.getPlacementBuilder().clearChains();
        }
        if (!followsAllPartitions) {
            assignedPartitions = findAssignedPartitions(committed.getPlacement());
            // After a new placement, the node may lack a manifest that has not changed.
            List<PartitionManifest> manifests =
                    view.hasPlacement() ? committed.listManifests() : view.getManifestsList();
            filtered.clearManifests();
            manifests.stream()
                    .filter(manifest -> assignedPartitions.get(manifest.getPartition()))
                    .forEach(filtered::addManifests);
        }
        return filtered.build();
    }

    /** @param committed the state after {@code changes} */
    ViewUpdate filterChanges(ViewUpdate changes, ControllerState committed) {
        if (changes.getManifestsCount() == 0 && !changes.hasPlacementDifference()) {
            return changes;
        }
        if (followsAllPartitions) {
            return changes;
        }
        BitSet previousPartitions = assignedPartitions;
        if (changes.hasPlacementDifference()) {
            assignedPartitions = findAssignedPartitions(committed.getPlacement());
        }
        ViewUpdate.Builder filtered = changes.toBuilder().clearManifests();
        for (PartitionManifest difference : changes.getManifestsList()) {
            int partition = difference.getPartition();
            if (previousPartitions.get(partition) && assignedPartitions.get(partition)) {
                filtered.addManifests(difference);
            }
        }
        assignedPartitions.stream()
                .filter(partition -> !previousPartitions.get(partition))
                .forEach(partition -> filtered.addManifests(committed.getManifest(partition)));
        return filtered.build();
    }

    private BitSet findAssignedPartitions(Placement placement) {
        BitSet partitions = new BitSet();
        for (Assignment assignment : placement.getAssignmentsList()) {
            if (assignment.getNode().getName().equals(nodeName)) {
                assignment.getPartitionsList().forEach(partitions::set);
            }
        }
        return partitions;
    }
}
