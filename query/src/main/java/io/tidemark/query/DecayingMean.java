package io.tidemark.query;

import java.time.Duration;

/** The rate and the mean of samples whose weights decay exponentially with their age. Not thread-safe. */
public final class DecayingMean {
    private final double timeConstantNanos;
    private long updateNanos;
    private double weight;
    private double mean;

    public DecayingMean(Duration timeConstant, long nowNanos) {
        timeConstantNanos = timeConstant.toNanos();
        updateNanos = nowNanos;
    }

    public void addSample(double value, long nowNanos) {
        decayWeight(nowNanos);
        weight++;
        mean += (value - mean) / weight;
    }

    /** Lowers the rate, and keeps the mean. */
    public void decayWeight(long nowNanos) {
        if (nowNanos - updateNanos > 0) {
            weight *= Math.exp((updateNanos - nowNanos) / timeConstantNanos);
            updateNanos = nowNanos;
        }
    }

    /** Returns 0 before the first sample. */
    public double getMean() {
        return mean;
    }

    /** Returns the samples a second, as of the last update. */
    public double getRate() {
        return weight * 1e9 / timeConstantNanos;
    }
}
