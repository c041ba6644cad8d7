package io.tidemark.controller.simulation;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** The simulation's only source of time and randomness. */
final class Scheduler {
    private final SplittableRandom random;
    private final Queue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::micros).thenComparingLong(Event::sequence));
    private long nowMicros;
    private long nextSequence;

    private record Event(long micros, long sequence, Runnable action) {}

    Scheduler(long seed) {
        random = new SplittableRandom(seed);
    }

    RandomGenerator getRandom() {
        return random;
    }

    long getNowMicros() {
        return nowMicros;
    }

    void scheduleAt(long micros, Runnable action) {
        events.add(new Event(Math.max(micros, nowMicros), nextSequence++, action));
    }

    void scheduleWithin(long maxDelayMicros, Runnable action) {
        scheduleAt(nowMicros + random.nextLong(maxDelayMicros), action);
    }

    void repeatAction(LongSupplier intervalMicros, Runnable action) {
        scheduleAt(nowMicros + intervalMicros.getAsLong(), () -> {
            action.run();
            repeatAction(intervalMicros, action);
        });
    }

    void runFor(long durationMicros) {
        long endMicros = nowMicros + durationMicros;
        while (!events.isEmpty() && events.element().micros() <= endMicros) {
            Event event = events.remove();
            nowMicros = event.micros();
            event.action().run();
        }
        nowMicros = endMicros;
    }

    /** An ordered link with random latency and occasional long stalls. */
    final class Link {
        private long lastDeliveryMicros;

        void deliverInOrder(Runnable delivery) {
            lastDeliveryMicros = Math.max(lastDeliveryMicros, nowMicros + random.nextLong(100, 5_000));
            scheduleAt(lastDeliveryMicros, delivery);
        }

        void stallLink(long durationMicros) {
            lastDeliveryMicros = Math.max(lastDeliveryMicros, nowMicros + durationMicros);
        }
    }
}
