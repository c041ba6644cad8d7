package io.tidemark.benchmarks.faults;

import io.tidemark.benchmarks.replay.Timing;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Summarizes one stream of requests in consecutive windows. Thread-safe. */
final class GapRecorder {
    /**
     * @param gapMs the longest interval without any success
     * @param slowestMs the longest latency of a success, which also shows a stall of only some requests
     * @param failureCounts by error code
     * @param failureCountsBySecond by the second of the window, which tells an outage from a rejoin
     */
    record Window(
            long successCount,
            long gapMs,
            long slowestMs,
            Map<String, Long> failureCounts,
            Map<Long, Long> failureCountsBySecond) {}

    private final Map<String, Long> failureCounts = new TreeMap<>();
    private final Map<Long, Long> failureCountsBySecond = new TreeMap<>();
    private long startNanos;
    private long successCount;
    private long lastSuccessNanos;
    private long gapNanos;
    private long slowestNanos;

    GapRecorder(long startNanos) {
        this.startNanos = startNanos;
        lastSuccessNanos = startNanos;
    }

    synchronized void recordSuccess(Timing timing) {
        successCount++;
        slowestNanos = Math.max(slowestNanos, timing.endNanos() - timing.sentNanos());
        gapNanos = Math.max(gapNanos, timing.endNanos() - lastSuccessNanos);
        lastSuccessNanos = Math.max(lastSuccessNanos, timing.endNanos());
    }

    synchronized void recordFailure(String code, Timing timing) {
        failureCountsBySecond.merge(TimeUnit.NANOSECONDS.toSeconds(timing.endNanos() - startNanos), 1L, Long::sum);
        failureCounts.merge(code, 1L, Long::sum);
    }

    synchronized long countFailures() {
        return failureCounts.values().stream().mapToLong(Long::longValue).sum();
    }

    /** A gap that is still open counts in this window and again in the next. */
    synchronized Window closeWindow(long nowNanos) {
        Window window = new Window(
                successCount,
                TimeUnit.NANOSECONDS.toMillis(Math.max(gapNanos, nowNanos - lastSuccessNanos)),
                TimeUnit.NANOSECONDS.toMillis(slowestNanos),
                new TreeMap<>(failureCounts),
                new TreeMap<>(failureCountsBySecond));
        failureCountsBySecond.clear();
        startNanos = nowNanos;
        failureCounts.clear();
        successCount = 0;
        gapNanos = 0;
        slowestNanos = 0;
        return window;
    }
}
