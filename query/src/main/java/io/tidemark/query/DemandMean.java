package io.tidemark.query;

import java.time.Duration;

/**
 * A reader's mean of the demand factors that its calls carry. A broker sends calls at its completion rate, so the mean is the
 * arrival rate of all brokers divided by their completion rate. Not thread-safe.
 */
public final class DemandMean {
    private static final Duration TIME_CONSTANT = Duration.ofMillis(200);

    private final DecayingMean factors;

    public DemandMean(long nowNanos) {
        factors = new DecayingMean(TIME_CONSTANT, nowNanos);
    }

    public void recordCall(float demandFactor, long nowNanos) {
        factors.addSample(demandFactor, nowNanos);
    }

    public float getFactor() {
        return (float) factors.getMean();
    }
}
