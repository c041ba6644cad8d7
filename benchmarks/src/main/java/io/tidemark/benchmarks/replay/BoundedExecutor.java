package io.tidemark.benchmarks.replay;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Runs tasks on virtual threads, a bounded number at a time, and rethrows the first failure to the submitter. */
public final class BoundedExecutor implements AutoCloseable {
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final AtomicReference<@Nullable RuntimeException> firstFailure = new AtomicReference<>();
    private final Semaphore permits;

    public BoundedExecutor(int maxTaskCount) {
        permits = new Semaphore(maxTaskCount);
    }

    /** Blocks while the maximum number of tasks runs. */
    public void submitTask(Runnable task) {
        permits.acquireUninterruptibly();
        rethrowFailure();
        executor.execute(() -> {
            try {
                task.run();
            } catch (RuntimeException e) {
                firstFailure.compareAndSet(null, e);
            } finally {
                permits.release();
            }
        });
    }

    private void rethrowFailure() {
        RuntimeException failure = firstFailure.getAndSet(null);
        if (failure != null) {
            throw failure;
        }
    }

    /** Waits for all tasks, each of which must bound its own waits. */
    @Override
    public void close() {
        executor.close();
        rethrowFailure();
    }
}
