package io.tidemark.broker.admission;

/**
 * The number of reads that may run at once. By Little's law, the completion rate times a target latency is the number with which
 * a saturated cluster has that latency; below saturation fewer run. See {@code journal/load-rule.md}. Not thread-safe.
 *
 * <p>An overload has a lower target, on the hypothesis that the reads only queue. It applies while their latency confirms that.
 * The capacity never falls meanwhile, so the lower limit cannot sustain itself.
 *
 * <ul>
 *   <li>Normal to overloaded: the cluster is saturated, and the arrival rate exceeds the capacity.
 *   <li>Overloaded to normal: the arrival rate no longer exceeds the capacity, or the hypothesis is unconfirmed or has expired.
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

    private static final double COMPLETION_TIME_CONSTANT_SECONDS = 0.25;
    private static final double ARRIVAL_TIME_CONSTANT_SECONDS = 0.1;
    private static final double CAPACITY_TIME_CONSTANT_SECONDS = 30;

    // A wrong capacity is confirmed too if reads are fast, but each new measurement makes some answers late.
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

    /** The highest recent {@link #completionRate}. */
    private double capacity;

    private int latencySampleCount;
    private double meanLatencySeconds;

    /** The lowest {@link #meanLatencySeconds} since arrivals began to exceed the capacity. */
    private double baseLatencySeconds;

    /** The time for which arrivals have exceeded the capacity. */
    private double excessSeconds;

    /**
     * Whether an overload has begun since reads were last not shed. The base latency then cannot rise, because the bursts of
     * a higher limit would raise {@link #capacity} above the arrival rate, and so hide the overload.
     */
    private boolean isBaseLatencyFixed;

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
            // Without the capacity, a cluster that cannot answer within the lower target would get ever fewer reads.
            double count = Math.min(
                    completionRate * MIN_NORMAL_LATENCY_SECONDS,
                    Math.max(completionRate, capacity / 2) * OVERLOAD_LATENCY_SECONDS);
            return minSize / 2 + (int) (count + completionRate * networkSeconds);
        }
        return isSaturated() ? computeNormalSize() : Math.max(minUnsaturatedSize, computeNormalSize());
    }

    /** Returns the size without the part that slow reads have added, because more writes would make those slower. */
    int getSizeForWrites() {
        return isOverloaded
                ? getSize()
                : minSize + (int) (completionRate * MIN_NORMAL_LATENCY_SECONDS + arrivalRate * networkSeconds);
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
        boolean keepsBaseLatency = isBaseLatencyFixed || (arrivalRate > capacity && latencySampleCount > 1);
        baseLatencySeconds = keepsBaseLatency ? Math.min(baseLatencySeconds, meanLatencySeconds) : meanLatencySeconds;
        capacity = Math.max(capacity, completionRate);
        if (isOverloaded) {
            unconfirmedSeconds = meanLatencySeconds <= MAX_CONFIRMING_LATENCY_SECONDS ? 0 : unconfirmedSeconds;
        } else if (isSaturated() && arrivalRate > OVERLOAD_FACTOR * capacity) {
            isOverloaded = true;
            isBaseLatencyFixed = true;
            overloadSeconds = 0;
            unconfirmedSeconds = 0;
        }
    }

    /** Call it for each arrival while no read is being shed. */
    void recordNoShedding() {
        isBaseLatencyFixed &= isOverloaded;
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
        double timeoutSeconds =
                Math.clamp(excessSeconds / 2, MIN_CONFIRMATION_TIMEOUT_SECONDS, MAX_CONFIRMATION_TIMEOUT_SECONDS);
        if (arrivalRate <= capacity || unconfirmedSeconds > timeoutSeconds) {
            isOverloaded = false;
            overloadLifetimeSeconds = FIRST_OVERLOAD_LIFETIME_SECONDS;
        } else if (overloadSeconds > overloadLifetimeSeconds) {
            isOverloaded = false;
            overloadLifetimeSeconds = REPEATED_OVERLOAD_LIFETIME_SECONDS;
        }
    }
}
