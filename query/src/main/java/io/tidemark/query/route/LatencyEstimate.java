package io.tidemark.query.route;

import java.util.concurrent.TimeUnit;

/**
 * A moving average of one reader's call latency. It decays while there is no sample, so a reader that was avoided for
 * being slow is tried again. Concurrent samples may overwrite each other, which only makes the average less smooth.
 */
final class LatencyEstimate {
    private static final double DECAY_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final double SAMPLE_WEIGHT = 0.125;

    private volatile double meanNanos;
    private volatile long sampleNanos;

    LatencyEstimate(long nowNanos) {
        sampleNanos = nowNanos;
    }

    void recordLatency(long latencyNanos, long nowNanos) {
        double historyWeight = (1 - SAMPLE_WEIGHT) * computeDecay(nowNanos);
        meanNanos = historyWeight * meanNanos + (1 - historyWeight) * latencyNanos;
        sampleNanos = nowNanos;
    }

    double getLatencyMs(long nowNanos) {
        return meanNanos * computeDecay(nowNanos) / TimeUnit.MILLISECONDS.toNanos(1);
    }

    private double computeDecay(long nowNanos) {
        return DECAY_NANOS / (DECAY_NANOS + Math.max(0, nowNanos - sampleNanos));
    }
}
