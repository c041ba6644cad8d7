package io.tidemark.broker.admission;

import io.tidemark.query.QueueDelay;
import java.time.Duration;

/**
 * The number of reads that may run at once. As in delay-based congestion control, it falls while they report more queueing delay
 * than the target, and rises while they report less. Network and service times are no part of that delay. Not thread-safe.
 */
final class CongestionWindow {
    static final int MAX_SIZE = 4_096;

    /** A burst drains faster from the readers' queues, where it makes larger batches, than from the broker's. */
    private static final long BURST_TARGET_NANOS = 2 * QueueDelay.TARGET_NANOS;

    /** A refused write costs its client more than a refused read, so a mild overload sheds mostly reads. */
    private static final int WRITES_PER_READ = 4;

    private static final int MIN_WRITE_LIMIT = 32;
    private static final int PROMPT_SHARE_SAMPLE_COUNT = 512;

    /** Reads without delay raise the size by this share in each round trip. */
    private static final double GAIN = 0.125;

    /** Lowers the size by at most three quarters in each round trip, so that reads keep starting. */
    private static final double MIN_ERROR = -6;

    /** Shedding ends after one {@code Retry-After} interval without a refusal, and a limit after one without congestion. */
    private static final long EXPIRY_NANOS = Duration.ofSeconds(1).toNanos();

    /** A backlog may grow for this long before it counts as an overload. Covers a loss of capacity for one second. */
    private static final long MAX_BACKLOG_GROWTH_NANOS =
            Duration.ofMillis(1_200).toNanos();

    int readCount;

    /** Counts only the writes that were admitted during a backlog or shedding. */
    int writeCount;

    private final int minSize;
    private final int burstSize;

    /** Under overload the queues never drain, so they need only be long enough to keep the threads busy. */
    private final long sheddingTargetNanos;

    private double size = MAX_SIZE;
    private double promptShare = 1;
    private long sheddingEndNanos;
    private long lastCongestionNanos;

    /** The reads that ended in about the last second. So many may run beyond a burst, which covers any longer round trip. */
    private double recentReadCount;

    /** The time of the latest arrival. */
    private long decayNanos;

    private int deferredCount;

    /** The highest {@link #deferredCount} since {@link #backlogStartNanos}, when it was last zero. */
    private int peakDeferredCount;

    private long backlogStartNanos;

    /** @param burstSize bounds the reads that a surge starts before the first of them reports a delay */
    CongestionWindow(int minSize, int burstSize, long sheddingTargetNanos, long nowNanos) {
        this.sheddingTargetNanos = sheddingTargetNanos;
        this.burstSize = burstSize;
        decayNanos = nowNanos;
        this.minSize = minSize;
        sheddingEndNanos = nowNanos;
        lastCongestionNanos = nowNanos;
    }

    int getSize() {
        return (int) (hasRecentReads() ? Math.min(size, burstSize + recentReadCount) : size);
    }

    private boolean hasRecentReads() {
        return recentReadCount >= 1;
    }

    /** Removes a limit that no read has confirmed lately, so that reads that wait for a failed partition cannot fill it. */
    void expireLimit(long nowNanos) {
        recentReadCount *= Math.exp((double) Math.min(0, decayNanos - nowNanos) / EXPIRY_NANOS);
        decayNanos += Math.max(0, nowNanos - decayNanos);
        if (isLimitExpired(nowNanos)) {
            size = MAX_SIZE;
        }
    }

    private boolean isLimitExpired(long nowNanos) {
        return nowNanos - lastCongestionNanos >= EXPIRY_NANOS;
    }

    /** Returns true if the deferred reads would fill the window again, as they soon do in an overload. */
    boolean hasBacklog() {
        return deferredCount > getSize();
    }

    void addDeferredCount(int change) {
        if (deferredCount == 0) {
            backlogStartNanos = decayNanos;
            peakDeferredCount = 0;
        }
        deferredCount += change;
        peakDeferredCount = Math.max(peakDeferredCount, deferredCount);
    }

    /**
     * Returns true if the deferred reads show no overload: their count falls, or it began to rise lately and is less than one
     * second of reads. They then keep their turn, because behind newer reads they would expire and begin the shedding.
     */
    boolean isBacklogTransient() {
        if (isShedding(decayNanos)) {
            // The count falls because reads expire.
            return false;
        }
        return deferredCount < peakDeferredCount * 15 / 16
                || (deferredCount <= recentReadCount && decayNanos - backlogStartNanos < MAX_BACKLOG_GROWTH_NANOS);
    }

    /** Records whether a read started without being deferred or refused. */
    void recordAdmission(boolean isPrompt) {
        promptShare += ((isPrompt ? 1 : 0) - promptShare) / PROMPT_SHARE_SAMPLE_COUNT;
    }

    boolean isFull() {
        return readCount >= getSize();
    }

    boolean hasRoomForWrite(long nowNanos) {
        return isLimitExpired(nowNanos)
                || writeCount < Math.max(MIN_WRITE_LIMIT, WRITES_PER_READ * promptShare * promptShare * getSize());
    }

    /** Returns true if a read has waited in vain, and requests have been refused ever since. */
    boolean isShedding(long nowNanos) {
        return nowNanos - sheddingEndNanos < 0;
    }

    long getSheddingEndNanos() {
        return sheddingEndNanos;
    }

    void recordRefusal(long nowNanos) {
        sheddingEndNanos = nowNanos + EXPIRY_NANOS;
    }

    /** Call it while the read still counts in {@link #readCount}. */
    void recordDelay(long delayNanos, long nowNanos) {
        // The reads in flight at the first result are those that one round trip needs.
        recentReadCount += hasRecentReads() ? 1 : readCount;
        long targetNanos = isShedding(nowNanos) || hasBacklog() ? sheddingTargetNanos : BURST_TARGET_NANOS;
        double error = Math.max(MIN_ERROR, 1 - (double) delayNanos / targetNanos);
        if (error < 0) {
            lastCongestionNanos = nowNanos;
            size = Math.min(size, Math.max(readCount, writeCount / WRITES_PER_READ) + 1);
        }
        // The additive term makes the windows of several brokers converge.
        size = Math.clamp(size + GAIN * error + 1 / size, minSize, MAX_SIZE);
    }
}
