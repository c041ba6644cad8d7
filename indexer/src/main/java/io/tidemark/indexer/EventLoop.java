package io.tidemark.indexer;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A thread that runs a step after each burst of events, and at a fixed interval when there are none. */
final class EventLoop implements Executor {
    private static final Logger LOG = LoggerFactory.getLogger(EventLoop.class);
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);

    private final BlockingQueue<Runnable> events = new LinkedBlockingQueue<>();
    private final Duration interval;
    private final Runnable step;
    private final Thread thread;
    private volatile boolean isClosed;

    EventLoop(String threadName, Duration interval, Runnable step) {
        this.interval = interval;
        this.step = step;
        this.thread = Thread.ofPlatform().daemon().name(threadName).unstarted(this::runLoop);
    }

    void start() {
        thread.start();
    }

    @Override
    public void execute(Runnable event) {
        events.add(event);
    }

    void requestStep() {
        execute(() -> {});
    }

    private void runLoop() {
        try {
            while (!isClosed) {
                runGuarded(step);
                Runnable event = events.poll(interval.toNanos(), TimeUnit.NANOSECONDS);
                for (; event != null; event = events.poll()) {
                    runGuarded(event);
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void runGuarded(Runnable action) {
        try {
            action.run();
        } catch (RuntimeException | Error e) {
            LOG.error("A step of {} failed", thread.getName(), e);
        }
    }

    void close() {
        isClosed = true;
        thread.interrupt();
        Uninterruptibles.joinUninterruptibly(thread, CLOSE_TIMEOUT);
    }
}
