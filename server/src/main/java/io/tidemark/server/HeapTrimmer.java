package io.tidemark.server;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import java.time.Duration;
import java.util.stream.Stream;

/**
 * Returns the heap that a burst has left to the operating system, which needs it for the page cache. G1 shrinks only
 * after a concurrent cycle, and its own periodic cycle never starts while there are young collections. See
 * {@code journal/warm-start.md}.
 */
final class HeapTrimmer {
    static final Duration INTERVAL = Duration.ofSeconds(10);
    static final long MAX_UNTRIMMED_BYTES = 384L << 20;
    static final int MAX_SKIPPED_INTERVAL_COUNT = 31;
    /** G1 would grow a heap again that pauses for more than this in an interval. */
    private static final long MAX_PAUSE_MS = INTERVAL.toMillis() / 100;

    private long previousCommittedBytes = Long.MAX_VALUE;
    private int backoffIntervalCount;
    private int skippedIntervalCount;

    /** Does nothing if {@link System#gc} would be a full collection. */
    static void start() {
        HotSpotDiagnosticMXBean options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        if (Stream.of("UseG1GC", "ExplicitGCInvokesConcurrent")
                .allMatch(name -> Boolean.parseBoolean(options.getVMOption(name).getValue()))) {
            Thread.ofPlatform().daemon().name("heap-trimmer").start(new HeapTrimmer()::runLoop);
        }
    }

    private void runLoop() {
        while (true) {
            long startPauseMs = sumPauseMs();
            Uninterruptibles.sleepUninterruptibly(INTERVAL);
            MemoryUsage heap = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage();
            if (heap.getCommitted() > heap.getInit()
                    && shouldCollect(heap.getCommitted(), sumPauseMs() - startPauseMs)) {
                System.gc();
            }
        }
    }

    private static long sumPauseMs() {
        return ManagementFactory.getGarbageCollectorMXBeans().stream()
                .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                .sum();
    }

    /** Called once an interval. Backs off while the heap is no smaller than before the previous collection. */
    boolean shouldCollect(long committedBytes, long pauseMs) {
        skippedIntervalCount = Math.min(MAX_SKIPPED_INTERVAL_COUNT, skippedIntervalCount) + 1;
        if (committedBytes <= MAX_UNTRIMMED_BYTES
                || pauseMs > MAX_PAUSE_MS
                || skippedIntervalCount <= backoffIntervalCount) {
            return false;
        }
        backoffIntervalCount = committedBytes < previousCommittedBytes
                ? 0
                : Math.min(MAX_SKIPPED_INTERVAL_COUNT, 2 * backoffIntervalCount + 1);
        previousCommittedBytes = committedBytes;
        skippedIntervalCount = 0;
        return true;
    }
}
