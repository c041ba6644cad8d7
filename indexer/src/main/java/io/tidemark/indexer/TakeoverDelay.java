package io.tidemark.indexer;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Keeps an indexer from beginning an attempt while another process with its name and address flushes, because that would abort
 * the other's attempt. The controller cannot tell the two apart. Not thread-safe.
 */
final class TakeoverDelay {
    static final Duration MIN_TIMEOUT = Duration.ofSeconds(30);
    static final Duration MAX_TIMEOUT = Duration.ofHours(1);

    private final LongSupplier flushProgress;
    private long timeoutNanos;
    private long observedProgress;
    private long observationNanos;
    private boolean isActive;

    /** @param flushProgress returns a value that changes with each flush of this node's partitions */
    TakeoverDelay(LongSupplier flushProgress) {
        this.flushProgress = flushProgress;
    }

    /**
     * Each call doubles the timeout, so that it comes to exceed the other process's time between two flushes. The doubling
     * starts again after {@link #MAX_TIMEOUT} without a conflict.
     */
    void startDelay(long nowNanos) {
        if (nowNanos - observationNanos - timeoutNanos > MAX_TIMEOUT.toNanos()) {
            timeoutNanos = 0;
        }
        timeoutNanos = Math.clamp(2 * timeoutNanos, MIN_TIMEOUT.toNanos(), MAX_TIMEOUT.toNanos());
        observedProgress = flushProgress.getAsLong();
        observationNanos = nowNanos;
        isActive = true;
    }

    void cancelDelay() {
        isActive = false;
    }

    /** Returns true unless a delay has started, and a flush has followed within each timeout since. */
    boolean hasEnded(long nowNanos) {
        if (isActive) {
            long progress = flushProgress.getAsLong();
            if (progress != observedProgress) {
                observedProgress = progress;
                observationNanos = nowNanos;
            }
            isActive = nowNanos - observationNanos < timeoutNanos;
        }
        return !isActive;
    }
}
