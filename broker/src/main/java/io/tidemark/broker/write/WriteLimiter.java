package io.tidemark.broker.write;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import java.util.concurrent.TimeUnit;

/**
 * Refuses writes beyond those that can commit within a target latency, but only once commits have been slow for
 * two seconds in a row. A failover or a stall of the disk delays fewer windows of commits, and so causes no refusal. Thread-safe.
 */
final class WriteLimiter {
    /** A slow disk or network is no queue, so this many writes may always wait. */
    private static final int MIN_LIMIT = 512;

    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long SLOW_COMMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(120);
    private static final long TARGET_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(80);
    private static final int MIN_SLOW_WINDOW_COUNT = 8;
    private static final int UNLIMITED = Integer.MAX_VALUE;

    // Guarded by this.
    private int limit = UNLIMITED;
    private int pendingCount;
    private int slowWindowCount;
    private long windowStartNanos;
    private int endedCount;
    private int slowCount;
    private boolean hasRefused;

    WriteLimiter(long nowNanos) {
        windowStartNanos = nowNanos;
    }

    /** Throws {@code overloaded}, or admits a write that the caller must end with {@link #endWrite}. */
    synchronized void beginWrite() {
        if (pendingCount >= limit) {
            hasRefused = true;
            throw new TidemarkException(
                    ErrorCode.OVERLOADED,
                    "The cluster is at capacity: " + pendingCount
                            + " writes already wait on this broker; retry after the Retry-After interval, or send"
                            + " more documents in each request");
        }
        pendingCount++;
    }

    synchronized void endWrite(long startNanos, long nowNanos) {
        pendingCount--;
        endedCount++;
        slowCount += nowNanos - startNanos > SLOW_COMMIT_NANOS ? 1 : 0;
        long elapsedNanos = nowNanos - windowStartNanos;
        if (elapsedNanos < WINDOW_NANOS) {
            return;
        }
        slowWindowCount = 2 * slowCount > endedCount ? slowWindowCount + 1 : 0;
        // By Little's law, this many pending writes take the target latency at the current commit rate.
        limit = hasRefused || slowWindowCount >= MIN_SLOW_WINDOW_COUNT
                ? Math.clamp(endedCount * TARGET_LATENCY_NANOS / elapsedNanos, MIN_LIMIT, UNLIMITED)
                : UNLIMITED;
        windowStartNanos = nowNanos;
        endedCount = 0;
        slowCount = 0;
        hasRefused = false;
    }
}
