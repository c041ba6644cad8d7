package io.tidemark.exchange;

import io.tidemark.query.QueueDelay;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/** Measures how long an executor's tasks wait, with an empty task now and then while it is asked. Thread-safe. */
final class ExecutorDelay {
    static final long PROBE_INTERVAL_NANOS = QueueDelay.TARGET_NANOS / 4;

    private final Executor executor;
    private final LongSupplier clock;

    // Guarded by this.
    private final QueueDelay delay;
    private boolean isProbePending;
    private long lastWaitNanos;

    /** The start of the pending probe, or else the end of the last one. */
    private long probeNanos;

    ExecutorDelay(Executor executor, LongSupplier clock) {
        this.executor = executor;
        this.clock = clock;
        probeNanos = clock.getAsLong();
        delay = new QueueDelay(probeNanos);
    }

    long measureDelayNanos() {
        long nowNanos = clock.getAsLong();
        boolean startsProbe;
        long delayNanos;
        synchronized (this) {
            startsProbe = !isProbePending && nowNanos - probeNanos >= PROBE_INTERVAL_NANOS;
            if (startsProbe) {
                delay.recordWait(0, nowNanos - PROBE_INTERVAL_NANOS);
                isProbePending = true;
                probeNanos = nowNanos;
            }
            delayNanos = delay.computeSustainedNanos(lastWaitNanos);
        }
        if (startsProbe) {
            executor.execute(this::finishProbe);
        }
        return delayNanos;
    }

    private synchronized void finishProbe() {
        long nowNanos = clock.getAsLong();
        lastWaitNanos = nowNanos - probeNanos;
        delay.recordWait(lastWaitNanos, nowNanos);
        probeNanos = nowNanos;
        isProbePending = false;
    }
}
