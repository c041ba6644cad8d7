package io.tidemark.benchmarks.operations;

import io.tidemark.benchmarks.goodput.LatencyDistribution;
import io.tidemark.benchmarks.goodput.LatencySummary;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;

/** Reports each operation's latency. A failed request ends the run, so that no figure hides a refusal. */
public final class OperationTimer {
    /** A random pause lets caches and threads go idle, and keeps requests out of phase with the cluster's timers. */
    private static final long MAX_PAUSE_NANOS = Duration.ofMillis(20).toNanos();

    private static final Duration MAX_WARM_UP = Duration.ofSeconds(3);

    private final int sampleCount;
    private final Predicate<String> isSelected;
    private final BiConsumer<String, LatencySummary> reporter;
    private final SplittableRandom random = new SplittableRandom(1);

    public OperationTimer(int sampleCount, Predicate<String> isSelected, BiConsumer<String, LatencySummary> reporter) {
        this.sampleCount = sampleCount;
        this.isSelected = isSelected;
        this.reporter = reporter;
    }

    /**
     * Warms up for as many requests as it then samples, or for 3 s. {@code preparer} gets a new index each time, and only
     * the request that it returns is timed.
     */
    void timeOperation(String name, IntFunction<Runnable> preparer) {
        if (!isSelected.test(name)) {
            return;
        }
        long endNanos = System.nanoTime() + MAX_WARM_UP.toNanos();
        for (int index = 0; index < sampleCount && System.nanoTime() - endNanos < 0; index++) {
            preparer.apply(sampleCount + index).run();
        }
        timeSamples(name, sampleCount, preparer);
    }

    /** Like {@link #timeOperation}, with a tenth of the samples and no warm-up. */
    void timeSlowOperation(String name, IntFunction<Runnable> preparer) {
        if (isSelected.test(name)) {
            timeSamples(name, Math.ceilDiv(sampleCount, 10), preparer);
        }
    }

    private void timeSamples(String name, int count, IntFunction<Runnable> preparer) {
        LatencyDistribution latencies = new LatencyDistribution();
        for (int index = 0; index < count; index++) {
            LockSupport.parkNanos(random.nextLong(MAX_PAUSE_NANOS));
            Runnable request = preparer.apply(index);
            long startNanos = System.nanoTime();
            request.run();
            latencies.recordNanos(System.nanoTime() - startNanos);
        }
        reporter.accept(name, latencies.summarizeLatencies());
    }
}
