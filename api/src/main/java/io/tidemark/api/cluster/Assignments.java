package io.tidemark.api.cluster;

import io.tidemark.api.proto.Assignment;
import java.util.BitSet;

/** Queries on the placement. */
public final class Assignments {
    private static final String BROKER_ROLE = Role.BROKER.getWireName();

    private Assignments() {}

    /** A broker's assignment has no partitions; it publishes the broker's RPC address to the other brokers. */
    public static boolean isBroker(Assignment assignment) {
        return assignment.getRole().equals(BROKER_ROLE);
    }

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
