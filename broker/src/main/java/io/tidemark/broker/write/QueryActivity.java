package io.tidemark.broker.write;

import java.util.concurrent.TimeUnit;

/** Tells whether this broker serves enough queries for a write flood to disturb them. Thread-safe. */
final class QueryActivity {
    private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** About 20 hybrid queries a second, which is more than a bulk load needs to follow its own progress. */
    private static final long MIN_ROUNDS_PER_WINDOW = 60;

    // Guarded by this.
    private long windowStartNanos;
    private long windowStartRoundCount;
    private boolean wasBusy;

    QueryActivity(long nowNanos) {
        windowStartNanos = nowNanos;
    }

    /** @param roundCount the rounds of reader calls since the broker started */
    synchronized boolean isBusy(long roundCount, long nowNanos) {
        long elapsedNanos = nowNanos - windowStartNanos;
        long newRoundCount = roundCount - windowStartRoundCount;
        if (elapsedNanos >= WINDOW_NANOS) {
            wasBusy = newRoundCount >= MIN_ROUNDS_PER_WINDOW * elapsedNanos / WINDOW_NANOS;
            windowStartNanos = nowNanos;
            windowStartRoundCount = roundCount;
            return wasBusy;
        }
        return wasBusy || newRoundCount >= MIN_ROUNDS_PER_WINDOW;
    }
}
