package io.tidemark.client;

import java.util.concurrent.TimeUnit;

/** Estimates the cluster's timestamp from the last one received and the monotonic time since. Thread-safe. */
final class ClusterClock {
    /** Timestamps stop while the controllers have no leader, so an estimate can be ahead by its sample's age. */
    private static final long MAX_SAMPLE_AGE_NANOS = TimeUnit.SECONDS.toNanos(10);

    private record Sample(long ts, long receivedNanos) {}

    private volatile Sample sample = new Sample(0, System.nanoTime() - MAX_SAMPLE_AGE_NANOS);

    /** Replaces the sample even if {@code ts} is below the estimate, which corrects an estimate that is ahead. */
    void recordTimestamp(long ts) {
        sample = new Sample(ts, System.nanoTime());
    }

    boolean needsSample() {
        return System.nanoTime() - sample.receivedNanos() >= MAX_SAMPLE_AGE_NANOS;
    }

    long estimateTimestamp() {
        Sample last = sample;
        return last.ts() + TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - last.receivedNanos());
    }
}
