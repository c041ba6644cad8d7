package io.tidemark.broker.admission;

import io.tidemark.query.QueueDelay;
import java.time.Duration;

/**
 * The number of reads that may run at once. As in delay-based congestion control, it falls while they report more queueing delay
 * than the target, and rises while they report less. Network and service times are no part of that delay. Not thread-safe.
 */
final class CongestionWindow {
    static final int MAX_SIZE = 4_096;

    /** Reads without delay raise the size by this share in each round trip. */
    private static final double GAIN = 0.25;

    /** Lowers the size by at most half in each round trip. */
    private static final double MIN_ERROR = -2;

    /** Shedding ends after one {@code Retry-After} interval without a refusal. */
    private static final long SHEDDING_NANOS = Duration.ofSeconds(1).toNanos();

    int readCount;

    /** Counts only the writes that were admitted during shedding. */
    int writeCount;

    private final int minSize;
    private double size = MAX_SIZE;
    private long sheddingEndNanos;

    CongestionWindow(int minSize, long nowNanos) {
        this.minSize = minSize;
        sheddingEndNanos = nowNanos;
    }

    int getSize() {
        return (int) size;
    }

    boolean isFull() {
        return readCount >= getSize();
    }

    /** Returns true if a read has waited in vain, and requests have been refused ever since. */
    boolean isShedding(long nowNanos) {
        return nowNanos - sheddingEndNanos < 0;
    }

    long getSheddingEndNanos() {
        return sheddingEndNanos;
    }

    void recordRefusal(long nowNanos) {
        sheddingEndNanos = nowNanos + SHEDDING_NANOS;
    }

    /** Call it while the read still counts in {@link #readCount}. */
    void recordDelay(long delayNanos) {
        double error = Math.max(MIN_ERROR, 1 - (double) delayNanos / QueueDelay.TARGET_NANOS);
        if (error < 0) {
            size = Math.min(size, Math.max(readCount, writeCount) + 1);
        }
        // The additive term makes the windows of several brokers converge.
        size = Math.clamp(size + GAIN * error + 1 / size, minSize, MAX_SIZE);
    }
}
