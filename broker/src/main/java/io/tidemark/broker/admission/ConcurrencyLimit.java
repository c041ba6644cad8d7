package io.tidemark.broker.admission;

import java.time.Duration;
import java.util.Arrays;

/**
 * Adapts the number of concurrent reads so that nine in ten end within a target latency. In a saturated cluster, latency
 * is proportional to the limit (Little's law), so each read estimates the limit at which it would have met the target.
 * The target is just below the 150 ms goal: a lower one refuses reads that the cluster could have answered in time. See
 * {@code journal/admission.md}. Not thread-safe.
 */
final class ConcurrencyLimit {
    /** Below this the readers' batches are so small that each read costs more, and the limit would never recover. */
    static final int MIN_LIMIT = 16;

    static final long TARGET_LATENCY_NANOS = Duration.ofMillis(110).toNanos();
    /** A read with a longer timeout is expected to be slower, in proportion. */
    private static final long REFERENCE_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

    private static final long WINDOW_NANOS = Duration.ofMillis(150).toNanos();
    /** The limit falls only if this many consecutive windows were slow, so one pause does not lower it. */
    private static final int HISTORY_LENGTH = 4;

    private static final int INITIAL_LIMIT = 64;
    private static final int MAX_LIMIT = 4_096;

    private final double[] readEstimates = new double[MAX_LIMIT];
    private final double[] windowEstimates = new double[HISTORY_LENGTH];
    private int limit = INITIAL_LIMIT;
    private int sampleCount;
    private int windowIndex;
    private int peakConcurrency;
    private long windowStartNanos;

    ConcurrencyLimit() {
        Arrays.fill(windowEstimates, INITIAL_LIMIT);
    }

    int getLimit() {
        return limit;
    }

    /** @param limitAtStart the limit when the read was admitted, which is the one that its latency judges */
    void recordRead(long startNanos, long endNanos, long timeoutNanos, int limitAtStart, int concurrency) {
        if (sampleCount == 0) {
            windowStartNanos = endNanos;
        }
        double targetNanos = TARGET_LATENCY_NANOS * Math.max(1, (double) timeoutNanos / REFERENCE_TIMEOUT_NANOS);
        readEstimates[sampleCount++] = limitAtStart * targetNanos / Math.max(1, endNanos - startNanos);
        peakConcurrency = Math.max(peakConcurrency, concurrency);
        boolean isWindowOver = sampleCount >= MIN_LIMIT && endNanos - windowStartNanos >= WINDOW_NANOS;
        if (isWindowOver || sampleCount == readEstimates.length) {
            Arrays.sort(readEstimates, 0, sampleCount);
            updateLimit(readEstimates[sampleCount / 10]);
            sampleCount = 0;
            peakConcurrency = 0;
        }
    }

    private void updateLimit(double estimate) {
        // Slow reads far below the limit, as on a cold JVM, are not caused by queueing.
        windowEstimates[windowIndex] = 2 * peakConcurrency >= limit ? estimate : limit;
        windowIndex = (windowIndex + 1) % HISTORY_LENGTH;
        double bestEstimate = Arrays.stream(windowEstimates).max().orElseThrow();
        if (bestEstimate < limit) {
            limit = (int) Math.max(MIN_LIMIT, Math.max(bestEstimate, limit * 0.75));
        } else if (estimate > limit && peakConcurrency >= limit) {
            limit = (int) Math.min(MAX_LIMIT, limit + Math.min(limit, Math.ceil((estimate - limit) / 4)));
        }
    }
}
