package io.tidemark.api.cluster;

import io.tidemark.api.proto.ClusterStatus;

/** The clients' searches a second, as the brokers report them. */
public final class SearchRates {
    /** From this rate on, work that can wait yields to the searches. Probes and health checks stay below it. */
    public static final double MIN_BUSY_RATE = 10;

    private SearchRates() {}

    public static double sumClientRates(ClusterStatus status) {
        return status.getNodesList().stream()
                .filter(ClusterStatus.Node::getIsAlive)
                .mapToDouble(node -> node.getReport().getClientSearchRate())
                .sum();
    }
}
