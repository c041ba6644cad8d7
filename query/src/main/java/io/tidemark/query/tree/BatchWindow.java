package io.tidemark.query.tree;

import io.tidemark.query.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Collects items that share messages. An idle window dispatches at once; under load it keeps an interval between dispatches,
 * so batches grow with the rate. See journal/whole-batches.md. Thread-safe.
 */
final class BatchWindow<T> {
    /** 4,000 messages a second. */
    private static final long NANOS_PER_TARGET = 250_000;

    private static final long MAX_INTERVAL_NANOS = Duration.ofMillis(10).toNanos();

    private final Scheduler scheduler;
    private final double phase;
    private final Consumer<List<T>> dispatcher;

    // Guarded by this.
    private List<T> items = new ArrayList<>();
    private boolean isScheduled;
    private long intervalNanos;
    private long nextDispatchNanos;

    /** @param phase the fraction of an interval by which dispatches follow its multiples on the wall clock */
    BatchWindow(Scheduler scheduler, double phase, Consumer<List<T>> dispatcher) {
        this.scheduler = scheduler;
        this.phase = phase;
        this.dispatcher = dispatcher;
        nextDispatchNanos = scheduler.readNanos();
    }

    /** Returns the interval that keeps dispatches to {@code targetCount} targets within the message budget. */
    static long computeIntervalNanos(int targetCount) {
        return Math.min(MAX_INTERVAL_NANOS, targetCount * NANOS_PER_TARGET);
    }

    /** @param minIntervalNanos the least time from the dispatch of these items to the next one */
    void addItems(List<T> newItems, long minIntervalNanos) {
        long delayNanos;
        synchronized (this) {
            items.addAll(newItems);
            intervalNanos = Math.max(intervalNanos, minIntervalNanos);
            if (isScheduled || items.isEmpty()) {
                return;
            }
            isScheduled = true;
            delayNanos = nextDispatchNanos - scheduler.readNanos();
        }
        if (delayNanos > 0) {
            scheduler.scheduleTask(this::dispatchItems, delayNanos);
        } else {
            dispatchItems();
        }
    }

    /** Dispatches the items before their time if there are at least {@code minItemCount}. */
    void dispatchFullBatch(int minItemCount) {
        List<T> due;
        synchronized (this) {
            if (items.size() < minItemCount) {
                return;
            }
            due = items;
            items = new ArrayList<>();
        }
        dispatcher.accept(due);
    }

    private long computeNanosToNextTick() {
        return intervalNanos
                - Math.floorMod(scheduler.readWallClockNanos() - (long) (phase * intervalNanos), intervalNanos);
    }

    private void dispatchItems() {
        List<T> due;
        synchronized (this) {
            // One unused interval is kept, so that the second lane of a lone hybrid query does not wait.
            long nowNanos = scheduler.readNanos();
            boolean wasIdle = nowNanos - nextDispatchNanos >= intervalNanos;
            nextDispatchNanos = nowNanos + (wasIdle || intervalNanos == 0 ? 0 : computeNanosToNextTick());
            due = items;
            items = new ArrayList<>();
            isScheduled = false;
            intervalNanos = 0;
        }
        dispatcher.accept(due);
    }
}
