package io.tidemark.broker.admission;

import com.google.common.primitives.Ints;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.query.Deadline;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the heap that large requests and responses hold together. A reservation leaves its own size free, up to a
 * quarter of the capacity, so a smaller request never waits behind larger ones. It also leaves free what its collection's other
 * requests hold, up to another quarter, so no number of requests of one collection takes all memory from the others.
 *
 * <p>A response grows while it holds memory, so several would deadlock once they have filled the capacity. One request at a
 * time therefore gets the <i>overflow</i>, which is a second capacity. So does a collection's only request that others keep
 * from growing. See journal/stalled-clients.md and journal/k50-shared-response-memory.md.
 */
public final class MemoryBudget {
    /** The bytes that a request may hold without a reservation; the connection limit bounds their sum. */
    private static final long UNCOUNTED_BYTES = 128 << 10;

    /** A request whose parsed objects exceed this needs a share of {@link #smallRequestPermits} to stay uncounted. */
    private static final long UNCOUNTED_PARSED_BYTES = 4 << 10;

    /** One permit for each byte, in addition to the capacity, so that large requests cannot take them. */
    private final Semaphore smallRequestPermits;

    private final long capacityBytes;
    private final long maxHeldBytes;
    private final Duration maxWait;

    // Guarded by this.
    private final Map<String, Long> heldBytesByCollection = new HashMap<>();
    private long freeBytes;
    private int waiterCount;
    private long waiterHeldBytes;
    private boolean isOverflowTaken;
    private boolean hadContention;

    public MemoryBudget(long capacityBytes, Duration maxWait) {
        this.capacityBytes = capacityBytes;
        this.maxHeldBytes = capacityBytes / 8 * 5;
        this.maxWait = maxWait;
        this.freeBytes = capacityBytes;
        this.smallRequestPermits = new Semaphore(Ints.saturatedCast(capacityBytes / 4));
    }

    public Reservation openReservation() {
        return new Reservation();
    }

    /** Records a refusal by a limit on the number of requests, which bounds their uncounted bytes. */
    public synchronized void recordContention() {
        hadContention = true;
    }

    /** Returns true if a request has lacked memory since the last call. */
    public synchronized boolean pollContention() {
        boolean isContended = hadContention || waiterCount > 0;
        hadContention = false;
        return isContended;
    }

    private synchronized void acquireBytes(Reservation reservation, long timeoutNanos) {
        long deadlineNanos = System.nanoTime() + timeoutNanos;
        while (!tryAcquireBytes(reservation)) {
            boolean mayDeadlock = reservation.heldBytes > 0 && waiterHeldBytes > 0;
            boolean isBlockedByOthers = reservation.heldBytes > 0
                    && reservation.collectionName != null
                    && countSiblingBytes(reservation) == 0;
            if (!isOverflowTaken && (mayDeadlock || isBlockedByOthers || reservation.countBytes() > maxHeldBytes)) {
                isOverflowTaken = true;
                reservation.hasOverflow = true;
            } else {
                awaitRelease(reservation, deadlineNanos - System.nanoTime());
            }
        }
    }

    private synchronized boolean tryAcquireBytes(Reservation reservation) {
        long countedBytes = reservation.countBytes();
        long missingBytes = countedBytes - reservation.heldBytes;
        if (missingBytes > 0) {
            long spareBytes = Math.min(countedBytes, capacityBytes / 4)
                    + Math.min(countSiblingBytes(reservation), capacityBytes / 4);
            if (countedBytes > maxHeldBytes || freeBytes < missingBytes + spareBytes) {
                return false;
            }
            addHeldBytes(reservation, missingBytes);
        }
        return true;
    }

    /** Returns the bytes that the other requests of the reservation's collection hold. */
    private long countSiblingBytes(Reservation reservation) {
        return reservation.collectionName == null
                ? 0
                : heldBytesByCollection.getOrDefault(reservation.collectionName, 0L) - reservation.heldBytes;
    }

