package io.tidemark.broker.admission;

/**
 * A token bucket for the writes that a broker accepts while it sheds many reads. Writes use the same readers, so without
 * it they would take the capacity that the refused reads left. Not thread-safe.
 */
final class WriteBudget {
    /** A flood of reads alone refuses no write below this rate. */
    static final double MIN_WRITES_PER_SECOND = 500;

    static final double WRITES_PER_READ = 0.5;

    private static final double BURST_SECONDS = 0.02;

    private double tokenCount;
    private long refillNanos;

    WriteBudget(long nowNanos) {
        refillNanos = nowNanos;
    }

    boolean tryAcquireWrite(double readsPerSecond, long nowNanos) {
        double rate = Math.max(MIN_WRITES_PER_SECOND, WRITES_PER_READ * readsPerSecond);
        tokenCount = Math.min(rate * BURST_SECONDS, tokenCount + rate * (nowNanos - refillNanos) / 1e9);
        refillNanos = nowNanos;
        if (tokenCount < 1) {
            return false;
        }
        tokenCount--;
        return true;
    }
}
