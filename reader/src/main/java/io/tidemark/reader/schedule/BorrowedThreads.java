package io.tidemark.reader.schedule;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.index.work.TaskRunner;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Runs the tasks of one batch on its worker and on helper threads. The worker never waits for a helper that has not started. */
final class BorrowedThreads implements TaskRunner {
    private final Executor helpers;
    private final int threadCount;
    private final AtomicLong extraNanos = new AtomicLong();

    BorrowedThreads(Executor helpers, int threadCount) {
        this.helpers = helpers;
        this.threadCount = threadCount;
    }

    /** Returns the helpers' time in tasks, less the time for which the worker has waited for them. */
    long getExtraNanos() {
        return extraNanos.get();
    }

    @Override
    public int getThreadCount() {
        return threadCount;
    }

    @Override
    public void runTasks(int taskCount, IntConsumer task) {
        long startNanos = System.nanoTime();
        TaskGroup group = new TaskGroup(taskCount, task);
        for (int i = 1; i < Math.min(threadCount, taskCount); i++) {
            helpers.execute(group);
        }
        group.run();
        Uninterruptibles.awaitUninterruptibly(group.unfinishedTasks);
        extraNanos.addAndGet(startNanos - System.nanoTime());
        Throwable failure = group.firstFailure.get();
        if (failure != null) {
            Throwables.throwIfUnchecked(failure);
        }
    }

    private final class TaskGroup implements Runnable {
        final CountDownLatch unfinishedTasks;
        final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();
        private final AtomicInteger nextIndex = new AtomicInteger();
        private final int taskCount;
        private final IntConsumer task;

        TaskGroup(int taskCount, IntConsumer task) {
            this.taskCount = taskCount;
            this.task = task;
            unfinishedTasks = new CountDownLatch(taskCount);
        }

        @Override
        public void run() {
            for (int index = nextIndex.getAndIncrement(); index < taskCount; index = nextIndex.getAndIncrement()) {
                long startNanos = System.nanoTime();
                try {
                    if (firstFailure.get() == null) {
                        task.accept(index);
                    }
                } catch (RuntimeException | Error e) {
                    firstFailure.compareAndSet(null, e);
                }
                extraNanos.addAndGet(System.nanoTime() - startNanos);
                unfinishedTasks.countDown();
            }
        }
    }
}
