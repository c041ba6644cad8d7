package io.tidemark.controller.sequencer;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * A token bucket: occasional demand gets a cut at once, and sustained demand one cut for each interval. A cut that serves
 * few requests costs only part of a token, because waiting batches nothing for a sequential client.
 */
public final class CutPacer {
    static final long SUSTAINED_INTERVAL_MICROS = 40_000;
    static final long MICROS_PER_REQUEST = 10_000;
    public static final long IDLE_INTERVAL_MICROS = 400_000;
    public static final int BURST_CUT_COUNT = 10;
    /**
     * Under load all brokers send their batches together. A cut waits for as many log entries as their previous round
     * had, but at most this long.
     */
    static final long MAX_GATHER_MICROS = 10_000;

    /** Longer than one interval between the brokers' rounds, and shorter than two. */
    private static final long ROUND_WINDOW_MICROS = 80_000;

    private static final long NO_DEMAND = Long.MIN_VALUE;

    private record RecentCut(long proposedMicros, long entryCount) {}

    private final Deque<RecentCut> recentCuts = new ArrayDeque<>();
    private long recentEntryCount;
    private long nextTokenMicros = Long.MIN_VALUE;
    private long nextIdleCutMicros = Long.MIN_VALUE;
    private long firstDemandMicros = NO_DEMAND;
    private long loadEndMicros = Long.MIN_VALUE;
    private long lastCutMicros;

    /**
     * Called while there is demand. Returns the time at which to propose its cut.
     *
     * @param pendingEntryCount the log entries that the cut would sequence now
     */
    public long scheduleDemandCut(long nowMicros, long pendingEntryCount) {
        if (firstDemandMicros == NO_DEMAND) {
            firstDemandMicros = nowMicros;
            expireRecentCuts(nowMicros);
        }
        return firstDemandMicros < loadEndMicros && pendingEntryCount < Math.max(1, recentEntryCount)
                ? Math.max(nextTokenMicros, firstDemandMicros + MAX_GATHER_MICROS)
                : nextTokenMicros;
    }

    /** Called once the cut of {@link #recordCut} has committed. */
    public void recordSequencedEntries(long entryCount) {
        expireRecentCuts(lastCutMicros);
        recentCuts.add(new RecentCut(lastCutMicros, entryCount));
        recentEntryCount += entryCount;
    }

    private void expireRecentCuts(long nowMicros) {
        while (!recentCuts.isEmpty() && recentCuts.element().proposedMicros() < nowMicros - ROUND_WINDOW_MICROS) {
            recentEntryCount -= recentCuts.remove().entryCount();
        }
    }

    public long getNextIdleCutMicros() {
        return nextIdleCutMicros;
    }

    public void recordCut(long nowMicros) {
        long fullBucketMicros = nowMicros - (BURST_CUT_COUNT - 1) * MICROS_PER_REQUEST;
        nextTokenMicros = Math.max(nextTokenMicros, fullBucketMicros) + SUSTAINED_INTERVAL_MICROS;
        nextIdleCutMicros = nowMicros + IDLE_INTERVAL_MICROS;
        firstDemandMicros = NO_DEMAND;
        lastCutMicros = nowMicros;
    }

    /** Called once the cut of {@link #recordCut} has committed. See journal/operation-latency.md. */
    public void refundUnusedInterval(long requestCount) {
        nextTokenMicros -= Math.max(0, SUSTAINED_INTERVAL_MICROS - MICROS_PER_REQUEST * Math.max(1, requestCount));
        if (MICROS_PER_REQUEST * requestCount >= SUSTAINED_INTERVAL_MICROS) {
            loadEndMicros = lastCutMicros + 2 * SUSTAINED_INTERVAL_MICROS;
        }
    }
}
