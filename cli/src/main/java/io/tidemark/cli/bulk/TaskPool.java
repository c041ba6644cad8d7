package io.tidemark.cli.bulk;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.stream.IntStream;
import org.apache.lucene.util.IOConsumer;

/** A fixed number of threads that several callers share, in the order of their calls. Thread-safe. */
public final class TaskPool implements AutoCloseable {
    private final ExecutorService executor;
    private final int threadCount;

    TaskPool(String name, int threadCount) {
        this.executor = Executors.newFixedThreadPool(
                threadCount, Thread.ofPlatform().daemon().name(name + "-", 0).factory());
        this.threadCount = threadCount;
    }

    int getThreadCount() {
        return threadCount;
    }

    /**
     * Runs {@code action} for each index below {@code count}, and throws the failure of the lowest one. No action runs after
     * the return. An action must not call this method.
     */
    public void runTasks(int count, IOConsumer<Integer> action) throws IOException, InterruptedException {
        ReadWriteLock runningLock = new ReentrantReadWriteLock();
        List<Future<?>> results = new ArrayList<>();
        try {
            IntStream.range(0, count)
                    .forEach(index -> results.add(executor.submit(() -> {
                        if (runningLock.readLock().tryLock()) {
                            try {
                                action.accept(index);
                            } finally {
                                runningLock.readLock().unlock();
                            }
                        }
                        return index;
                    })));
            for (Future<?> result : results) {
                var _ = awaitResult(result);
            }
        } finally {
            results.reversed().forEach(result -> result.cancel(true));
            runningLock.writeLock().lock();
        }
    }

    /** Throws the task's own exception. */
    public static <T> T awaitResult(Future<T> result) throws IOException, InterruptedException {
        try {
            return result.get();
        } catch (ExecutionException failure) {
            Throwable cause = Objects.requireNonNull(failure.getCause());
            Throwables.throwIfInstanceOf(cause, IOException.class);
            Throwables.throwIfUnchecked(cause);
            throw new IOException(failure);
        }
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }
}
