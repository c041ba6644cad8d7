package io.tidemark.query.route;

import java.time.Duration;

/** When one lane's slow calls are duplicated, and how many may be. See {@code journal/fan-out.md}. */
public final class HedgePolicy {
    /** A healthy reader is silent for up to one batch interval plus one batch. */
    private static final long MIN_DELAY_NANOS = Duration.ofMillis(50).toNanos();

    private static final int CALLS_PER_HEDGE = 20;
    private static final int MAX_CREDIT = 32 * CALLS_PER_HEDGE;
    private static final int SMOOTHING_DIVISOR = 32;
    private static final int DEVIATION_MULTIPLIER = 4;

    // Guarded by this.
    private long meanNanos;
    private long deviationNanos;
    private int credit = MAX_CREDIT;

    private volatile long delayNanos = MIN_DELAY_NANOS;
    private volatile long hedgeCount;
    private volatile long failoverCount;

    public long getHedgeCount() {
        return hedgeCount;
    }

    public long getFailoverCount() {
        return failoverCount;
    }

    long getDelayNanos() {
        return delayNanos;
    }

    /** Updates the delay as TCP updates its retransmission timeout, and earns a share of one hedge. */
    synchronized void recordResponse(long latencyNanos) {
        deviationNanos += (Math.abs(latencyNanos - meanNanos) - deviationNanos) / SMOOTHING_DIVISOR;
        meanNanos += (latencyNanos - meanNanos) / SMOOTHING_DIVISOR;
        delayNanos = Math.max(MIN_DELAY_NANOS, meanNanos + DEVIATION_MULTIPLIER * deviationNanos);
        credit = Math.min(MAX_CREDIT, credit + 1);
    }

    synchronized boolean tryAcquireHedge() {
        if (credit < CALLS_PER_HEDGE) {
            return false;
        }
        credit -= CALLS_PER_HEDGE;
        hedgeCount++;
        return true;
    }

    synchronized void recordFailover() {
        failoverCount++;
    }
}
