package io.tidemark.query.route;

import io.tidemark.query.DurationCounter;
import java.time.Duration;

/** When one lane's slow queries are duplicated, and the retry budget of both levels of the tree. See {@code journal/load-rule.md}. */
public final class HedgePolicy {
    /** A healthy reader is silent for up to one batch interval plus one batch. */
    private static final long MIN_DELAY_NANOS = Duration.ofMillis(50).toNanos();

    private static final int RESULTS_PER_RETRY = 20;
    private static final int MAX_CREDIT = 512 * RESULTS_PER_RETRY;
    private static final int SMOOTHING_DIVISOR = 32;
    private static final int DEVIATION_MULTIPLIER = 4;

    /** A query that just misses a batch waits for two. */
    private static final int MEAN_MULTIPLIER = 2;

    private final DurationCounter readerCalls = new DurationCounter();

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

    /** Returns the times that single readers took for a batch of searches. */
    public DurationCounter getReaderCalls() {
        return readerCalls;
    }

    long getDelayNanos() {
        return delayNanos;
    }

    /** Updates the delay as TCP updates its retransmission timeout. */
    synchronized void recordResponse(long latencyNanos) {
        readerCalls.recordDuration(latencyNanos);
        deviationNanos += (Math.abs(latencyNanos - meanNanos) - deviationNanos) / SMOOTHING_DIVISOR;
        meanNanos += (latencyNanos - meanNanos) / SMOOTHING_DIVISOR;
        delayNanos = Math.max(MIN_DELAY_NANOS, MEAN_MULTIPLIER * meanNanos + DEVIATION_MULTIPLIER * deviationNanos);
    }

    synchronized void recordResults(int resultCount) {
        credit = Math.min(MAX_CREDIT, credit + resultCount);
    }

    synchronized boolean hasBudget() {
        return credit >= RESULTS_PER_RETRY;
    }

    /** Early hedges leave half of the budget to the queries that have waited for the whole delay. */
    synchronized boolean hasSpareBudget() {
        return credit >= MAX_CREDIT / 2;
    }

    /** Returns true if the queries may be sent to another target. Those of a failed target are exempt, because it does no work. */
    synchronized boolean tryRepeatQueries(int queryCount, boolean hasTargetFailed) {
        if (hasTargetFailed) {
            recordFailover();
            return true;
        }
        if (!hasBudget()) {
            return false;
        }
        credit -= queryCount * RESULTS_PER_RETRY;
        hedgeCount++;
        return true;
    }

    synchronized void recordFailover() {
        failoverCount++;
    }
}
