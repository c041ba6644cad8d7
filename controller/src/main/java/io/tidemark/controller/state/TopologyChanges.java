package io.tidemark.controller.state;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.ChangeTopology;
import io.tidemark.api.proto.Topology;
import java.util.Set;
import java.util.TreeSet;

/** Applies an operator's changes to the requested topology. The leader's planners then carry them out. */
final class TopologyChanges {
    private TopologyChanges() {}

    static Topology applyChange(Topology current, ChangeTopology change, int existingShardCount) {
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
        return topology.build();
    }
}
