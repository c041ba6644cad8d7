package io.tidemark.broker.warmup;

import io.tidemark.api.proto.ClusterStatus;
import java.time.Duration;

/** Keeps a warm-up from overloading readers that serve other brokers' clients. */
record WarmUpLimits(double maxSearchRate, Duration maxDuration) {
    static final WarmUpLimits IDLE_CLUSTER = new WarmUpLimits(Double.POSITIVE_INFINITY, Duration.ofSeconds(60));
    /** The other brokers carry this one's clients meanwhile. */
    static final Duration MAX_BUSY_DURATION = Duration.ofSeconds(10);

    private static final double MIN_BUSY_CALL_RATE = 100;
    private static final double MAX_LOAD_INCREASE = 0.1;

    /** Estimates the clients' searches a second by the calls to the busiest replica of any partition. */
    static WarmUpLimits fromStatus(ClusterStatus status) {
        double callRate = status.getNodesList().stream()
                .filter(ClusterStatus.Node::getIsAlive)
                .flatMap(node -> node.getReport().getCallRatesMap().values().stream())
                .mapToDouble(Float::doubleValue)
                .max()
                .orElse(0);
        return callRate < MIN_BUSY_CALL_RATE
                ? IDLE_CLUSTER
                : new WarmUpLimits(MAX_LOAD_INCREASE * callRate, MAX_BUSY_DURATION);
    }
}
