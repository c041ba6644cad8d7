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
    /**
     * The target under severe overload. Throughput then matters less than the slowest admitted reads, which take
     * about twice the 90th percentile.
     */
    static final long SEVERE_TARGET_LATENCY_NANOS = Duration.ofMillis(55).toNanos();

    /** The target under any other overload. */
    static final long OVERLOAD_TARGET_LATENCY_NANOS = Duration.ofMillis(75).toNanos();

    /** A read with a longer timeout is expected to be slower, in proportion. */
    private static final long REFERENCE_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

    private static final long WINDOW_NANOS = Duration.ofMillis(150).toNanos();
    /** The limit falls only if this many consecutive windows were slow, so one pause does not lower it. */
    private static final int HISTORY_LENGTH = 4;

    /** Added to each estimate under overload. Without an additive term, the brokers' limits would not converge. */
    private static final int FAIRNESS_READ_COUNT = 8;

    /**
     * The lower target can itself sustain an overload where reads are slow without queueing. So the normal target is tried at
     * this interval, until the overload ends or the latency comes close to that target.
     */
    static final long PROBE_INTERVAL_NANOS = Duration.ofSeconds(20).toNanos();

    private static final double PROBE_HEADROOM_FACTOR = 1.15;

    private static final int INITIAL_LIMIT = 64;
    private static final int MAX_LIMIT = 4_096;

    private final double[] readEstimates = new double[MAX_LIMIT];
    private final double[] windowEstimates = new double[HISTORY_LENGTH];
    private int limit = INITIAL_LIMIT;
    private int sampleCount;
    private int windowIndex;
    private int peakConcurrency;
    private long windowStartNanos;
    private boolean isOverloaded;
    private long overloadTargetNanos = OVERLOAD_TARGET_LATENCY_NANOS;
    /** During an overload, the start of the current or next probe. */
    private long probeStartNanos;

    private long lastOverloadNanos;

    ConcurrencyLimit(long nowNanos) {
        lastOverloadNanos = nowNanos - PROBE_INTERVAL_NANOS;
        Arrays.fill(windowEstimates, INITIAL_LIMIT);
    }

    int getLimit() {
        return limit;
    }

    void setOverload(boolean isOverloaded, boolean isSevere, long nowNanos) {
        if (isOverloaded) {
            // An overload that returns at once is the same one, so a probe continues.
            if (nowNanos - lastOverloadNanos > OverloadDetector.OVERLOAD_MEMORY_NANOS) {
                probeStartNanos = nowNanos + PROBE_INTERVAL_NANOS;
            }
            lastOverloadNanos = nowNanos;
        }
        this.isOverloaded = isOverloaded;
        overloadTargetNanos = isSevere ? SEVERE_TARGET_LATENCY_NANOS : OVERLOAD_TARGET_LATENCY_NANOS;
    }

    /** For the start of a surge, whose refusals and writes take capacity before any latency shows it. */
    void halveLimit() {
        limit = Math.max(MIN_LIMIT, limit / 2);
    }

    /** @param limitAtStart the limit when the read was admitted, which is the one that its latency judges */
    void recordRead(long startNanos, long endNanos, long timeoutNanos, int limitAtStart, int concurrency) {
        if (sampleCount == 0) {
            windowStartNanos = endNanos;
        }
        boolean isProbing = isOverloaded && windowStartNanos - probeStartNanos >= 0;
        boolean isStrict = isOverloaded && !isProbing;
        double targetNanos = (isStrict ? overloadTargetNanos : TARGET_LATENCY_NANOS)
                * Math.max(1, (double) timeoutNanos / REFERENCE_TIMEOUT_NANOS);
        readEstimates[sampleCount++] = limitAtStart * targetNanos / Math.max(1, endNanos - startNanos);
        peakConcurrency = Math.max(peakConcurrency, concurrency);
        boolean isWindowOver = sampleCount >= MIN_LIMIT && endNanos - windowStartNanos >= WINDOW_NANOS;
        if (isWindowOver || sampleCount == readEstimates.length) {
            Arrays.sort(readEstimates, 0, sampleCount);
            double estimate = readEstimates[sampleCount / 10];
            if (isProbing && estimate < PROBE_HEADROOM_FACTOR * limit) {
                probeStartNanos = endNanos + PROBE_INTERVAL_NANOS;
            }
            updateLimit(isStrict ? estimate + FAIRNESS_READ_COUNT : estimate, isStrict);
            sampleCount = 0;
            peakConcurrency = 0;
        }
    }

    private void updateLimit(double estimate, boolean isStrict) {
        // Slow reads far below the limit, as on a cold JVM, are not caused by queueing.
        windowEstimates[windowIndex] = 2 * peakConcurrency >= limit ? estimate : limit;
        windowIndex = (windowIndex + 1) % HISTORY_LENGTH;
        double bestEstimate =
                isStrict ? estimate : Arrays.stream(windowEstimates).max().orElseThrow();
        if (bestEstimate < limit) {
            limit = (int) Math.max(MIN_LIMIT, Math.max(bestEstimate, limit * 0.75));
        } else if (estimate > limit && (peakConcurrency >= limit || limit < INITIAL_LIMIT)) {
            // A limit that an overload has lowered recovers even if it is not reached, or the next burst would queue.
            limit = (int) Math.min(MAX_LIMIT, limit + Math.min(limit, Math.ceil((estimate - limit) / 4)));
        }
    }
}
