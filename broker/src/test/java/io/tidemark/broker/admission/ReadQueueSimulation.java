package io.tidemark.broker.admission;

import io.tidemark.query.Deadline;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;

/** Brokers' queues in front of first-in, first-out readers, on a virtual clock. */
final class ReadQueueSimulation {
    static final long MS = 1_000_000;

    record Outcome(double arrivalMs, double latencyMs, boolean isAnswered) {}

    private record Event(long timeNanos, Runnable action) {}

    SplittableRandom random = new SplittableRandom(1);
    private final Queue<Event> events = new PriorityQueue<>(Comparator.comparingLong(Event::timeNanos));
    private long nowNanos;

    /** A reader, or one collection's fair share of it. */
    static final class SimulatedServer {

        int readsPerSecond;
        long roundTripNanos = 2 * MS;
        long busyUntilNanos;

        /** If positive, the server runs all waiting reads as one batch, which takes this much additional time. */
        long batchOverheadNanos;

        private final List<SimulatedRead> nextBatch = new ArrayList<>();

        /** The time that each read waits for the slowest of its other readers, which the network's round trip does not include. */
        long stallNanos;

        SimulatedServer(int readsPerSecond) {
            this.readsPerSecond = readsPerSecond;
        }
    }

    /** Schedules Poisson arrivals. The result fills during {@link #runEvents}. */
    List<Outcome> addLoad(
            ReadQueue queue, SimulatedServer server, LongSupplier collectionIds, int rate, int startMs, int endMs) {
        List<Outcome> outcomes = new ArrayList<>();
        for (long time = startMs * MS; time < endMs * MS; time += (long) (random.nextExponential() * 1e9 / rate)) {
            scheduleEvent(
                    time, () -> new SimulatedRead(queue, server, collectionIds.getAsLong(), outcomes).offerRead());
        }
        return outcomes;
    }

    /** Schedules exactly {@code readCount} reads of collection 1 within one millisecond. */
    List<Outcome> addBurst(ReadQueue queue, SimulatedServer server, int readCount, int startMs) {
        List<Outcome> outcomes = new ArrayList<>();
        for (int index = 0; index < readCount; index++) {
            scheduleEvent(
                    startMs * MS + index * MS / readCount,
                    () -> new SimulatedRead(queue, server, 1, outcomes).offerRead());
        }
        return outcomes;
    }

    /** Schedules evenly spaced reads of collection 1 that wait for a replica, and all reach the queue at {@code endMs}. */
    void addOutageLoad(ReadQueue queue, SimulatedServer server, int rate, int startMs, int endMs) {
        for (long time = startMs * MS; time < endMs * MS; time += 1_000 * MS / rate) {
            scheduleEvent(
                    time,
                    () -> scheduleEvent(
                            endMs * MS, new SimulatedRead(queue, server, 1, new ArrayList<>(), endMs * MS)::offerRead));
        }
    }

    void scheduleEvent(long timeNanos, Runnable action) {
        events.add(new Event(timeNanos, action));
    }

    void runEvents() {
        for (Event event = events.poll(); event != null; event = events.poll()) {
            nowNanos = event.timeNanos;
            event.action.run();
        }
    }

    private final class SimulatedRead {
        private final ReadQueue queue;
        private final SimulatedServer server;
        private final List<Outcome> outcomes;
        private final long arrivalNanos = nowNanos;
        private final ReadTicket ticket;

        SimulatedRead(ReadQueue queue, SimulatedServer server, long collectionId, List<Outcome> outcomes) {
            this(queue, server, collectionId, outcomes, nowNanos);
        }

        SimulatedRead(
                ReadQueue queue, SimulatedServer server, long collectionId, List<Outcome> outcomes, long offerNanos) {
            this.queue = queue;
            this.server = server;
            this.outcomes = outcomes;
            ticket = new ReadTicket(
                    new ReadClass(collectionId, false),
                    new Deadline(nowNanos, 1_000),
                    offerNanos - nowNanos,
                    offerNanos,
                    this::handleState);
        }

        void offerRead() {
            queue.offerRead(ticket, nowNanos);
            handleState();
        }

        private void handleState() {
            switch (ticket.state) {
                case RUNNING -> sendRead();
                case WAITING -> scheduleEvent(ticket.timeoutNanos, this::checkTimeout);
                case REFUSED, FINISHED ->
                    outcomes.add(new Outcome(
                            (double) arrivalNanos / MS,
                            (double) (nowNanos - arrivalNanos) / MS,
                            ticket.state == ReadTicket.State.FINISHED));
            }
        }

        private void checkTimeout() {
            if (nowNanos >= ticket.timeoutNanos) {
                queue.checkTimeout(ticket, nowNanos);
            }
        }

        private void sendRead() {

            long waitNanos = Math.max(0, server.busyUntilNanos - nowNanos);
            if (server.batchOverheadNanos == 0) {
                server.busyUntilNanos = nowNanos + waitNanos + 1_000 * MS / server.readsPerSecond;
                scheduleResponse();
                return;
            }
            if (server.nextBatch.isEmpty()) {
                scheduleEvent(nowNanos + waitNanos, this::runBatch);
            }
            server.nextBatch.add(this);
        }

        private void runBatch() {
            server.busyUntilNanos =
                    nowNanos + server.batchOverheadNanos + 1_000 * MS * server.nextBatch.size() / server.readsPerSecond;
            server.nextBatch.forEach(SimulatedRead::scheduleResponse);
            server.nextBatch.clear();
        }

        private void scheduleResponse() {
            scheduleEvent(server.busyUntilNanos + server.roundTripNanos + server.stallNanos, () -> {
                queue.finishRead(ticket, nowNanos);
                handleState();
            });
        }
    }
}
