package io.tidemark.query.route;

import java.util.Comparator;
import java.util.TreeSet;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Threads that wait for a timestamp. Progress wakes only those that it satisfies, so idle waiters cost nothing. */
public final class TimestampWaiters {
    private final TreeSet<Waiter> waiters = new TreeSet<>(Comparator.comparingLong(Waiter::targetTs)
            .thenComparingLong(waiter -> waiter.thread().threadId()));
    private volatile boolean hasWaiters;

    /**
     * Parks until {@code targetTs} is published or the timeout passes; it may also return spuriously.
     *
     * @param isReached tested after registration, so that a concurrent publication is not missed
     */
    public void awaitTimestamp(long targetTs, long timeoutNanos, BooleanSupplier isReached) {
        Waiter waiter = new Waiter(targetTs, Thread.currentThread());
        synchronized (this) {
            waiters.add(waiter);
            hasWaiters = true;
        }
        if (!isReached.getAsBoolean()) {
            LockSupport.parkNanos(timeoutNanos);
        }
        synchronized (this) {
            waiters.remove(waiter);
            hasWaiters = !waiters.isEmpty();
        }
    }

    /** Call this after the state that {@code isReached} reads is updated. */
    public void publishTimestamp(long ts) {
        if (!hasWaiters) {
            return;
        }
        synchronized (this) {
            while (!waiters.isEmpty() && waiters.first().targetTs() <= ts) {
                LockSupport.unpark(waiters.removeFirst().thread());
            }
        }
    }

    private record Waiter(long targetTs, Thread thread) {}
}
