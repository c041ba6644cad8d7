package io.tidemark.broker.admission;

import java.time.Duration;

/**
 * The load of one {@link ReadClass}, or of all classes together. {@link ReadQueue} changes its fields. Not thread-safe.
 *
 * <ul>
 *   <li>Queueing to shedding: more reads wait than can start in time, or one has waited in vain.
 *   <li>Shedding to queueing: {@link #SHEDDING_NANOS} pass without a refusal.
 * </ul>
 *
 * <p>Shedding shortens the wait for the {@link ReadLimit}, and never changes that limit.
 */
class ReadGroup {
    private static final long SHEDDING_NANOS = Duration.ofSeconds(1).toNanos();

    /** A backlog must keep the cluster busy for this long before the completion rate shows its capacity. */
    private static final long MIN_BACKLOG_NANOS = Duration.ofMillis(200).toNanos();

    /** A refused write costs its client more than a refused read, so a mild overload sheds mostly reads. */
    private static final int WRITES_PER_READ = 4;

    private static final int MIN_WRITE_LIMIT = 32;

    final ReadLimit limit;
    int runningCount;
    int waitingCount;

    /** Counts only the writes that were admitted while reads were refused. */
    int writeCount;

    long lastRefusalNanos;

    /** The waiting reads without {@link ReadTicket#hasWaitedForOutage}. */
    private int backlogCount;

    private long backlogStartNanos;

    ReadGroup(ReadLimit limit, long nowNanos) {
        this.limit = limit;
        lastRefusalNanos = nowNanos - Long.MAX_VALUE / 2;
    }

    boolean isFull() {
        return runningCount >= limit.getSize();
    }

    boolean isShedding(long nowNanos) {
        return nowNanos - lastRefusalNanos < SHEDDING_NANOS;
    }

    void addWaitingRead(ReadTicket ticket, long nowNanos) {
        waitingCount++;
        if (!ticket.hasWaitedForOutage && backlogCount++ == 0) {
            backlogStartNanos = nowNanos;
        }
    }

    void removeWaitingRead(ReadTicket ticket) {
        waitingCount--;
        backlogCount -= ticket.hasWaitedForOutage ? 0 : 1;
    }

    /** Returns true if the waiting reads need over {@code maxWaitNanos} to start, or if the overload is no longer a burst. */
    boolean hasExcessBacklog(long maxWaitNanos, long nowNanos) {
        return backlogCount > 0
                && (backlogCount > countStartableReads(maxWaitNanos)
                        || limit.getOverloadSeconds() > 2 * maxWaitNanos / 1e9)
                && nowNanos - backlogStartNanos >= Math.max(MIN_BACKLOG_NANOS, maxWaitNanos / 3);
    }

    boolean isBacklogLongerThan(long durationNanos) {
        return waitingCount > countStartableReads(durationNanos);
    }

    private double countStartableReads(long durationNanos) {
        return Math.max(limit.getSize(), limit.estimateCompletionCount(durationNanos));
    }

    boolean hasRoomForWrite() {
        double share = limit.getCompletedShare();
        return writeCount < Math.max(MIN_WRITE_LIMIT, WRITES_PER_READ * share * share * limit.getSize());
    }
}
