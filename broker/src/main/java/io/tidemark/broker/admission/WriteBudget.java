package io.tidemark.broker.admission;

/**
 * A token bucket for the writes that a broker accepts while it sheds many reads. Writes use the same readers, so without
 * it they would take the capacity that the refused reads left. Not thread-safe.
 */
final class WriteBudget {
    /** A flood of reads alone refuses no write below this rate. */
    static final double MIN_WRITES_PER_SECOND = 500;

    /** At this share of refused reads, one write is accepted for each answered read; at half the share, two. */
    private static final double REFERENCE_REFUSAL_SHARE = 0.5;

    /** The rate grows no faster, or the returning writes would saturate the cluster again. */
    private static final long DOUBLING_NANOS = 1_000_000_000;

    private static final double MIN_REFUSAL_SHARE = 1e-6;
    private static final double BURST_SECONDS = 0.02;

    private double peakRefusalShare;
    private double tokenCount;
    private long refillNanos;

    WriteBudget(long nowNanos) {
        refillNanos = nowNanos;
    }

    /** @param refusalShare the recent share of refused reads */
    boolean tryAcquireWrite(double readsPerSecond, double refusalShare, long nowNanos) {
        double decayedShare = peakRefusalShare * Math.pow(0.5, (double) (nowNanos - refillNanos) / DOUBLING_NANOS);
        peakRefusalShare = Math.max(MIN_REFUSAL_SHARE, Math.max(refusalShare, decayedShare));
        double referenceRate = Math.max(MIN_WRITES_PER_SECOND, readsPerSecond);
        double rate = Math.max(MIN_WRITES_PER_SECOND, referenceRate * REFERENCE_REFUSAL_SHARE / peakRefusalShare);
        tokenCount = Math.min(rate * BURST_SECONDS, tokenCount + rate * (nowNanos - refillNanos) / 1e9);
        refillNanos = nowNanos;
        if (tokenCount < 1) {
            return false;
        }
        tokenCount--;
        return true;
    }
}
