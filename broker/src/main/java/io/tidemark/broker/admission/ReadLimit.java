package io.tidemark.broker.admission;

/**
 * The number of reads that may run at once. By Little's law, the completion rate times a target latency is the number with which
 * a saturated cluster has that latency; below saturation fewer run. See {@code journal/load-rule.md}. Not thread-safe.
 *
 * <p>An overload has a lower target, on the hypothesis that the reads only queue: with fewer of them, the latency falls and the
 * completion rate stays near the capacity. The lower target applies only while the completed reads confirm that.
 *
 * <ul>
 *   <li>Normal to overloaded: the cluster is saturated, and the arrival rate exceeds the capacity.
 *   <li>Overloaded to normal: the excess of arrivals is within the capacity's error, or the hypothesis is unconfirmed or has expired.
 * </ul>
 */
final class ReadLimit {
    private static final double MIN_NORMAL_LATENCY_SECONDS = 0.150;
    private static final double MAX_NORMAL_LATENCY_SECONDS = 0.300;

    /** With a target below the latency that reads have without a queue, the limit would fall with every completion. */
    private static final double TARGET_PER_BASE_LATENCY = 2.5;

    private static final double SATURATED_TARGET_SHARE = 0.8;
    private static final double OVERLOAD_LATENCY_SECONDS = 0.050;
    private static final double MAX_CONFIRMING_LATENCY_SECONDS = 0.080;

    // Between these, the timeout is half of the time for which arrivals have exceeded the capacity: a real overload
    // leaves
    // backlogs, such as that of its writes, which delay reads for a while under any limit.
    private static final double MIN_CONFIRMATION_TIMEOUT_SECONDS = 0.5;
    private static final double MAX_CONFIRMATION_TIMEOUT_SECONDS = 4;

    /** The share of the capacity that the limit admits while reads are slower than the lower target. It confirms nothing. */
    private static final double MIN_CAPACITY_SHARE = 0.4;

    private static final double COMPLETION_TIME_CONSTANT_SECONDS = 0.25;
    private static final double ARRIVAL_TIME_CONSTANT_SECONDS = 0.1;
    private static final double CAPACITY_TIME_CONSTANT_SECONDS = 30;

    // A wrong capacity can be confirmed by coincidence, but each new measurement makes some answers late.
    private static final double FIRST_OVERLOAD_LIFETIME_SECONDS = 8;
    private static final double REPEATED_OVERLOAD_LIFETIME_SECONDS = 60;

    /** Exceeds the noise of the arrival rate. */
    private static final double OVERLOAD_FACTOR = 1.15;

    private static final int LATENCY_SAMPLE_COUNT = 16;

    private final int minSize;
    private final int minUnsaturatedSize;
    private long updateNanos;
    private double arrivalRate;
    private double completionRate;

    /** The highest recent {@link #completionRate} under the normal limit. */
    private double capacity;

    private int latencySampleCount;
    private double meanLatencySeconds;

    /** The lowest {@link #meanLatencySeconds} since arrivals began to exceed the capacity, or since the latest overload began. */
    private double baseLatencySeconds;

    /** The time for which arrivals have exceeded the capacity. */
    private double excessSeconds;

    /**
     * Whether an overload has been confirmed since the shedding began. The base latency then cannot rise, because the bursts of
     * a higher limit would raise {@link #capacity} above the arrival rate, and so hide the overload.
     */
    private boolean isBaseLatencyConfirmed;

