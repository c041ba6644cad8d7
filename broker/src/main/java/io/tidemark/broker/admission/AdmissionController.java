package io.tidemark.broker.admission;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.broker.admission.ReadQueue.WriteDecision;
import io.tidemark.query.Deadline;
import io.tidemark.query.QueueDelay;
import java.util.concurrent.locks.LockSupport;

/**
 * Blocks requests on the {@link ReadQueue}. Only a read's root refuses it for load, before any reader has worked on it. See
 * {@code journal/read-queue.md}.
 */
public final class AdmissionController {
    // Guarded by this.
    private final ReadQueue queue = new ReadQueue(System.nanoTime());

    /** The right to run one write. */
    public interface WritePermit extends AutoCloseable {
        @Override
        void close();
    }

    public synchronized int getRunningCount() {
        return queue.getRunningCount();
    }

    public synchronized int getWaitingCount() {
        return queue.getWaitingCount();
    }

    /** Returns the lowest limit on the running reads of any collection. */
    public synchronized int getLimit() {
        return queue.findLowestLimit();
    }

    /** Blocks until the read may run, or throws {@code overloaded}. The caller closes the permit. */
    public Permit acquirePermit(long collectionId, Deadline deadline) {
        Thread owner = Thread.currentThread();
        long nowNanos = System.nanoTime();
        ReadTicket ticket = new ReadTicket(collectionId, deadline, nowNanos, () -> LockSupport.unpark(owner));
        synchronized (this) {
            queue.offerRead(ticket, nowNanos);
        }
        while (ticket.isWaiting()) {
            long waitNanos = ticket.getReviewNanos() - System.nanoTime();
            if (waitNanos > 0 && !owner.isInterrupted()) {
                LockSupport.parkNanos(waitNanos);
            } else {
                synchronized (this) {
                    queue.reviewRead(ticket, System.nanoTime());
                }
            }
        }
        if (ticket.state != ReadTicket.State.RUNNING) {
            throw new TidemarkException(
                    ErrorCode.OVERLOADED,
                    "The cluster is at capacity, and this collection has its share of it; retry after the Retry-After"
                            + " interval, or add readers or brokers");
        }
        return new Permit(ticket);
    }

    /** Blocks, or throws {@code overloaded}, only while the collection's own reads wait or are refused. */
    public WritePermit admitWrite(long collectionId, Deadline deadline) {
        for (boolean wasDeferred = false; queue.isCongested(System.nanoTime()); wasDeferred = true) {
            WriteDecision decision = offerWrite(collectionId, wasDeferred);
            if (decision == WriteDecision.UNLIMITED) {
                break;
            }
            if (decision == WriteDecision.STARTED) {
                return () -> finishWrite(collectionId);
            }
            if (decision == WriteDecision.REFUSED || deadline.getRemainingNanos() < deadline.getTimeoutNanos() / 2) {
                throw new TidemarkException(
                        ErrorCode.OVERLOADED,
                        "The cluster is at capacity, so this broker limits the collection's reads and writes; retry"
                                + " after the Retry-After interval, or send more documents in each request");
            }
            LockSupport.parkNanos(Math.min(2 * QueueDelay.TARGET_NANOS, deadline.getRemainingNanos() / 2));
        }
        return () -> {};
    }

    private synchronized WriteDecision offerWrite(long collectionId, boolean wasDeferred) {
        return queue.offerWrite(collectionId, wasDeferred, System.nanoTime());
    }

    private synchronized void finishWrite(long collectionId) {
        queue.finishWrite(collectionId);
    }

    private synchronized void finishRead(ReadTicket ticket, ReadDelays delays) {
        queue.finishRead(ticket, delays, System.nanoTime());
    }

    /** The right to run one read. */
    public final class Permit implements AutoCloseable {
        private final ReadTicket ticket;
        private final ReadDelays delays = new ReadDelays();

        private Permit(ReadTicket ticket) {
            this.ticket = ticket;
        }

        /** The read records its waits here, and they adjust the limits when it ends. */
        public ReadDelays getDelays() {
            return delays;
        }

        @Override
        public void close() {
            finishRead(ticket, delays);
        }
    }
}
