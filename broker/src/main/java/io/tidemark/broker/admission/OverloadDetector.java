package io.tidemark.broker.admission;

import java.time.Duration;

/**
 * Decides whether a queue of reads is overload, which is shed, or a burst or a temporary loss of capacity, which is waited
 * out. See {@code journal/admission.md}. Not thread-safe.
 */
final class OverloadDetector {
    static final long WINDOW_NANOS = Duration.ofMillis(40).toNanos();
    /** A queue of this age is overload whatever its cause. */
    static final long STANDING_QUEUE_NANOS = Duration.ofSeconds(3).toNanos();
    /** A queue of this age is overload once a read has timed out in it, or soon after another overload. */
    static final long EXPIRING_QUEUE_NANOS = Duration.ofMillis(700).toNanos();

    /** Clients move between brokers, so an overload that has just ended here often returns. */
    static final long OVERLOAD_MEMORY_NANOS = Duration.ofSeconds(2).toNanos();
    /** A load just above capacity overloads the cluster repeatedly, and only its first queue is waited out. */
    private static final long RECURRENCE_NANOS = Duration.ofSeconds(20).toNanos();

    /** A queue that empties only because its reads were refused has not drained. */
    private static final long REFUSAL_MEMORY_NANOS = Duration.ofMillis(100).toNanos();

    /** A surge has this multiple of the peak throughput. */
    private static final double SURGE_FACTOR = 2;
    /** It also has this multiple of the recent demand, which is more than the loss of one of two brokers causes. */
    private static final double STEP_FACTOR = 2.5;
    /** The requests that a lost broker's clients repeat are within this many seconds of the recent demand. */
    private static final double FAILOVER_BURST_SECONDS = 0.2;

    private static final double RECENT_DEMAND_NANOS = Duration.ofSeconds(2).toNanos();
    /** A closed-loop burst, or the requests that a pause has held back, arrive within fewer windows. */
    private static final int SURGE_WINDOW_COUNT = 3;
    /** A lower peak throughput says nothing about the capacity. */
    private static final double MIN_PEAK_RATE = 250;

    private static final double MIN_OVERLOAD_REFUSAL_SHARE = 0.1;
    private static final double SEVERE_REFUSAL_SHARE = 0.2;
    private static final double SEVERE_DEMAND_FACTOR = 1.2;
    private static final double SMOOTHING_NANOS = Duration.ofMillis(200).toNanos();
    /** A rate that was served for less than this after an overload does not count as sustainable. */
    private static final long PEAK_HOLD_NANOS = Duration.ofSeconds(10).toNanos();

    private static final double PEAK_DECAY_NANOS = Duration.ofMinutes(5).toNanos();

    private long windowStartNanos;
    private int arrivalCount;
    private int completionCount;
    private int refusalCount;
    private int surgeWindowCount;
    private double surgeFactorSum;
    /** The reads in the surge's windows beyond {@link #STEP_FACTOR} times the recent demand. */
    private double stepExcessCount;
    // Smoothed, in reads a second.
    private double arrivalRate;
    private double completionRate;
    private double refusalRate;
    // Measured only while nothing queues.
    private double peakCompletionRate;
    private double recentDemandRate;

    private boolean hasQueue;
    private long queueStartNanos;
    private long lastRefusalNanos;
    private long lastWriteRefusalNanos;
    private boolean isOverloaded;
    private boolean isSevere;
    private long lastOverloadNanos;

    OverloadDetector(long nowNanos) {
        windowStartNanos = nowNanos;
        lastRefusalNanos = nowNanos - REFUSAL_MEMORY_NANOS;
        lastWriteRefusalNanos = lastRefusalNanos;
        lastOverloadNanos = nowNanos - RECURRENCE_NANOS;
    }

    boolean isOverloaded() {
        return isOverloaded;
    }

    boolean isSurge() {
        return surgeWindowCount >= SURGE_WINDOW_COUNT
                && surgeFactorSum > SURGE_FACTOR * surgeWindowCount
                && stepExcessCount > FAILOVER_BURST_SECONDS * recentDemandRate;
    }

    /**
     * Returns true if demand is far above what this broker has served, and many reads are refused. A loss of capacity at the
     * usual demand is never severe.
     */
    boolean isSevere() {
        return isOverloaded && isSevere;
    }

    /** Returns the recent share of refused reads, or 0 unless overloaded. */
    double getRefusalShare() {
        return isOverloaded && refusalRate > 0 ? refusalRate / (refusalRate + completionRate) : 0;
    }

