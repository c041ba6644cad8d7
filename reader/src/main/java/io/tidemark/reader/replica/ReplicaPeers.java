package io.tidemark.reader.replica;

import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.ClusterStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** The other readers of this node's partitions in its lane. Confined to the supervisor. */
final class ReplicaPeers {
    private static final long MAX_PEER_LAG_MICROS = 2_000_000;

    private final String nodeName;
    private final Role role;
    private final ControllerClient controller;
    private @Nullable CompletableFuture<ClusterStatus> statusRequest;
    private long statusTurn;

    ReplicaPeers(String nodeName, Role role, ControllerClient controller) {
        this.nodeName = nodeName;
        this.role = role;
        this.controller = controller;
    }

    /** Includes this node. Every reader gets the same order. */
    List<String> listReaderNames(Replica replica) {
        return controller.getView().getAssignments().stream()
                .filter(assignment -> assignment.getRole().equals(role.getWireName())
                        && assignment.getPartitionsList().contains(replica.getPartition()))
                .map(assignment -> assignment.getNode().getName())
                .toList();
    }

    int getOwnIndex(Replica replica) {
        return listReaderNames(replica).indexOf(nodeName);
    }

    /** Requests the status once in each turn, and returns false until it has arrived. */
    boolean hasServingPeer(Replica replica, long turn) {
        if (statusRequest == null || statusTurn != turn) {
            statusRequest = controller.getStatus();
            statusTurn = turn;
        }
        // A report from before an accepted loss is of a replica that must reload too.
        long minimumTs = Math.max(
                replica.getIndex().getMinAppliedTs() - MAX_PEER_LAG_MICROS,
                controller.getView().getManifest(replica.getPartition()).getLossTs());
        return statusRequest.state() == Future.State.SUCCESS
                && statusRequest.resultNow().getNodesList().stream()
                        .filter(ClusterStatus.Node::getIsAlive)
                        .map(ClusterStatus.Node::getReport)
                        .filter(report -> !report.getNode().getName().equals(nodeName)
                                && report.getNode().getRolesList().contains(role.getWireName()))
                        .flatMap(report -> report.getProgressList().stream())
                        .anyMatch(progress -> progress.getAppliedTs() >= minimumTs
                                && progress.getPartitionsList().contains(replica.getPartition()));
    }
}
