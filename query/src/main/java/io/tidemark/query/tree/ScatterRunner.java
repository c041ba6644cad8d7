package io.tidemark.query.tree;

import io.tidemark.query.Scheduler;
import io.tidemark.query.batch.QueryBatch;
import io.tidemark.query.route.OutageDiagnosis;
import io.tidemark.query.route.Router;
import io.tidemark.query.stream.BatchTarget;
import java.time.Duration;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/** Starts scatters, and reviews the running ones with one timer, which stops while there are none. Thread-safe. */
final class ScatterRunner {
    private static final long TICK_NANOS = Duration.ofMillis(10).toNanos();

    private final OutageDiagnosis diagnosis;
    private final Scheduler scheduler;
    private final Queue<Scatter> scatters = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isTickScheduled = new AtomicBoolean();

    ScatterRunner(OutageDiagnosis diagnosis, Scheduler scheduler) {
        this.diagnosis = diagnosis;
        this.scheduler = scheduler;
    }

    /** The caller flushes {@code unflushedTargets} once it has started all the batches that it has. */
    Scatter startScatter(
            QueryBatch batch, Scatter.Listener listener, Router router, Set<BatchTarget> unflushedTargets) {
        Scatter scatter = new Scatter(batch, listener, router, diagnosis, scheduler);
        scatter.dispatchBatch(unflushedTargets);
        scatters.add(scatter);
        scheduleTick();
        return scatter;
    }

    private void scheduleTick() {
        if (!isTickScheduled.get() && isTickScheduled.compareAndSet(false, true)) {
            scheduler.scheduleTask(this::reviewScatters, TICK_NANOS);
        }
    }

    private void reviewScatters() {
        isTickScheduled.set(false);
        scatters.removeIf(Scatter::isFinished);
        if (!scatters.isEmpty()) {
            scheduleTick();
        }
        long nowNanos = scheduler.readNanos();
        scatters.forEach(scatter -> scatter.checkTimeouts(nowNanos));
    }
}
