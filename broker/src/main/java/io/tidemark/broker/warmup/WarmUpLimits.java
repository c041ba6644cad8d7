package io.tidemark.broker.warmup;

import io.tidemark.api.proto.ClusterStatus;
import java.time.Duration;

/** Keeps a warm-up from overloading readers that serve other brokers' clients. */
record WarmUpLimits(double maxSearchRate, Duration maxDuration) {
    static final WarmUpLimits IDLE_CLUSTER = new WarmUpLimits(Double.POSITIVE_INFINITY, Duration.ofSeconds(60));
    /** The other brokers carry this one's clients meanwhile. */
    static final Duration MAX_BUSY_DURATION = Duration.ofSeconds(10);

    private static final double MIN_BUSY_SEARCH_RATE = 10;
    private static final double MAX_LOAD_INCREASE = 0.1;

    static WarmUpLimits fromStatus(ClusterStatus status) {
        double searchRate = status.getNodesList().stream()
                .filter(ClusterStatus.Node::getIsAlive)
                .mapToDouble(node -> node.getReport().getClientSearchRate())
                .sum();
        return searchRate < MIN_BUSY_SEARCH_RATE
                ? IDLE_CLUSTER
                : new WarmUpLimits(Math.max(MIN_BUSY_SEARCH_RATE, MAX_LOAD_INCREASE * searchRate), MAX_BUSY_DURATION);
    }
}
