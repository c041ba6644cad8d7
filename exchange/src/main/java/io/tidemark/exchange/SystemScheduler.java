package io.tidemark.exchange;

import io.tidemark.query.Scheduler;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The monotonic clock, one timer thread, and virtual threads. Tasks that are scheduled after {@link #close} never run. */
public final class SystemScheduler implements Scheduler, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(SystemScheduler.class);

    private final ScheduledExecutorService timer = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("query-timer").daemon().factory(), new ThreadPoolExecutor.DiscardPolicy());

    @Override
    public long readNanos() {
        return System.nanoTime();
    }

    @Override
    public long readWallClockNanos() {
        return Instant.EPOCH.until(Instant.now(), ChronoUnit.NANOS);
    }

    @Override
    public void scheduleTask(Runnable task, long delayNanos) {
        var _ = timer.schedule(
                () -> {
                    try {
                        task.run();
                    } catch (RuntimeException e) {
                        LOGGER.error("A timer task of the query path failed", e);
                    } catch (Error e) {
                        // The executor would keep it in a future that nobody reads.
                        Thread.currentThread()
                                .getUncaughtExceptionHandler()
                                .uncaughtException(Thread.currentThread(), e);
                    }
                },
                delayNanos,
                TimeUnit.NANOSECONDS);
    }

    @Override
    public void startTask(Runnable task) {
        Thread.startVirtualThread(task);
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }
}
