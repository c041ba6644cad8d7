package io.tidemark.broker.admission;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.query.Deadline;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Admits reads up to an adaptive concurrency limit and queues the rest. A burst may wait for most of its timeout. Under
 * overload a read waits only briefly, the limit aims at a lower latency, and writes are shed too, so that admitted requests
 * stay fast. See {@code journal/admission.md}.
 */
public final class AdmissionController {
    /** From this age of the queue the newest read goes first, because it can still be on time. */
    private static final long NEWEST_FIRST_NANOS = Duration.ofMillis(100).toNanos();

    private static final int OVERLOAD_TIMEOUT_DIVISOR = 50;
    private static final int MAX_QUEUE_LENGTH = 4_096;

    private static final int MAX_RESUMED_READ_COUNT = 3;
    /** A resumed read stops waiting for its turn when this fraction of its timeout remains. */
    private static final int RESUMED_TIMEOUT_DIVISOR = 5;

    private static final long MAX_RESUMED_WAIT_NANOS = Duration.ofSeconds(1).toNanos();

    /** The permits above the limit for collections that run far fewer reads than the others. */
    private static final int RESERVED_READ_COUNT = 16;

    private final Semaphore resumedReads = new Semaphore(MAX_RESUMED_READ_COUNT);
    private final ReentrantLock lock = new ReentrantLock();
    // Guarded by lock.
    private final ConcurrencyLimit limit = new ConcurrencyLimit(System.nanoTime());
    private final SequencedSet<Permit> queue = new LinkedHashSet<>();
    private final OverloadDetector detector = new OverloadDetector(System.nanoTime());
    private final WriteBudget writeBudget = new WriteBudget(System.nanoTime());
    private final Multiset<Long> runningCollectionIds = HashMultiset.create();
    private int freeReservedCount = RESERVED_READ_COUNT;
    private int runningCount;
    /** Written under the lock. */
    private volatile boolean isOverloaded;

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
    public Permit acquirePermit(long collectionId, Deadline deadline) {
        Permit permit = new Permit(collectionId, deadline.getTimeoutNanos());
        long nowNanos = permit.requestNanos;
        long waitNanos = deadline.getRemainingNanos() / 4 * 3;
        lock.lock();
        try {
            detector.recordArrival();
            updateOverload(nowNanos);
            permit.isReserved = runningCount >= limit.getLimit() && hasReservedPermit(collectionId);
            if (runningCount < limit.getLimit() || permit.isReserved) {
                permit.markGranted(nowNanos);
                return permit;
            }
            long maxQueueLength = MAX_QUEUE_LENGTH;
            if (detector.isOverloaded()) {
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

    /**
     * As {@link #acquirePermit}, for a read that has waited for a replica. Those reads all resume at the same instant, so they
     * run a few at a time for as long as their timeouts allow.
     */
    public Permit acquirePermitAfterOutage(long collectionId, Deadline deadline) {
        long waitNanos = deadline.getRemainingNanos() - deadline.getTimeoutNanos() / RESUMED_TIMEOUT_DIVISOR;
        if (!Uninterruptibles.tryAcquireUninterruptibly(
                resumedReads, Duration.ofNanos(Math.min(waitNanos, MAX_RESUMED_WAIT_NANOS)))) {
            return acquirePermit(collectionId, deadline);
        }
        try {
            Permit permit = acquirePermit(collectionId, deadline);
            permit.isResumed = true;
            return permit;
        } catch (TidemarkException e) {
            resumedReads.release();
            throw e;
        }
    }

    /** Throws {@code overloaded} if this broker sheds many reads, and the writes exceed their share of the capacity. */
    public void admitWrite() {
        if (!isOverloaded) {
            return;
        }
        lock.lock();
        try {
            long nowNanos = System.nanoTime();
            updateOverload(nowNanos);
            if (detector.isSevere()
                    && !writeBudget.tryAcquireWrite(
                            detector.getCompletionRate(), detector.estimateExcessShare(), nowNanos)) {
                detector.recordWriteRefusal(nowNanos);
                throw new TidemarkException(
                        ErrorCode.OVERLOADED,
                        "The cluster is at capacity, so this broker limits reads and writes; retry after the"
                                + " Retry-After interval, or send more documents in each request");
            }
        } finally {
            lock.unlock();
        }
    }

    /** A collection may reach half of the others' mean, and leaves half of the free reserve for further collections. */
    private boolean hasReservedPermit(long collectionId) {
        int ownCount = runningCollectionIds.count(collectionId);
        int otherCollectionCount = runningCollectionIds.elementSet().size() - Integer.signum(ownCount);
        return otherCollectionCount > 0
                && ownCount < freeReservedCount
                && 2 * (ownCount + 1) * otherCollectionCount <= runningCount - ownCount;
    }

    private void updateOverload(long nowNanos) {
        detector.updateState(queue.isEmpty(), nowNanos);
        if (detector.isOverloaded() != isOverloaded) {
            isOverloaded = detector.isOverloaded();
            if (isOverloaded && detector.isSurge()) {
                limit.halveLimit();
            }
        }
        limit.setOverload(isOverloaded, detector.isSevere(), nowNanos);
    }

    /** Outside overload, a read that has used a third of its timeout goes first, so that none is starved into a refusal. */
    private Permit removeNextRead(long nowNanos) {
        Permit oldest = queue.getFirst();
        boolean isStarved = !isOverloaded && nowNanos - oldest.requestNanos > oldest.timeoutNanos / 3;
        return isStarved || (!isOverloaded && detector.getQueueAgeNanos(nowNanos) <= NEWEST_FIRST_NANOS)
                ? queue.removeFirst()
                : queue.removeLast();
    }

    /** Ends the long waits that began before the overload was recognized. */
    private void evictExpiredReads(long nowNanos) {
        while (!queue.isEmpty() && nowNanos - queue.getFirst().requestNanos > queue.getFirst().overloadWaitNanos) {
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
        detector.recordRefusal(nowNanos);
        return new TidemarkException(
                ErrorCode.OVERLOADED,
                "The cluster is at capacity: this broker already runs " + runningCount
                        + " reads; retry after the Retry-After interval, or add readers");
    }

    /** The right to run one read. */
    public final class Permit implements AutoCloseable {
        private final Thread owner = Thread.currentThread();
        private final long requestNanos = System.nanoTime();
        private final long collectionId;
        private final long timeoutNanos;
        private final long overloadWaitNanos;
        private boolean isResumed;
        private boolean isReserved;
        private int limitAtGrant;
        private long grantNanos;
        private volatile boolean isQueued;
        private volatile boolean isHeld;

        private Permit(long collectionId, long timeoutNanos) {
            this.collectionId = collectionId;
            this.timeoutNanos = timeoutNanos;
            this.overloadWaitNanos = timeoutNanos / OVERLOAD_TIMEOUT_DIVISOR;
        }

        /** Releases the permit of a read that waits for a failed partition, so that it cannot starve other reads. Any thread may call it. */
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
            runningCollectionIds.add(collectionId);
            freeReservedCount -= isReserved ? 1 : 0;
            grantNanos = nowNanos;
            limitAtGrant = limit.getLimit();
            isHeld = true;
        }

        private void releasePermit(boolean recordsLatency) {
            synchronized (this) {
                if (!isHeld) {
                    return;
                }
                isHeld = false;
            }
            if (isResumed) {
                resumedReads.release();
            }
            long nowNanos = System.nanoTime();
            lock.lock();
            try {
                if (recordsLatency) {
                    detector.recordCompletion();
                    limit.recordRead(grantNanos, nowNanos, timeoutNanos, limitAtGrant, runningCount);
                }
                runningCount--;
                runningCollectionIds.remove(collectionId);
                freeReservedCount += isReserved ? 1 : 0;
                updateOverload(nowNanos);
                while (runningCount < limit.getLimit() && !queue.isEmpty()) {
                    Permit next = removeNextRead(nowNanos);
                    next.markGranted(nowNanos);
                    next.wakeOwner();
                }
            } finally {
                lock.unlock();
            }
        }
    }
}
