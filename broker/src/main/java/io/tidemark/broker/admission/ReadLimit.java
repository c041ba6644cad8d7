package io.tidemark.broker.admission;

/**
 * The number of reads that may run at once. By Little's law, the completion rate times a target latency is the number with which
 * a saturated cluster has that latency; below saturation fewer run. See {@code journal/load-rule.md}. Not thread-safe.
 *
 * <ul>
 *   <li>Normal to overloaded: the normal limit saturates the cluster, and the arrival rate exceeds the capacity.
 *   <li>Overloaded to normal: the arrival rate no longer exceeds the capacity, or that measurement has expired.
 * </ul>
 *
 * <p>The capacity never falls while the lower limit of an overload applies, so that limit cannot sustain itself.
 */
final class ReadLimit {
    private static final double NORMAL_LATENCY_SECONDS = 0.150;
    private static final double OVERLOAD_LATENCY_SECONDS = 0.050;
    private static final double SATURATED_LATENCY_SECONDS = 0.8 * NORMAL_LATENCY_SECONDS;
    private static final double COMPLETION_TIME_CONSTANT_SECONDS = 0.25;
    private static final double ARRIVAL_TIME_CONSTANT_SECONDS = 0.1;
    private static final double CAPACITY_LIFETIME_SECONDS = 30;

    /** Exceeds the noise of the arrival rate. */
    private static final double OVERLOAD_FACTOR = 1.15;

    private static final int LATENCY_SAMPLE_COUNT = 16;

    private final int minSize;
    private final int minUnsaturatedSize;
    private long updateNanos;
    private double arrivalRate;
    private double completionRate;

    /** The highest recent {@link #completionRate}. */
    private double capacity;

    private double meanLatencySeconds;
    private double remainingOverloadSeconds;
    private double networkSeconds;

    /**
     * @param minSize the limit without any completion; half of it applies in an overload
     * @param minUnsaturatedSize the lowest limit unless the completed reads are slow
     */
    ReadLimit(int minSize, int minUnsaturatedSize, long nowNanos) {
        this.minUnsaturatedSize = minUnsaturatedSize;
        this.minSize = minSize;
        updateNanos = nowNanos;
    }

    int getSize() {
        if (remainingOverloadSeconds <= 0) {
            int size = minSize + (int) (completionRate * NORMAL_LATENCY_SECONDS + arrivalRate * networkSeconds);
            return meanLatencySeconds < SATURATED_LATENCY_SECONDS ? Math.max(minUnsaturatedSize, size) : size;
        }
        // Without the capacity, a cluster that cannot answer within the lower target would get ever fewer reads.
        double count = Math.min(
                completionRate * NORMAL_LATENCY_SECONDS,
                Math.max(completionRate, capacity / 2) * OVERLOAD_LATENCY_SECONDS);
        return minSize / 2 + (int) (count + completionRate * networkSeconds);
    }

    /** Returns the number of reads that can complete in {@code durationNanos}. */
    double estimateCompletionCount(long durationNanos) {
        return capacity * durationNanos / 1e9;
    }

    /** Returns the completion rate as a share of the arrival rate, from 0 to 1. */
    double getCompletedShare() {
        return completionRate < arrivalRate ? completionRate / arrivalRate : 1;
    }

    /** @param networkNanos the time that a read spends in the network */
    void recordArrival(long networkNanos, long nowNanos) {
        decayRates(nowNanos);
        arrivalRate += 1 / ARRIVAL_TIME_CONSTANT_SECONDS;
        networkSeconds = networkNanos / 1e9;
    }

    void recordCompletion(long latencyNanos, long nowNanos) {
        decayRates(nowNanos);
        completionRate += 1 / COMPLETION_TIME_CONSTANT_SECONDS;
        capacity = Math.max(capacity, completionRate);
        meanLatencySeconds += (latencyNanos / 1e9 - networkSeconds - meanLatencySeconds) / LATENCY_SAMPLE_COUNT;
        if (remainingOverloadSeconds <= 0
                && meanLatencySeconds >= SATURATED_LATENCY_SECONDS
                && arrivalRate > OVERLOAD_FACTOR * capacity) {
            remainingOverloadSeconds = CAPACITY_LIFETIME_SECONDS;
        }
    }

    /** Returns the duration of the current overload, or 0. */
    double getOverloadSeconds() {
        return remainingOverloadSeconds > 0 ? CAPACITY_LIFETIME_SECONDS - remainingOverloadSeconds : 0;
    }

    private void decayRates(long nowNanos) {
        double elapsedSeconds = (nowNanos - updateNanos) / 1e9;
        updateNanos = nowNanos;
        arrivalRate *= Math.exp(-elapsedSeconds / ARRIVAL_TIME_CONSTANT_SECONDS);
        completionRate *= Math.exp(-elapsedSeconds / COMPLETION_TIME_CONSTANT_SECONDS);
        remainingOverloadSeconds = arrivalRate > capacity ? remainingOverloadSeconds - elapsedSeconds : 0;
        if (remainingOverloadSeconds <= 0) {
            capacity /= 1 + elapsedSeconds / CAPACITY_LIFETIME_SECONDS;
        }
    }
}
