package io.tidemark.broker.admission;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.broker.fanout.Deadline;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Admits reads up to an adaptive concurrency limit and queues the rest. A burst may wait for most of its timeout. A
 * queue that does not drain means overload: then a read waits only briefly, and the newest goes first, so that admitted
 * reads stay fast. See {@code journal/admission.md}.
 */
public final class AdmissionController {
    private static final long STANDING_QUEUE_NANOS = Duration.ofMillis(700).toNanos();
    /** A queue that empties only because its reads were refused has not drained. */
    private static final long REFUSAL_MEMORY_NANOS = Duration.ofMillis(100).toNanos();

    private static final long NEWEST_FIRST_NANOS = Duration.ofMillis(100).toNanos();
    private static final int OVERLOAD_TIMEOUT_DIVISOR = 50;
    private static final int MAX_QUEUE_LENGTH = 4_096;

    private final ReentrantLock lock = new ReentrantLock();
    // Guarded by lock.
    private final ConcurrencyLimit limit = new ConcurrencyLimit();
    private final SequencedSet<Permit> queue = new LinkedHashSet<>();
    private long queueStartNanos;
    private long lastRefusalNanos = System.nanoTime() - REFUSAL_MEMORY_NANOS;
    private int runningCount;

    public int getRunningCount() {
        lock.lock();
        try {
            return runningCount;
        } finally {
            lock.unlock();
        }
    }

    public int getLimit() {
        lock.lock();
        try {
            return limit.getLimit();
        } finally {
            lock.unlock();
        }
    }

    /** Blocks until the read may run, or throws {@code overloaded}. The caller closes the permit. */
    public Permit acquirePermit(Deadline deadline) {
        Permit permit = new Permit(deadline.getTimeoutNanos());
        long nowNanos = permit.requestNanos;
        long waitNanos = deadline.getRemainingNanos() / 4 * 3;
        lock.lock();
        try {
            if (runningCount < limit.getLimit()) {
                permit.markGranted(nowNanos);
                return permit;
            }
            if (queue.isEmpty() && nowNanos - lastRefusalNanos >= REFUSAL_MEMORY_NANOS) {
                queueStartNanos = nowNanos;
            }
            long maxQueueLength = MAX_QUEUE_LENGTH;
            if (nowNanos - queueStartNanos > STANDING_QUEUE_NANOS) {
                evictExpiredReads(nowNanos);
                waitNanos = Math.min(waitNanos, permit.overloadWaitNanos);
                // Half of the reads that can start within the wait. The rest are refused without the cost of parking.
                long drainedCount = limit.getLimit() * waitNanos / ConcurrencyLimit.TARGET_LATENCY_NANOS;
                maxQueueLength = Math.min(maxQueueLength, drainedCount / 2);
            }
            if (queue.size() >= maxQueueLength) {
                throw refuseRead(nowNanos);
            }
            permit.isQueued = true;
            queue.add(permit);
        } finally {
            lock.unlock();
        }
        awaitGrant(permit, nowNanos + waitNanos);
        return permit;
    }

    /** Ends the long waits that began before the overload was recognized. */
    private void evictExpiredReads(long nowNanos) {
        while (!queue.isEmpty() && nowNanos - queue.getFirst().requestNanos > queue.getFirst().overloadWaitNanos) {
            lastRefusalNanos = nowNanos;
            queue.removeFirst().wakeOwner();
        }
    }

    private void awaitGrant(Permit permit, long expiryNanos) {
        while (permit.isQueued && expiryNanos - System.nanoTime() > 0 && !permit.owner.isInterrupted()) {
            LockSupport.parkNanos(expiryNanos - System.nanoTime());
        }
        lock.lock();
        try {
            queue.remove(permit);
            if (!permit.isHeld) {
                throw refuseRead(System.nanoTime());
            }
        } finally {
            lock.unlock();
        }
    }

    private TidemarkException refuseRead(long nowNanos) {
        lastRefusalNanos = nowNanos;
        return new TidemarkException(
                ErrorCode.OVERLOADED,
                "The cluster is at capacity: this broker already runs " + runningCount
                        + " reads; retry after the Retry-After interval, or add readers");
    }

    /** The right to run one read. */
    public final class Permit implements AutoCloseable {
        private final Thread owner = Thread.currentThread();
        private final long requestNanos = System.nanoTime();
        private final long timeoutNanos;
        private final long overloadWaitNanos;
        private int limitAtGrant;
        private long grantNanos;
        private volatile boolean isQueued;
        private volatile boolean isHeld;

        private Permit(long timeoutNanos) {
            this.timeoutNanos = timeoutNanos;
            this.overloadWaitNanos = timeoutNanos / OVERLOAD_TIMEOUT_DIVISOR;
        }

        /** Releases the permit of a read that waits for a failed partition, so that it cannot starve other reads. */
        public void releaseEarly() {
            releasePermit(false);
        }

        @Override
        public void close() {
            releasePermit(true);
        }

        private void wakeOwner() {
            isQueued = false;
            LockSupport.unpark(owner);
        }

        private void markGranted(long nowNanos) {
            runningCount++;
            grantNanos = nowNanos;
            limitAtGrant = limit.getLimit();
            isHeld = true;
        }

        private void releasePermit(boolean recordsLatency) {
            if (!isHeld) {
                return;
            }
            isHeld = false;
            long nowNanos = System.nanoTime();
            lock.lock();
            try {
                if (recordsLatency) {
                    limit.recordRead(grantNanos, nowNanos, timeoutNanos, limitAtGrant, runningCount);
                }
                runningCount--;
                while (runningCount < limit.getLimit() && !queue.isEmpty()) {
                    Permit next =
                            nowNanos - queueStartNanos > NEWEST_FIRST_NANOS ? queue.removeLast() : queue.removeFirst();
                    next.markGranted(nowNanos);
                    next.wakeOwner();
                }
            } finally {
                lock.unlock();
            }
        }
    }
}