    private boolean isOverloaded;
    private double overloadSeconds;
    private double unconfirmedSeconds;
    private double overloadLifetimeSeconds = FIRST_OVERLOAD_LIFETIME_SECONDS;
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
        if (isOverloaded) {
            double floor = MIN_CAPACITY_SHARE * capacity * Math.min(meanLatencySeconds, MIN_NORMAL_LATENCY_SECONDS);
            return (int) (Math.max(floor, minSize / 2.0 + completionRate * OVERLOAD_LATENCY_SECONDS)
                    + completionRate * networkSeconds);
        }
        return isSaturated() ? computeNormalSize() : Math.max(minUnsaturatedSize, computeNormalSize());
    }

    /** Returns the size without the part that slow reads have added, because more writes would make those slower. */
    int getSizeForWrites() {
        double count = isOverloaded
                ? minSize / 2.0 + completionRate * (OVERLOAD_LATENCY_SECONDS + networkSeconds)
                : minSize + completionRate * MIN_NORMAL_LATENCY_SECONDS + arrivalRate * networkSeconds;
        return (int) count;
    }

    /** Returns the number of reads that can complete in {@code durationNanos}. A limit that still grows admits more than it has. */
    double estimateCompletionCount(long durationNanos) {
        double admittedRate = isOverloaded || meanLatencySeconds <= 0 ? 0 : computeNormalSize() / meanLatencySeconds;
        return Math.max(capacity, Math.min(arrivalRate, admittedRate)) * durationNanos / 1e9;
    }

    /** Returns the completion rate as a share of the arrival rate, from 0 to 1. */
    double getCompletedShare() {
        return completionRate < arrivalRate ? completionRate / arrivalRate : 1;
    }

    /** Returns the duration of the current overload, or 0. */
    double getOverloadSeconds() {
        return isOverloaded ? overloadSeconds : 0;
    }

    /** @param networkNanos the time that a read spends in the network */
    void recordArrival(long networkNanos, long nowNanos) {
        advanceTime(nowNanos);
        arrivalRate += 1 / ARRIVAL_TIME_CONSTANT_SECONDS;
        networkSeconds = networkNanos / 1e9;
    }

    void recordCompletion(long latencyNanos, long nowNanos) {
        advanceTime(nowNanos);
        completionRate += 1 / COMPLETION_TIME_CONSTANT_SECONDS;
        latencySampleCount = Math.min(LATENCY_SAMPLE_COUNT, latencySampleCount + 1);
        meanLatencySeconds += (latencyNanos / 1e9 - networkSeconds - meanLatencySeconds) / latencySampleCount;
        boolean keepsBaseLatency = isBaseLatencyConfirmed || (arrivalRate > capacity && latencySampleCount > 1);
        baseLatencySeconds = keepsBaseLatency ? Math.min(baseLatencySeconds, meanLatencySeconds) : meanLatencySeconds;
        if (isOverloaded) {
            if (isOverloadConfirmed()) {
                unconfirmedSeconds = 0;
                isBaseLatencyConfirmed = true;
            }
            return;
        }
        capacity = Math.max(capacity, completionRate);
        if (isSaturated() && arrivalRate > OVERLOAD_FACTOR * capacity) {
            isOverloaded = true;
            overloadSeconds = 0;
            unconfirmedSeconds = 0;
            baseLatencySeconds = isBaseLatencyConfirmed ? baseLatencySeconds : meanLatencySeconds;
        }
    }

    /** Call it for each arrival while no read is being shed. */
    void recordNoShedding() {
        isBaseLatencyConfirmed &= isOverloaded;
    }

    private int computeNormalSize() {
        return minSize + (int) (completionRate * computeNormalTargetSeconds() + arrivalRate * networkSeconds);
    }

    private double computeNormalTargetSeconds() {
        return Math.clamp(
                TARGET_PER_BASE_LATENCY * baseLatencySeconds, MIN_NORMAL_LATENCY_SECONDS, MAX_NORMAL_LATENCY_SECONDS);
    }

    private boolean isSaturated() {
        return meanLatencySeconds >= SATURATED_TARGET_SHARE * computeNormalTargetSeconds();
    }

    /** The larger the excess of arrivals, the less an error of the capacity matters. */
    private boolean isOverloadConfirmed() {
        return meanLatencySeconds <= MAX_CONFIRMING_LATENCY_SECONDS
                && computeCapacityError() <= Math.min(capacity / 2, (arrivalRate - capacity) / 3);
    }

    private double computeCapacityError() {
        return Math.abs(completionRate - capacity);
    }

    private void advanceTime(long nowNanos) {
        double elapsedSeconds = (nowNanos - updateNanos) / 1e9;
        updateNanos = nowNanos;
        arrivalRate *= Math.exp(-elapsedSeconds / ARRIVAL_TIME_CONSTANT_SECONDS);
        completionRate *= Math.exp(-elapsedSeconds / COMPLETION_TIME_CONSTANT_SECONDS);
        excessSeconds = arrivalRate > capacity ? excessSeconds + elapsedSeconds : 0;
        if (!isOverloaded) {
            capacity /= 1 + elapsedSeconds / CAPACITY_TIME_CONSTANT_SECONDS;
            return;
        }
        overloadSeconds += elapsedSeconds;
        unconfirmedSeconds += elapsedSeconds;
        double timeoutSeconds = completionRate > capacity
                ? MIN_CONFIRMATION_TIMEOUT_SECONDS
                : Math.clamp(excessSeconds / 2, MIN_CONFIRMATION_TIMEOUT_SECONDS, MAX_CONFIRMATION_TIMEOUT_SECONDS);
        if (arrivalRate - capacity <= computeCapacityError() || unconfirmedSeconds > timeoutSeconds) {
            isOverloaded = false;
            overloadLifetimeSeconds = FIRST_OVERLOAD_LIFETIME_SECONDS;
        } else if (overloadSeconds > overloadLifetimeSeconds) {
            isOverloaded = false;
            overloadLifetimeSeconds = REPEATED_OVERLOAD_LIFETIME_SECONDS;
        }
    }
}
