package io.tidemark.controller.leader;

/**
 * A token bucket: occasional demand gets a cut at once, and sustained demand one cut for each interval. A cut that serves
 * few requests costs only part of a token, because waiting batches nothing for a sequential client.
 */
final class CutPacer {
    static final long SUSTAINED_INTERVAL_MICROS = 40_000;
    static final long MICROS_PER_REQUEST = 10_000;
    static final long IDLE_INTERVAL_MICROS = 400_000;
    static final int BURST_CUT_COUNT = 10;

    private long nextTokenMicros = Long.MIN_VALUE;
    private long nextIdleCutMicros = Long.MIN_VALUE;

    long getNextDemandCutMicros() {
        return nextTokenMicros;
    }

    long getNextIdleCutMicros() {
        return nextIdleCutMicros;
    }

    void recordCut(long nowMicros) {
        long fullBucketMicros = nowMicros - (BURST_CUT_COUNT - 1) * MICROS_PER_REQUEST;
        nextTokenMicros = Math.max(nextTokenMicros, fullBucketMicros) + SUSTAINED_INTERVAL_MICROS;
        nextIdleCutMicros = nowMicros + IDLE_INTERVAL_MICROS;
    }

    /** Called once the cut of {@link #recordCut} has committed. See journal/operation-latency.md. */
    void refundUnusedInterval(long requestCount) {
        nextTokenMicros -= Math.max(0, SUSTAINED_INTERVAL_MICROS - MICROS_PER_REQUEST * Math.max(1, requestCount));
    }
}
