package io.tidemark.indexer.task;

import io.tidemark.node.EventLoop;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** Runs a step after each burst of events, and at a fixed interval. Events and steps share one thread. */
public final class StepLoop implements Executor {
    private final EventLoop loop;
    private final Duration interval;
    private final Runnable step;
    // Set until start(), so that no step runs before it.
    private final AtomicBoolean isStepPending = new AtomicBoolean(true);

    public StepLoop(String threadName, Duration interval, Runnable step) {
        this.loop = new EventLoop(threadName);
        this.interval = interval;
        this.step = step;
    }

    public void start() {
        isStepPending.set(false);
        loop.repeatTask(step, TimeUnit.MICROSECONDS.convert(interval));
    }

    @Override
    public void execute(Runnable event) {
        loop.submitTask(() -> {
            requestStep();
            event.run();
        });
    }

    public void requestStep() {
        if (isStepPending.compareAndSet(false, true)) {
            loop.submitTask(() -> {
                isStepPending.set(false);
                step.run();
            });
        }
    }

    public void close() {
        loop.abortTasks();
    }
}
