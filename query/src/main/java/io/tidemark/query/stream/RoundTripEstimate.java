package io.tidemark.query.stream;

import com.google.common.primitives.Longs;

/**
 * The network's round trip on one stream: the least recent time from sending a batch to any message that reports its delivery.
 * That report does not wait for the batch's results, so a queue at the peer does not raise the estimate. Not thread-safe.
 */
final class RoundTripEstimate {
    private static final int SAMPLE_COUNT = 6;

    private final long[] samplesNanos = new long[SAMPLE_COUNT];
    private int nextIndex;

    /** The stream's batch count that ends the current sample, or 0. */
    private long awaitedBatchCount;

    private long sendNanos;

    void recordSend(long sentBatchCount, long nowNanos) {
        // A lower count belongs to a new stream.
        if (awaitedBatchCount == 0 || sentBatchCount <= awaitedBatchCount) {
            awaitedBatchCount = sentBatchCount;
            sendNanos = nowNanos;
        }
    }

    void recordDelivery(long deliveredBatchCount, long nowNanos) {
        if (awaitedBatchCount > 0 && deliveredBatchCount >= awaitedBatchCount) {
            awaitedBatchCount = 0;
            samplesNanos[nextIndex] = nowNanos - sendNanos;
            nextIndex = (nextIndex + 1) % SAMPLE_COUNT;
        }
    }

    long getNanos() {
        return Longs.min(samplesNanos);
    }
}
