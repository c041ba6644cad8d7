package io.tidemark.query;

import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;

/** The clock, the randomness and the threads of this module, which a simulation replaces. */
public interface Scheduler {
    long readNanos();

    /** Returns a time on which brokers roughly agree. It only aligns their dispatches, so an error costs only latency. */
    default long readWallClockNanos() {
        return readNanos();
    }

    /** Returns a generator for the calling thread. */
    default RandomGenerator getRandom() {
        return ThreadLocalRandom.current();
    }

    /** {@code task} must not block. */
    void scheduleTask(Runnable task, long delayNanos);

    /** Runs a task that is too long for a network thread. */
    void startTask(Runnable task);
}
