package io.tidemark.api.cluster;

import io.tidemark.api.proto.Assignment;
import java.util.BitSet;

/** Queries on the placement. */
public final class Assignments {
    private Assignments() {}

    public static BitSet getPartitions(ClusterView view, String nodeName, Role role) {
        BitSet partitions = new BitSet();
        String roleName = role.getWireName();
        for (Assignment assignment : view.getAssignments()) {
            if (assignment.getNode().getName().equals(nodeName)
                    && assignment.getRole().equals(roleName)) {
                assignment.getPartitionsList().forEach(partitions::set);
            }
        }
        return partitions;
    }
}
