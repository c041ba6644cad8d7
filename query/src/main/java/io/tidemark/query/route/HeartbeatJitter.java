package io.tidemark.query.route;

import java.time.Duration;

/** How late one merger's state messages have recently been. Thread-safe. */
final class HeartbeatJitter {
    private static final long MAX_EXTENSION_NANOS = 10 * ProgressRelay.INTERVAL_NANOS;
    private static final int LATENESS_FACTOR = 3;
    private static final long DECAY_NANOS = Duration.ofSeconds(2).toNanos();

    /** A longer gap was a failure of that merger. */
    private static final long MAX_GAP_NANOS = 2 * MAX_EXTENSION_NANOS;

    /** The extension falls linearly, and is 0 from this time on. */
    private volatile long decayEndNanos;

    HeartbeatJitter(long nowNanos) {
        decayEndNanos = nowNanos;
    }

    /** The plain timeouts already allow a message to be one interval late. */
    synchronized void recordGap(long gapNanos, long nowNanos) {
        long extensionNanos =
                Math.min(MAX_EXTENSION_NANOS, LATENESS_FACTOR * (gapNanos - 2 * ProgressRelay.INTERVAL_NANOS));
        if (gapNanos <= MAX_GAP_NANOS && extensionNanos > getTimeoutExtensionNanos(nowNanos)) {
            decayEndNanos = nowNanos + extensionNanos * (DECAY_NANOS / MAX_EXTENSION_NANOS);
        }
    }

    long getTimeoutExtensionNanos(long nowNanos) {
        return Math.max(0, decayEndNanos - nowNanos) / (DECAY_NANOS / MAX_EXTENSION_NANOS);
    }
}
