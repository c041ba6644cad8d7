package io.tidemark.broker.admission;

/**
 * A token bucket for the writes that a broker accepts while it sheds many reads. Writes use the same readers, so without
 * it they would take the capacity that the refused reads left. Not thread-safe.
 */
final class WriteBudget {
    /** A flood of reads alone refuses no write below this rate. */
    static final double MIN_WRITES_PER_SECOND = 500;

    static final double WRITES_PER_READ = 1;

    static final long DOUBLING_NANOS = 1_000_000_000;

    private static final int MAX_DOUBLING_COUNT = 20;
    private static final double BURST_SECONDS = 0.02;

    private double tokenCount;
    private long refillNanos;

    WriteBudget(long nowNanos) {
        refillNanos = nowNanos;
    }

    /** @param refusalAgeNanos the time since a read was refused, over which the rate grows until all writes fit */
    boolean tryAcquireWrite(double readsPerSecond, long refusalAgeNanos, long nowNanos) {
        double rate = Math.max(MIN_WRITES_PER_SECOND, WRITES_PER_READ * readsPerSecond)
                * Math.pow(2, Math.min(MAX_DOUBLING_COUNT, (double) refusalAgeNanos / DOUBLING_NANOS));
        tokenCount = Math.min(rate * BURST_SECONDS, tokenCount + rate * (nowNanos - refillNanos) / 1e9);
        refillNanos = nowNanos;
        if (tokenCount < 1) {
            return false;
        }
        tokenCount--;
        return true;
    }
}
