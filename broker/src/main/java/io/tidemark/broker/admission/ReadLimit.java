package io.tidemark.broker.admission;

import io.tidemark.broker.admission.LoadMeter.Load;

/**
 * The number of reads that may run at once. By Little's law, the completion rate times a target latency is the number with which
 * a saturated cluster has that mean latency; below saturation fewer run. In an overload the target is lower, and falls further while
 * answers are late, until that costs too much of the capacity. See {@code journal/load-rule.md}. Not thread-safe.
 */
final class ReadLimit {
    private static final double NORMAL_TARGET_SECONDS = 0.150;
    private static final double MIN_TARGET_SECONDS = 0.020;
    private static final double MILD_TARGET_SECONDS = 0.080;
    private static final double SEVERE_TARGET_SECONDS = 0.050;

    // The range of the share of the capacity below which late answers no longer lower the target.
    private static final double MIN_CAPACITY_SHARE = 0.5;
    private static final double MAX_CAPACITY_SHARE = 0.8;

    /** Leaves 70 ms for the queue, the HTTP server and the client's network. */
    private static final double LATE_ANSWER_SECONDS = 0.080;

    private static final long ADJUSTMENT_INTERVAL_NANOS = 100_000_000;
    private static final double DECREASE_FACTOR = 0.9;
    private static final double INCREASE_FACTOR = 1.01;

    /** Below this fraction of the lowest rate, the target rises even if answers are late. */
    private static final double MIN_RATE_TOLERANCE = 0.8;

    private final int minSize;
    private final int minUnsaturatedSize;
    private final LoadMeter meter;
    private double networkSeconds;

    /** Scales an overload's first target. */
    private double targetFactor = 1;

    private long adjustmentNanos;
    private boolean hasLateAnswer;

    /**
     * @param minSize the limit without any completion; half of it applies in an overload
     * @param minUnsaturatedSize the lowest limit unless the completed reads are slow
     */
    ReadLimit(int minSize, int minUnsaturatedSize, long nowNanos) {
        this.minUnsaturatedSize = minUnsaturatedSize;
        this.minSize = minSize;
        meter = new LoadMeter(nowNanos);
        adjustmentNanos = nowNanos;
    }

    int getSize() {
        double completionRate = meter.getCompletionRate();
        if (meter.getLoad() == Load.NORMAL) {
            int size =
                    minSize + (int) (completionRate * NORMAL_TARGET_SECONDS + meter.getArrivalRate() * networkSeconds);
            return meter.isSaturated() ? size : Math.max(minUnsaturatedSize, size);
        }
        // Without the lowest rate, a cluster that cannot answer within the target would get ever fewer reads.
        double count = Math.min(
                completionRate * NORMAL_TARGET_SECONDS,
                Math.max(completionRate, computeMinRate()) * getFirstTargetSeconds() * targetFactor);
        return minSize / 2 + (int) (count + completionRate * networkSeconds);
    }

    /** Returns the number of reads that can complete in {@code durationNanos}. */
    double estimateCompletionCount(long durationNanos) {
        return meter.getPeakRate() * durationNanos / 1e9;
    }

    /** Returns the completion rate as a share of the arrival rate, from 0 to 1. */
    double getCompletedShare() {
        return meter.getCompletionRate() < meter.getArrivalRate()
                ? meter.getCompletionRate() / meter.getArrivalRate()
                : 1;
    }

    /** Returns the duration of the current overload, or 0. */
    double getOverloadSeconds() {
        return meter.getOverloadSeconds();
    }

    /** @param networkNanos the time that a read spends in the network */
    void recordArrival(long networkNanos, long nowNanos) {
        meter.recordArrival(nowNanos);
        networkSeconds = networkNanos / 1e9;
    }

    void recordCompletion(long latencyNanos, long nowNanos) {
        double latencySeconds = latencyNanos / 1e9 - networkSeconds;
        meter.recordCompletion(latencySeconds, nowNanos);
        hasLateAnswer |= latencySeconds > LATE_ANSWER_SECONDS;
        if (nowNanos - adjustmentNanos >= ADJUSTMENT_INTERVAL_NANOS) {
            targetFactor = meter.getLoad() == Load.NORMAL ? 1 : computeNextFactor();
            adjustmentNanos = nowNanos;
            hasLateAnswer = false;
        }
    }

    private double computeNextFactor() {
        double firstTargetSeconds = getFirstTargetSeconds();
        double rateRatio = meter.getCompletionRate() / computeMinRate();
        if (rateRatio < MIN_RATE_TOLERANCE) {
            return Math.min(NORMAL_TARGET_SECONDS / firstTargetSeconds, targetFactor / DECREASE_FACTOR);
        }
        if ((hasLateAnswer || targetFactor > 1) && rateRatio > 1) {
            return Math.max(MIN_TARGET_SECONDS / firstTargetSeconds, targetFactor * DECREASE_FACTOR);
        }
        // Brokers with equal targets get equal shares, so the target does not grow beyond the first one.
        return hasLateAnswer || targetFactor > 1 ? targetFactor : Math.min(1, targetFactor * INCREASE_FACTOR);
    }

    /** The larger the excess is, the more of the capacity is given up for timely answers. */
    private double computeMinRate() {
        double capacity = meter.getCapacity();
        double ratio = capacity / Math.max(1, meter.getArrivalRate());
        return capacity * Math.clamp(ratio * ratio, MIN_CAPACITY_SHARE, MAX_CAPACITY_SHARE);
    }

    private double getFirstTargetSeconds() {
        return meter.getLoad() == Load.MILD_OVERLOAD ? MILD_TARGET_SECONDS : SEVERE_TARGET_SECONDS;
    }
}
