package io.tidemark.query.tree;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** Virtual time, its events and the seeded source of every random choice. */
final class SimulatedClock {
    private record Event(long dueNanos, long sequence, Runnable task) {}

    final RandomGenerator random;

    private final Queue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::dueNanos).thenComparingLong(Event::sequence));
    private long nowNanos;
    private long eventCount;

    SimulatedClock(long seed) {
        random = new SplittableRandom(seed);
    }

    static long toNanos(long durationMs) {
        return TimeUnit.MILLISECONDS.toNanos(durationMs);
    }

    long readNanos() {
        return nowNanos;
    }

    long getEventCount() {
        return eventCount;
    }

    void scheduleEvent(Runnable task, long delayNanos) {
        events.add(new Event(nowNanos + delayNanos, eventCount++, task));
    }

    void advanceTime(long durationMs) {
        long endNanos = nowNanos + toNanos(durationMs);
        while (!events.isEmpty() && events.element().dueNanos <= endNanos) {
            Event event = events.remove();
            nowNanos = event.dueNanos;
            event.task.run();
        }
        nowNanos = endNanos;
    }
}