    double getCompletionRate() {
        return completionRate;
    }

    /** Returns the share of the reads that find no capacity. At the start of a surge they are queued, not yet refused. */
    double estimateExcessShare() {
        return Math.max(getRefusalShare(), isSurge() ? 1 - 1 / SURGE_FACTOR : 0);
    }

    long getQueueAgeNanos(long nowNanos) {
        return hasQueue ? nowNanos - queueStartNanos : 0;
    }

    void recordArrival() {
        arrivalCount++;
    }

    void recordCompletion() {
        completionCount++;
    }

    void recordRefusal(long nowNanos) {
        refusalCount++;
        lastRefusalNanos = nowNanos;
    }

    /** The overload lasts until the writes fit too, or they would bring it back at once. */
    void recordWriteRefusal(long nowNanos) {
        lastWriteRefusalNanos = nowNanos;
    }

    /** Call it before each decision. */
    void updateState(boolean isQueueEmpty, long nowNanos) {
        boolean hasRefused = nowNanos - lastRefusalNanos < REFUSAL_MEMORY_NANOS;
        if (!hasQueue) {
            queueStartNanos = nowNanos;
        }
        hasQueue = !isQueueEmpty || hasRefused;
        if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
            closeWindow(nowNanos);
        }
        if (isOverloaded) {
            isOverloaded = hasQueue
                    || nowNanos - lastWriteRefusalNanos < REFUSAL_MEMORY_NANOS
                    || (getRefusalShare() >= MIN_OVERLOAD_REFUSAL_SHARE && refusalRate >= 1);
        } else if (hasRecentOverload(nowNanos)) {
            isOverloaded = getQueueAgeNanos(nowNanos) > WINDOW_NANOS;
        } else {
            boolean isLikely = hasRefused || nowNanos - lastOverloadNanos < RECURRENCE_NANOS;
            isOverloaded =
                    isSurge() || getQueueAgeNanos(nowNanos) > (isLikely ? EXPIRING_QUEUE_NANOS : STANDING_QUEUE_NANOS);
        }
        if (isOverloaded) {
            lastOverloadNanos = nowNanos;
            boolean hasExcessDemand = arrivalRate > SEVERE_DEMAND_FACTOR * Math.max(MIN_PEAK_RATE, peakCompletionRate);
            isSevere = isSurge() || (hasExcessDemand && (isSevere || getRefusalShare() >= SEVERE_REFUSAL_SHARE));
        } else if (!hasRecentOverload(nowNanos)) {
            isSevere = false;
        }
    }

    private boolean hasRecentOverload(long nowNanos) {
        return nowNanos - lastOverloadNanos < OVERLOAD_MEMORY_NANOS;
    }

    private void closeWindow(long nowNanos) {
        long elapsedNanos = nowNanos - windowStartNanos;
        double seconds = elapsedNanos / 1e9;
        double demandFactor = peakCompletionRate < MIN_PEAK_RATE ? 0 : arrivalCount / seconds / peakCompletionRate;
        if (hasQueue && demandFactor > SEVERE_DEMAND_FACTOR) {
            surgeWindowCount++;
            stepExcessCount += arrivalCount - STEP_FACTOR * recentDemandRate * seconds;
            // The cap keeps one large burst from raising the mean.
            surgeFactorSum += Math.min(demandFactor, 2 * SURGE_FACTOR);
        } else {
            surgeWindowCount = 0;
            surgeFactorSum = 0;
            stepExcessCount = 0;
        }
        if (!hasQueue) {
            recentDemandRate +=
                    (1 - Math.exp(-elapsedNanos / RECENT_DEMAND_NANOS)) * (arrivalCount / seconds - recentDemandRate);
        }
        double weight = 1 - Math.exp(-elapsedNanos / SMOOTHING_NANOS);
        arrivalRate += weight * (arrivalCount / seconds - arrivalRate);
        completionRate += weight * (completionCount / seconds - completionRate);
        refusalRate += weight * (refusalCount / seconds - refusalRate);
        if (!hasQueue && nowNanos - lastOverloadNanos >= PEAK_HOLD_NANOS) {
            double decayedRate = peakCompletionRate * Math.exp(-elapsedNanos / PEAK_DECAY_NANOS);
            peakCompletionRate = Math.max(completionRate, decayedRate);
        }
        windowStartNanos = nowNanos;
        arrivalCount = 0;
        completionCount = 0;
        refusalCount = 0;
    }
}
