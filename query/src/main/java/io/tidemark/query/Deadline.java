package io.tidemark.query;

import java.util.concurrent.TimeUnit;

/** A request's arrival, by {@link System#nanoTime()}, and its {@code timeout_ms}. */
public record Deadline(long arrivalNanos, int timeoutMs) {
    public static Deadline startNow(int timeoutMs) {
        return new Deadline(System.nanoTime(), timeoutMs);
    }

    public long getTimeoutNanos() {
        return TimeUnit.MILLISECONDS.toNanos(timeoutMs);
    }

    public long getExpiryNanos() {
        return arrivalNanos + getTimeoutNanos();
    }

    /** Returns zero or less once the deadline has passed. */
    public long getRemainingNanos() {
        return getExpiryNanos() - System.nanoTime();
    }
}
