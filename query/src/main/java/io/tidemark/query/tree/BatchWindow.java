package io.tidemark.query.tree;

import io.tidemark.query.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Collects items whose dispatch costs one message for each of many targets. An idle window dispatches at once; under load it
 * keeps to a message budget, so batches grow with the rate. See journal/merge-tree.md. Thread-safe.
 */
final class BatchWindow<T> {
    /** 4,000 messages a second. */
    private static final long NANOS_PER_TARGET = 250_000;

    private static final long MAX_INTERVAL_NANOS = Duration.ofMillis(10).toNanos();

    private final Scheduler scheduler;
    private final Consumer<List<T>> dispatcher;

    // Guarded by this.
    private List<T> items = new ArrayList<>();
    private int maxTargetCount;
    private long nextDispatchNanos;

    BatchWindow(Scheduler scheduler, Consumer<List<T>> dispatcher) {
        this.scheduler = scheduler;
        this.dispatcher = dispatcher;
        nextDispatchNanos = scheduler.readNanos();
    }

    void addItems(List<T> newItems, int targetCount) {
        long delayNanos;
        synchronized (this) {
            boolean isScheduled = !items.isEmpty();
            items.addAll(newItems);
            maxTargetCount = Math.max(maxTargetCount, targetCount);
            if (isScheduled || items.isEmpty()) {
                return;
            }
            delayNanos = nextDispatchNanos - scheduler.readNanos();
        }
        if (delayNanos > 0) {
            scheduler.scheduleTask(this::dispatchItems, delayNanos);
        } else {
            dispatchItems();
        }
    }

    private void dispatchItems() {
        List<T> due;
        synchronized (this) {
            long intervalNanos = Math.min(MAX_INTERVAL_NANOS, maxTargetCount * NANOS_PER_TARGET);
            // One unused interval is kept, so that the second lane of a lone hybrid query does not wait.
            long nowNanos = scheduler.readNanos();
            nextDispatchNanos = nowNanos + intervalNanos - Math.clamp(nowNanos - nextDispatchNanos, 0, intervalNanos);
            due = items;
            items = new ArrayList<>();
            maxTargetCount = 0;
        }
        dispatcher.accept(due);
    }
}
