package io.tidemark.node;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One daemon thread with timers. A failed task is logged, and a task submitted after {@link #close} is dropped. */
public final class EventLoop implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(EventLoop.class);
    private static final long CLOSE_TIMEOUT_SECONDS = 5;

    private final String name;
    private final ScheduledThreadPoolExecutor executor;

    public EventLoop(String name) {
        this.name = name;
        executor = new ScheduledThreadPoolExecutor(
                1, Thread.ofPlatform().name(name).daemon().factory());
        executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    }

    public static long readMonotonicMicros() {
        return TimeUnit.NANOSECONDS.toMicros(System.nanoTime());
    }

    /** Returns false if the loop is closed. */
    public boolean submitTask(Runnable task) {
        return scheduleTask(task, 0);
    }

    /** Returns false if the loop is closed. */
    public boolean scheduleTask(Runnable task, long delayMicros) {
        try {
            var _ = executor.schedule(() -> runTask(task), delayMicros, TimeUnit.MICROSECONDS);
            return true;
        } catch (RejectedExecutionException e) {
            return false;
        }
    }

    public void repeatTask(Runnable task, long intervalMicros) {
        var _ = executor.scheduleWithFixedDelay(() -> runTask(task), 0, intervalMicros, TimeUnit.MICROSECONDS);
    }

    private void runTask(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException e) {
            LOG.error("A task failed on thread {}", name, e);
        } catch (Error e) {
            // That handler stops a node. The executor would keep the error in a future that nobody reads.
            Thread.currentThread().getUncaughtExceptionHandler().uncaughtException(Thread.currentThread(), e);
        }
    }

    /** Interrupts the running task, drops the others, and waits for the thread. */
    public void abortTasks() {
        executor.shutdownNow();
        close();
    }

    /** Runs the tasks that are already due, and waits for them. */
    @Override
    public void close() {
        executor.shutdown();
        if (!Uninterruptibles.awaitTerminationUninterruptibly(executor, CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
            LOG.warn("Thread {} did not stop within {} s", name, CLOSE_TIMEOUT_SECONDS);
        }
    }
}
