package io.tidemark.reader.replica;

import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;

/**
 * A virtual queue: how far behind the log this reader would be if it applied writes only in the time that its searches leave.
 * Brokers return the credits of bulk writes that much later, so an import queues at the brokers while the reader stays current.
 * See {@code journal/write-credits.md}. Thread-safe.
 */
final class BulkCreditDelay {
    /** Twice the brokers' target delay, at which they reach their smallest limit. */
    static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The least share of the subscription's time. Seals, merges and the other roles take several times as much again. */
    static final double MIN_TIME_SHARE = 1.0 / 16;

    private final DoubleSupplier spareTimeShare;

    /** When the virtual queue is empty. Guarded by this. */
    private long drainNanos;

    BulkCreditDelay(DoubleSupplier spareTimeShare, long nowNanos) {
        this.spareTimeShare = spareTimeShare;
        drainNanos = nowNanos;
    }

    /** Records that a batch of the log was applied from {@code startNanos} to {@code endNanos}. */
    synchronized void recordBatch(long startNanos, long endNanos) {
        double timeShare = Math.max(MIN_TIME_SHARE, spareTimeShare.getAsDouble());
        long queuedNanos = Math.max(drainNanos - endNanos, startNanos - endNanos);
        drainNanos = endNanos + Math.min(MAX_DELAY_NANOS, queuedNanos + (long) ((endNanos - startNanos) / timeShare));
    }

    synchronized int getDelayMs(long nowNanos) {
        return (int) TimeUnit.NANOSECONDS.toMillis(Math.max(0, drainNanos - nowNanos));
    }
}
