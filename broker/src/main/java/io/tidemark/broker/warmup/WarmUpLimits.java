package io.tidemark.broker.warmup;

import io.tidemark.api.cluster.SearchRates;
import io.tidemark.api.proto.ClusterStatus;
import java.time.Duration;

/** Keeps a warm-up from overloading readers that serve other brokers' clients. */
record WarmUpLimits(double maxSearchRate, Duration maxDuration) {
    static final WarmUpLimits IDLE_CLUSTER = new WarmUpLimits(Double.POSITIVE_INFINITY, Duration.ofSeconds(60));
    /** The other brokers carry this one's clients meanwhile. */
    static final Duration MAX_BUSY_DURATION = Duration.ofSeconds(10);

    private static final double MAX_LOAD_INCREASE = 0.1;

    static WarmUpLimits fromStatus(ClusterStatus status) {
        double searchRate = SearchRates.sumClientRates(status);
        return searchRate < SearchRates.MIN_BUSY_RATE
                ? IDLE_CLUSTER
                : new WarmUpLimits(
                        Math.max(SearchRates.MIN_BUSY_RATE, MAX_LOAD_INCREASE * searchRate), MAX_BUSY_DURATION);
    }
}
