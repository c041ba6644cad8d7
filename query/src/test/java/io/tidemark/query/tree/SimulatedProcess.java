package io.tidemark.query.tree;

import io.tidemark.query.stream.InboundStream;
import java.util.ArrayList;
import java.util.List;

/** One run of a reader or a broker. Its tasks wait while it is paused, and are lost once it is killed. */
abstract class SimulatedProcess {
    final String name;
    final SimulatedClock clock;

    private final List<Runnable> deferredTasks = new ArrayList<>();
    private boolean isPaused;
    private boolean isKilled;

    SimulatedProcess(String name, SimulatedClock clock) {
        this.name = name;
        this.clock = clock;
    }

    abstract InboundStream acceptStream(String callerName, InboundStream.Output output);

    final void runTask(Runnable task) {
        if (isKilled) {
            return;
        }
        if (isPaused) {
            deferredTasks.add(task);
        } else {
            task.run();
        }
    }

    final void runTaskLater(Runnable task, long delayNanos) {
        clock.scheduleEvent(() -> runTask(task), delayNanos);
    }

    /** The first run has a random phase. */
    final void repeatTask(Runnable task, long intervalNanos) {
        runTaskLater(
                new Runnable() {
                    @Override
                    public void run() {
                        task.run();
                        runTaskLater(this, intervalNanos);
                    }
                },
                clock.random.nextLong(intervalNanos));
    }

    final void setPaused(boolean isPaused) {
        this.isPaused = isPaused;
        List<Runnable> dueTasks = List.copyOf(deferredTasks);
        deferredTasks.clear();
        dueTasks.forEach(this::runTask);
    }

    final void markKilled() {
        isKilled = true;
    }

    final boolean isKilled() {
        return isKilled;
    }
}
