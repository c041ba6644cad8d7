package io.tidemark.controller.leader;

/** A token bucket: occasional demand gets a cut at once, and sustained demand one cut for each interval. */
final class CutPacer {
    static final long SUSTAINED_INTERVAL_MICROS = 40_000;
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
        long fullBucketMicros = nowMicros - (BURST_CUT_COUNT - 1) * SUSTAINED_INTERVAL_MICROS;
        nextTokenMicros = Math.max(nextTokenMicros, fullBucketMicros) + SUSTAINED_INTERVAL_MICROS;
        nextIdleCutMicros = nowMicros + IDLE_INTERVAL_MICROS;
    }
}
