package io.tidemark.query;

/** The clock and the threads of this module, which a simulation replaces. */
public interface Scheduler {
    long readNanos();

    /** {@code task} must not block. */
    void scheduleTask(Runnable task, long delayNanos);

    /** Runs a task that is too long for a network thread. */
    void startTask(Runnable task);
}
