package io.tidemark.node;

import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Runs a task after each burst of requests, but at most once an interval. Unlike a repeated task, it wakes no thread while
 * nothing requests it. Thread-safe.
 */
public final class ThrottledTask {
    private final EventLoop loop;
    private final Runnable task;
    private final long intervalMicros;
    private final AtomicBoolean isPending = new AtomicBoolean();
    private volatile long nextRunMicros = EventLoop.readMonotonicMicros();

    public ThrottledTask(EventLoop loop, Runnable task, long intervalMicros) {
        this.loop = loop;
        this.task = task;
        this.intervalMicros = intervalMicros;
    }

    /** Ensures that a run starts after this call. Does not block. */
    public void requestRun() {
        if (isPending.compareAndSet(false, true)) {
            loop.scheduleTask(this::runTask, nextRunMicros - EventLoop.readMonotonicMicros());
        }
    }

    private void runTask() {
        nextRunMicros = EventLoop.readMonotonicMicros() + intervalMicros;
        isPending.set(false);
        task.run();
    }
}
