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

    /** Returns true if the assignment of {@code nodeName} in {@code role} names an address other than {@code address}. */
    public static boolean hasOtherAddress(ClusterView view, String nodeName, String address, Role role) {
        return view.getAssignments().stream()
                .filter(assignment -> assignment.getRole().equals(role.getWireName()))
                .map(Assignment::getNode)
                .anyMatch(node -> node.getName().equals(nodeName)
                        && !node.getAddress().isEmpty()
                        && !node.getAddress().equals(address));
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
