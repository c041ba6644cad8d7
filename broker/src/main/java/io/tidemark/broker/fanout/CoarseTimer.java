package io.tidemark.broker.fanout;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;

/**
 * Timed parking for timeouts that seldom expire. A virtual thread's {@link LockSupport#parkNanos} wakes the JDK's timer
 * thread to schedule and again to cancel; this thread wakes once a tick for all waiters, and not at all without any.
 */
final class CoarseTimer {
    private static final long TICK_NANOS = Duration.ofMillis(10).toNanos();
    private static final Queue<Waiter> NEW_WAITERS = new ConcurrentLinkedQueue<>();
    private static final Thread TIMER_THREAD =
            Thread.ofPlatform().daemon().name("coarse-timer").start(CoarseTimer::runTicks);
    private static volatile boolean isIdle;

    private static final class Waiter {
        final Thread thread = Thread.currentThread();
        final long expiryNanos;
        volatile boolean isFinished;

        Waiter(long timeoutNanos) {
            expiryNanos = System.nanoTime() + timeoutNanos;
        }
    }

    private CoarseTimer() {}

    /** Behaves as {@link LockSupport#parkNanos}, but may return up to one tick late. */
    static void parkNanos(long timeoutNanos) {
        if (timeoutNanos < TICK_NANOS) {
            LockSupport.parkNanos(timeoutNanos);
            return;
        }
        Waiter waiter = new Waiter(timeoutNanos);
        NEW_WAITERS.add(waiter);
        if (isIdle) {
            LockSupport.unpark(TIMER_THREAD);
        }
        LockSupport.park();
        waiter.isFinished = true;
    }

    private static void runTicks() {
        List<Waiter> waiters = new ArrayList<>();
        while (true) {
            for (Waiter waiter = NEW_WAITERS.poll(); waiter != null; waiter = NEW_WAITERS.poll()) {
                waiters.add(waiter);
            }
            if (waiters.isEmpty()) {
                isIdle = true;
                if (NEW_WAITERS.isEmpty()) {
                    LockSupport.park();
                }
                isIdle = false;
            }
            long nowNanos = System.nanoTime();
            waiters.removeIf(waiter -> waiter.isFinished);
            for (Waiter waiter : waiters) {
                if (nowNanos - waiter.expiryNanos >= 0) {
                    LockSupport.unpark(waiter.thread);
                }
            }
            LockSupport.parkNanos(TICK_NANOS);
        }
    }
}
