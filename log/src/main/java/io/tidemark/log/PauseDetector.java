package io.tidemark.log;

import java.util.concurrent.TimeUnit;

/**
 * Tells whether this process has run without a long pause. A shard that resumes only briefly must not be sequenced: every
 * consumer would wait at that cut until the shard runs again. See {@code journal/three-failures.md}. Thread-safe.
 */
final class PauseDetector {
    static final long MIN_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(700);
    static final long SETTLE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private volatile long lastTickNanos;
    private volatile long settledNanos;

    PauseDetector(long nowNanos) {
        lastTickNanos = nowNanos;
        settledNanos = nowNanos;
    }

    /** One thread calls this periodically, far more often than {@link #MIN_PAUSE_NANOS}. */
    void recordTick(long nowNanos) {
        if (nowNanos - lastTickNanos >= MIN_PAUSE_NANOS) {
            settledNanos = nowNanos + SETTLE_NANOS;
        }
        lastTickNanos = nowNanos;
    }

    boolean isRunningSteadily(long nowNanos) {
        return nowNanos - lastTickNanos < MIN_PAUSE_NANOS && nowNanos - settledNanos >= 0;
    }
}
