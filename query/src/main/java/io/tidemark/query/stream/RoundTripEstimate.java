package io.tidemark.query.stream;

import com.google.common.primitives.Longs;
import java.time.Duration;

/**
 * The network's round trip on one stream: the least recent time from a ping to the report of its delivery. The peer's network
 * thread sends that report, so a queue of queries does not raise the estimate. Not thread-safe.
 */
final class RoundTripEstimate {
    private static final int SAMPLE_COUNT = 3;
    private static final long PING_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();

    private final long[] samplesNanos = new long[SAMPLE_COUNT];
    private int nextIndex;

    /** The stream's batch count that ends the current sample, or 0. */
    private long awaitedBatchCount;

    private long pingNanos;

    RoundTripEstimate(long nowNanos) {
        pingNanos = nowNanos - PING_INTERVAL_NANOS;
    }

    /** Returns true if the message that ends with batch number {@code sentBatchCount} must be a ping. */
    boolean tryStartPing(long sentBatchCount, long nowNanos) {
        // A count that has not grown belongs to a new stream.
        if ((awaitedBatchCount > 0 && sentBatchCount > awaitedBatchCount)
                || nowNanos - pingNanos < PING_INTERVAL_NANOS) {
            return false;
        }
        awaitedBatchCount = sentBatchCount;
        pingNanos = nowNanos;
        return true;
    }

    void recordDelivery(long deliveredBatchCount, long nowNanos) {
        if (awaitedBatchCount > 0 && deliveredBatchCount >= awaitedBatchCount) {
            awaitedBatchCount = 0;
            samplesNanos[nextIndex] = nowNanos - pingNanos;
            nextIndex = (nextIndex + 1) % SAMPLE_COUNT;
        }
    }

    long getNanos() {
        return Longs.min(samplesNanos);
    }
}
