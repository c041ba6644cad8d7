package io.tidemark.benchmarks.speed;

import io.tidemark.benchmarks.goodput.ReferenceMirror;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Applies acknowledged writes to the reference in the background, because that takes about as long as loading them into a cluster. */
final class ReferenceUpdater implements AutoCloseable {
    private static final int REPLAYER_CORE_COUNT = 2;
    private static final int POLL_INTERVAL_MS = 10;

    private final ScheduledExecutorService executor;
    private final List<Future<?>> tasks;

    ReferenceUpdater(ReferenceMirror mirror) {
        int threadCount = Math.max(1, Runtime.getRuntime().availableProcessors() - REPLAYER_CORE_COUNT);
        executor = Executors.newScheduledThreadPool(
                threadCount, Thread.ofPlatform().daemon().factory());
        tasks = Stream.<Future<?>>generate(() -> executor.scheduleWithFixedDelay(
                        mirror::applyAcknowledgedWrites, 0, POLL_INTERVAL_MS, TimeUnit.MILLISECONDS))
                .limit(threadCount)
                .toList();
    }

    void rethrowFailure() {
        for (Future<?> task : tasks) {
            if (task.state() == Future.State.FAILED) {
                throw new IllegalStateException("cannot apply a write to the reference", task.exceptionNow());
            }
        }
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }
}
