package io.tidemark.query;

import java.util.concurrent.atomic.LongAdder;

/** The number of events and the sum of their durations, for a metric. Thread-safe. */
public final class DurationCounter {
    private final LongAdder eventCount = new LongAdder();
    private final LongAdder totalNanos = new LongAdder();

    public void recordDuration(long durationNanos) {
        eventCount.increment();
        totalNanos.add(durationNanos);
    }

    public long getEventCount() {
        return eventCount.sum();
    }

    public long getTotalNanos() {
        return totalNanos.sum();
    }
}
