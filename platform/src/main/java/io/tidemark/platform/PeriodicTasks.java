package io.tidemark.platform;

import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An executor ends a periodic task at its first failure, and keeps the cause in a future that nobody reads. */
public final class PeriodicTasks {
    private static final Logger LOG = LoggerFactory.getLogger(PeriodicTasks.class);

    private PeriodicTasks() {}

    /** Logs an exception and goes on. An error reaches the uncaught exception handler, which stops a node. */
    public static void scheduleTask(
            ScheduledExecutorService executor, long initialDelayMs, long intervalMs, Runnable task) {
        var _ = executor.scheduleWithFixedDelay(() -> runTask(task), initialDelayMs, intervalMs, TimeUnit.MILLISECONDS);
    }

    private static void runTask(Runnable task) {
        Thread thread = Thread.currentThread();
        try {
            task.run();
        } catch (RuntimeException failure) {
            LOG.error("A periodic task failed on thread {}; it runs again", thread.getName(), failure);
        } catch (Error failure) {
            thread.getUncaughtExceptionHandler().uncaughtException(thread, failure);
        }
    }
}
