package io.tidemark.benchmarks.replay;

/** The {@link System#nanoTime} at which a request was due, was sent and ended. */
public record Timing(long scheduledNanos, long sentNanos, long endNanos) {}
