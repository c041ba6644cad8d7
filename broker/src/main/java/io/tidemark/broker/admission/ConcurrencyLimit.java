package io.tidemark.broker.admission;

import java.time.Duration;

/**
 * Adapts the number of concurrent reads so that their median latency stays near a target. The median ignores a minority
 * of expensive reads, which a lower limit would not speed up. Not thread-safe.
 */
final class ConcurrencyLimit {
    /** Below this the readers' batches are so small that each read costs more, and the limit would never recover. */
    static final int MIN_LIMIT = 16;

    static final long TARGET_LATENCY_NANOS = Duration.ofMillis(60).toNanos();
    private static final int INITIAL_LIMIT = 64;
    private static final int MAX_LIMIT = 4_096;

    private int limit = INITIAL_LIMIT;
    private int sampleCount;
    private int slowCount;
    private int fastCount;
    private int peakConcurrency;

    int getLimit() {
        return limit;
    }

    /** A window is one limit's worth of reads, so each change is judged by reads that mostly ran under it. */
    void recordLatency(long latencyNanos, int concurrency) {
        sampleCount++;
        slowCount += latencyNanos > TARGET_LATENCY_NANOS ? 1 : 0;
        fastCount += latencyNanos < TARGET_LATENCY_NANOS / 2 ? 1 : 0;
        peakConcurrency = Math.max(peakConcurrency, concurrency);
        if (sampleCount < limit) {
            return;
        }
        // Slow reads far below the limit, as on a cold JVM, are not caused by queueing.
        if (2 * slowCount > sampleCount && 2 * peakConcurrency >= limit) {
            limit = Math.max(MIN_LIMIT, limit - limit / 8);
        } else if (peakConcurrency >= limit) {
            int increase = 2 * fastCount > sampleCount ? limit / 4 : limit / 16;
            limit = Math.min(MAX_LIMIT, limit + Math.max(1, increase));
        }
        sampleCount = 0;
        slowCount = 0;
        fastCount = 0;
        peakConcurrency = 0;
    }
}
