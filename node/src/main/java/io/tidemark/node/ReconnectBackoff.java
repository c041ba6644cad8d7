package io.tidemark.node;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.concurrent.TimeUnit;

/**
 * Limits how often one channel skips the backoff of gRPC, which starts at 1 s and grows to 2 minutes. A peer that has just
 * failed is tried at once, and one that stays down less than once a second. Thread-safe.
 */
final class ReconnectBackoff {
    /** The interval is this fraction of the outage, so it adds little to a restart. */
    private static final int OUTAGE_DIVISOR = 10;

    /** gRPC adds attempts about 1 s and 2.6 s after each reset. */
    private static final long MAX_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(4);

    private volatile boolean isFailing;

    @GuardedBy("this")
    private long outageStartNanos;

    @GuardedBy("this")
    private long nextResetNanos;

    void recordConnection() {
        if (isFailing) {
            isFailing = false;
        }
    }

    /** Returns true if the failed channel may connect now. */
    synchronized boolean tryReset(long nowNanos) {
        if (!isFailing) {
            isFailing = true;
            outageStartNanos = nowNanos;
        } else if (nowNanos - nextResetNanos < 0) {
            return false;
        }
        nextResetNanos = nowNanos + Math.min(MAX_INTERVAL_NANOS, (nowNanos - outageStartNanos) / OUTAGE_DIVISOR);
        return true;
    }
}
