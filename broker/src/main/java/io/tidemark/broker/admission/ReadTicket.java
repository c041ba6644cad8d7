package io.tidemark.broker.admission;

import io.tidemark.query.Deadline;

/** One read's entry in a {@link ReadQueue}, which alone changes its state. */
final class ReadTicket {
    /** The wait under overload is 20 ms with the default timeout. */
    private static final int OVERLOAD_TIMEOUT_DIVISOR = 50;

    enum State {
        RECENT,
        /** Has waited longer than it would under overload. Recent reads go first unless the backlog is transient. */
        DEFERRED,
        RUNNING,
        REFUSED,
        FINISHED
    }

    final long collectionId;
    final long deferralNanos;

    /** Leaves the read half of its remaining time to run. */
    final long expiryNanos;

    /** Called under the queue's lock when another request starts or refuses this waiting read. */
    final Runnable stateListener;

    volatile State state = State.RECENT;

    /** The order of arrival among the reads that had to wait. */
    long sequenceNumber;

    ReadTicket(long collectionId, Deadline deadline, long nowNanos, Runnable stateListener) {
        this.collectionId = collectionId;
        this.stateListener = stateListener;
        long maxWaitNanos = (deadline.getExpiryNanos() - nowNanos) / 2;
        deferralNanos = nowNanos + Math.min(maxWaitNanos, deadline.getTimeoutNanos() / OVERLOAD_TIMEOUT_DIVISOR);
        expiryNanos = nowNanos + maxWaitNanos;
    }

    boolean isWaiting() {
        State current = state;
        return current == State.RECENT || current == State.DEFERRED;
    }

    /** Returns when a waiting read must be passed to {@link ReadQueue#reviewRead}. */
    long getReviewNanos() {
        return state == State.RECENT ? deferralNanos : expiryNanos;
    }
}