    private void addHeldBytes(Reservation reservation, long sizeBytes) {
        long siblingBytes = countSiblingBytes(reservation);
        freeBytes -= sizeBytes;
        reservation.heldBytes += sizeBytes;
        long collectionBytes = siblingBytes + reservation.heldBytes;
        if (reservation.collectionName != null) {
            heldBytesByCollection.compute(
                    reservation.collectionName, (_, _) -> collectionBytes == 0 ? null : collectionBytes);
        }
    }

    @SuppressWarnings("WaitNotInLoop") // The caller has the loop.
    private void awaitRelease(Reservation reservation, long waitNanos) {
        hadContention = true;
        if (waitNanos <= 0 || Thread.currentThread().isInterrupted()) {
            throw new TidemarkException(
                    ErrorCode.OVERLOADED,
                    "Other large requests hold this broker's request memory; retry, or send fewer at a time");
        }
        waiterCount++;
        waiterHeldBytes += reservation.heldBytes;
        try {
            TimeUnit.NANOSECONDS.timedWait(this, waitNanos);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } finally {
            waiterCount--;
            waiterHeldBytes -= reservation.heldBytes;
        }
    }

    private synchronized void releaseBytes(Reservation reservation) {
        addHeldBytes(reservation, -reservation.heldBytes);
        isOverflowTaken &= !reservation.hasOverflow;
        reservation.hasOverflow = false;
        notifyAll();
    }

    /** The memory of one request. */
    public final class Reservation implements AutoCloseable {
        private long totalBytes;
        private long heldBytes;
        private long uncountedBytes = UNCOUNTED_BYTES;
        private int permitCount;
        private boolean hasOverflow;
        private @Nullable String collectionName;

        private Reservation() {}

        /** Counts this request towards a collection's share. Call it before the first reservation. */
        public void setCollectionName(String collectionName) {
            this.collectionName = collectionName;
        }

        /** Waits for memory, or throws {@code overloaded}. A request that can never fit gets {@code invalid_request}. */
        public void reserveBytes(long sizeBytes) {
            addBytes(sizeBytes, maxWait.toNanos());
        }

        /** As {@link #reserveBytes(long)}, and waits no longer than {@code deadline}. */
        public void reserveBytes(long sizeBytes, Deadline deadline) {
            addBytes(sizeBytes, Math.min(maxWait.toNanos(), deadline.getRemainingNanos()));
        }

        /** Reserves the objects of the parsed request without waiting. After false, the caller may wait in {@code reserveBytes}. */
        public boolean tryReserveParsedBytes(long sizeBytes) {
            if (sizeBytes <= UNCOUNTED_PARSED_BYTES) {
                return true;
            }
            if (sizeBytes <= UNCOUNTED_BYTES && smallRequestPermits.tryAcquire((int) sizeBytes)) {
                permitCount += (int) sizeBytes;
                return true;
            }
            uncountedBytes = Math.min(uncountedBytes, totalBytes);
            totalBytes += sizeBytes;
            if (tryAcquireBytes(this)) {
                return true;
            }
            totalBytes -= sizeBytes;
            return false;
        }

        private void addBytes(long sizeBytes, long timeoutNanos) {
            totalBytes += sizeBytes;
            long maxBytes = maxHeldBytes + capacityBytes;
            if (totalBytes > maxBytes) {
                throw new TidemarkException(
                        ErrorCode.INVALID_REQUEST,
                        "The request needs over " + maxBytes + " bytes of this broker's heap;"
                                + " lower 'limit', request fewer snippets, or give the broker a larger heap");
            }
            if (countBytes() > heldBytes) {
                acquireBytes(this, timeoutNanos);
            }
        }

        private long countBytes() {
            return totalBytes - uncountedBytes - (hasOverflow ? capacityBytes : 0);
        }

        @Override
        public void close() {
            if (permitCount > 0) {
                smallRequestPermits.release(permitCount);
                permitCount = 0;
            }
            if (heldBytes > 0 || hasOverflow) {
                releaseBytes(this);
            }
        }
    }
}
