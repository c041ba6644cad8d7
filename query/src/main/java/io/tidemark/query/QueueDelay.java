package io.tidemark.query;

import java.time.Duration;

/**
 * A moving average of the time that work waits in one queue. It weights samples by time, not by count, so the burst after a
 * short pause barely raises it. See journal/read-queue.md. Not thread-safe.
 */
public final class QueueDelay {
    /** The delay from which a queue counts as congested: 2% of the default {@code timeout_ms}. */
    public static final long TARGET_NANOS = Duration.ofMillis(20).toNanos();

    private static final double TIME_CONSTANT_NANOS = 2.5 * TARGET_NANOS;

    private double meanNanos;
    private long sampleNanos;

    public QueueDelay(long nowNanos) {
        sampleNanos = nowNanos;
    }

    /** Records a wait that ended at {@code nowNanos}. The time between the previous sample and its start counts as no delay. */
    public void recordWait(long waitNanos, long nowNanos) {
        long elapsedNanos = Math.max(0, nowNanos - sampleNanos);
        sampleNanos += elapsedNanos;
        meanNanos = meanNanos * Math.exp(-elapsedNanos / TIME_CONSTANT_NANOS)
                - waitNanos * Math.expm1(-Math.min(elapsedNanos, waitNanos) / TIME_CONSTANT_NANOS);
    }

    /** Returns the part of {@code waitNanos} that recent work has waited too. */
    public long computeSustainedNanos(long waitNanos) {
        return Math.min(waitNanos, (long) meanNanos);
    }
}
