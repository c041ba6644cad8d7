package io.tidemark.controller.state;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.cluster.Memberships;
import io.tidemark.api.proto.ChangeTopology;
import io.tidemark.api.proto.GroupMembership;
import io.tidemark.api.proto.LogShard;
import io.tidemark.api.proto.Topology;
import io.tidemark.controller.sequencer.CutLog;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** Applies an operator's changes to the requested topology. The leader's planners then carry them out. */
final class TopologyChanges {
    private TopologyChanges() {}

    static Topology applyChange(Topology current, ChangeTopology change, CutLog cutLog) {
        if (!change.getMembershipsList().stream().allMatch(next -> isNextVersion(current, next, cutLog))) {
            throw new TidemarkException(ErrorCode.UNAVAILABLE, "The members changed during the request; repeat it");
        }
        int existingShardCount = cutLog.listShards().size();
        Topology.Builder topology = current.toBuilder();
        if (change.getKeywordReplicaCount() > 0) {
            topology.setKeywordReplicaCount(change.getKeywordReplicaCount());
        }
        if (change.getVectorReplicaCount() > 0) {
            topology.setVectorReplicaCount(change.getVectorReplicaCount());
        }
        if (change.getLogShardCount() > 0) {
            if (change.getLogShardCount() < existingShardCount) {
                throw new TidemarkException(
                        ErrorCode.INVALID_REQUEST,
                        "count is " + change.getLogShardCount() + ", but the log has " + existingShardCount
                                + " shards, and shards cannot be removed");
            }
            topology.setLogShardCount(change.getLogShardCount());
        }
        if (!change.getNodeName().isEmpty()) {
            Set<String> drainingNodes = new TreeSet<>(current.getDrainingNodesList());
            if (change.getIsDraining()) {
                drainingNodes.add(change.getNodeName());
            } else {
                drainingNodes.remove(change.getNodeName());
            }
            topology.clearDrainingNodes().addAllDrainingNodes(drainingNodes);
        }
        return applyMemberships(topology.build(), change.getMembershipsList(), cutLog);
    }

    static Topology removeDrains(Topology current, List<String> nodeKeys) {
        return nodeKeys.isEmpty()
                ? current
                : current.toBuilder()
                        .clearDrainingNodes()
                        .addAllDrainingNodes(current.getDrainingNodesList().stream()
                                .filter(drained -> !nodeKeys.contains(drained))
                                .toList())
                        .build();
    }

    /** Ignores a membership that was planned from an older version, so that no version has two values. */
    static Topology applyMemberships(Topology current, List<GroupMembership> memberships, CutLog cutLog) {
        Topology topology = current;
        for (GroupMembership next : memberships) {
            if (!isNextVersion(topology, next, cutLog)) {
                continue;
            }
            Optional<LogShard> shard = findShard(next, cutLog);
            if (shard.isPresent()) {
                cutLog.replaceShard(shard.get().toBuilder()
                        .setMembership(next)
                        .clearMembers()
                        .addAllMembers(Memberships.listAddresses(next, Memberships.ELECTABLE))
                        .build());
            } else {
                topology = topology.toBuilder().setControllerMembership(next).build();
            }
        }
        return topology;
    }

    private static boolean isNextVersion(Topology topology, GroupMembership next, CutLog cutLog) {
        GroupMembership current =
                findShard(next, cutLog).map(Memberships::getMembership).orElse(topology.getControllerMembership());
        return next.getVersion() == Math.max(current.getVersion(), Memberships.INITIAL_VERSION) + 1;
    }

    /** Returns nothing for the controller group. */
    private static Optional<LogShard> findShard(GroupMembership group, CutLog cutLog) {
        return cutLog.listShards().stream()
                .filter(shard -> Memberships.getMembership(shard).getGroupName().equals(group.getGroupName()))
                .findFirst();
    }
}
