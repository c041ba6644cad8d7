package io.tidemark.broker.admission;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.query.Deadline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the heap that requests hold, from the body to the last byte of the response. Every request over {@link #UNCOUNTED_BYTES}
 * is counted in a {@link SharedQuota}, so no number of requests exhausts the heap or takes all memory from other collections.
 *
 * <p>Small requests have their own quota, and use the capacity once that is exhausted. There, a reservation leaves its own size
 * free, up to a quarter of the capacity, so a smaller request never waits behind larger ones. It also leaves free what its
 * collection's other requests hold, up to another quarter.
 *
 * <p>The uploads of the batches that start with a collection have a second share, because they may contain requests of other
 * collections. The two shares leave that quarter together, and each leaves a twentieth of the capacity for the other. An
 * upload that can go to a file instead takes no more than an eighth.
 *
 * <p>A response grows while it holds memory, so several would deadlock once they have filled the capacity. One of them
 * therefore gets an <i>overflow</i>. So does a collection's only request that others keep
 * from growing. The overflows together are a second capacity. A large budget has two, of which a collection takes only one.
 * A complete response leaves its overflow for a file.
 * See journal/stalled-clients.md and journal/bugs/k50-shared-response-memory.md.
 */
public final class MemoryBudget {
    /** The bytes that a request may hold without a reservation; the limits on the number of requests bound their sum. */
    private static final long UNCOUNTED_BYTES = 4 << 10;

    private static final long MAX_SMALL_REQUEST_BYTES = 128 << 10;

    /** What a response with 64 MiB of documents reserves. */
    private static final long MIN_SPLIT_OVERFLOW_BYTES = 160 << 20;

    /** No collection's name starts with it. */
    private static final String UPLOAD_SHARE_PREFIX = "/v1/batch/";

    /** In addition to the capacity, so that large requests cannot take it. */
    private final SharedQuota smallRequestBytes;

    /** What requests have already allocated while they wait for its reservation. */
    private final SharedQuota waitingBytes;

    private final long capacityBytes;
    private final long maxHeldBytes;
    private final long maxShareBytes;
    private final int overflowCount;
    private final long overflowBytes;
    private final Duration maxWait;

    // Guarded by this.
    private final SharedQuota reservedBytes;
    private final List<Reservation> overflowHolders = new ArrayList<>();
    private int waiterCount;
    private long waiterHeldBytes;
    private boolean hadContention;

    public MemoryBudget(long capacityBytes, Duration maxWait) {
        this.capacityBytes = capacityBytes;
        this.maxHeldBytes = capacityBytes / 8 * 5;
        this.maxShareBytes = capacityBytes / 10 * 7;
        this.overflowCount = capacityBytes / 2 >= MIN_SPLIT_OVERFLOW_BYTES ? 2 : 1;
        this.overflowBytes = capacityBytes / overflowCount;
        this.maxWait = maxWait;
        this.reservedBytes = new SharedQuota(capacityBytes);
        this.smallRequestBytes = new SharedQuota(capacityBytes / 4);
        this.waitingBytes = new SharedQuota(capacityBytes / 4);
    }

    /** Returns the share of the unparsed batches whose first request names {@code collectionName}. */
    public static String getUploadShareName(String collectionName) {
        return UPLOAD_SHARE_PREFIX + collectionName;
    }

    /** Returns the upload share of a collection, or the collection of an upload share. */
    private static @Nullable String getPairedShareName(@Nullable String shareName) {
        if (shareName == null) {
            return null;
        }
        return shareName.startsWith(UPLOAD_SHARE_PREFIX)
                ? shareName.substring(UPLOAD_SHARE_PREFIX.length())
                : getUploadShareName(shareName);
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

    private synchronized void acquireBytes(Reservation reservation, long allocatedBytes, long timeoutNanos) {
        boolean mayWait = allocatedBytes == 0 || waitingBytes.tryAcquire(reservation.collectionName, allocatedBytes);
        try {
            awaitBytes(reservation, System.nanoTime() + (mayWait ? timeoutNanos : 0));
        } finally {
            waitingBytes.releaseAmount(reservation.collectionName, mayWait ? allocatedBytes : 0);
        }
    }

    private synchronized void awaitBytes(Reservation reservation, long deadlineNanos) {
        while (!tryAcquireBytes(reservation)) {
            boolean mayDeadlock = reservation.holdsPermit || (reservation.heldBytes > 0 && waiterHeldBytes > 0);
            boolean isBlockedByOthers = reservation.heldBytes > 0
                    && reservation.collectionName != null
                    && countSiblingBytes(reservation) == 0;
            if (canTakeOverflow(reservation)
                    && (mayDeadlock || isBlockedByOthers || reservation.countBytes() > maxHeldBytes)) {
                overflowHolders.add(reservation);
                reservation.hasOverflow = true;
            } else {
                awaitRelease(reservation, deadlineNanos - System.nanoTime());
            }
        }
    }

    private synchronized boolean canTakeOverflow(Reservation reservation) {
        String pairedName = getPairedShareName(reservation.collectionName);
        return overflowHolders.size() < overflowCount
                && overflowHolders.stream()
                        .noneMatch(holder -> Objects.equals(holder.collectionName, reservation.collectionName)
                                || Objects.equals(holder.collectionName, pairedName));
    }

    private synchronized boolean tryAcquireBytes(Reservation reservation) {
        long countedBytes = reservation.countBytes();
        long missingBytes = countedBytes - reservation.heldBytes;
        if (missingBytes > 0) {
            long siblingBytes = countSiblingBytes(reservation);
            long pairedBytes = reservedBytes.getHeldAmount(getPairedShareName(reservation.collectionName));
            long spareBytes = Math.max(
                    Math.min(countedBytes, capacityBytes / 4) + Math.min(siblingBytes, capacityBytes / 4),
                    Math.min(countedBytes + siblingBytes + pairedBytes, capacityBytes / 4));
            if (countedBytes > maxHeldBytes
                    || countedBytes + siblingBytes > maxShareBytes
                    || reservedBytes.getFreeAmount() < missingBytes + spareBytes) {
                return false;
            }
            addHeldBytes(reservation, missingBytes);
        }
        return true;
    }

    private synchronized boolean tryAcquireUploadBytes(Reservation reservation) {
        return reservation.countBytes() + countSiblingBytes(reservation) <= capacityBytes / 8
                && tryAcquireBytes(reservation);
    }

    /** Returns the bytes that the other requests of the reservation's collection hold. */
    private long countSiblingBytes(Reservation reservation) {
        return reservation.collectionName == null
                ? 0
                : reservedBytes.getHeldAmount(reservation.collectionName) - reservation.heldBytes;
    }

    private void addHeldBytes(Reservation reservation, long sizeBytes) {
        reservedBytes.addAmount(reservation.collectionName, sizeBytes);
        reservation.heldBytes += sizeBytes;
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

    private synchronized void releaseSurplus(Reservation reservation) {
        if (reservation.hasOverflow) {
            reservation.hasOverflow = false;
            if (tryAcquireBytes(reservation)) {
                overflowHolders.remove(reservation);
            } else {
                reservation.hasOverflow = true;
            }
        }
        addHeldBytes(reservation, Math.max(0, reservation.countBytes()) - reservation.heldBytes);
        notifyAll();
    }

    private synchronized boolean tryTransferBytes(Reservation reservation, String collectionName) {
        // The free amounts already exclude the reservation, so only bytes that change their quota are acquired.
        long spilledBytes = smallRequestBytes.canAcquire(collectionName, 0) ? 0 : reservation.smallBytes;
        long movedBytes = reservation.heldBytes + spilledBytes;
        if (movedBytes > 0
                && (!reservedBytes.canAcquire(collectionName, spilledBytes)
                        || reservedBytes.getHeldAmount(collectionName) + movedBytes > maxShareBytes)) {
            hadContention = true;
            return false;
        }
        reservedBytes.addAmount(collectionName, movedBytes);
        reservedBytes.releaseAmount(reservation.collectionName, reservation.heldBytes);
        smallRequestBytes.addAmount(collectionName, reservation.smallBytes - spilledBytes);
        smallRequestBytes.releaseAmount(reservation.collectionName, reservation.smallBytes);
        reservation.heldBytes += spilledBytes;
        reservation.smallBytes -= spilledBytes;
        if (reservation.heldBytes > 0) {
            notifyAll();
        }
        return true;
    }

    /** The memory of one request. */
    public final class Reservation implements AutoCloseable {
        private long totalBytes;
        /** The part of {@link #totalBytes} that is counted in the capacity. */
        private long heldBytes;
        /** Taken from {@link #smallRequestBytes} until the request ends. */
        private long smallBytes;

        private boolean hasOverflow;
        private boolean holdsPermit;
        private @Nullable String collectionName;
        private Runnable closeListener = () -> {};

        private Reservation() {}

        /** Counts this request towards a collection's share. Must precede its first reservation. */
        public void setCollectionName(String collectionName) {
            this.collectionName = collectionName;
        }

        /** Returns the empty string if this request counts towards no share. */
        public String getShareName() {
            return Objects.requireNonNullElse(collectionName, "");
        }

        /** Moves the reserved bytes to the share of {@code collectionName}. Returns false if that share is exhausted. */
        public boolean tryTransferToCollection(String collectionName) {
            if ((heldBytes > 0 || smallBytes > 0) && !tryTransferBytes(this, collectionName)) {
                return false;
            }
            this.collectionName = collectionName;
            return true;
        }

        /** Moves up to {@code sizeBytes} to a new reservation in the same share. Bytes in an overflow stay in this one. */
        public Reservation splitBytes(long sizeBytes) {
            Reservation part = new Reservation();
            part.collectionName = collectionName;
            part.heldBytes = Math.min(sizeBytes, heldBytes);
            part.smallBytes = Math.min(sizeBytes - part.heldBytes, smallBytes);
            part.totalBytes = part.heldBytes + part.smallBytes;
            heldBytes -= part.heldBytes;
            smallBytes -= part.smallBytes;
            totalBytes -= part.totalBytes;
            return part;
        }

        /** {@code closeListener} runs once, and releases what the request holds in place of memory. */
        public void setCloseListener(Runnable closeListener) {
            this.closeListener = closeListener;
        }

        public boolean hasOverflow() {
            return hasOverflow;
        }

        public long getTotalBytes() {
            return totalBytes;
        }

        public boolean isEmpty() {
            return totalBytes == 0;
        }

        /** Waits for memory, or throws {@code overloaded}. A request that can never fit gets {@code invalid_request}. */
        public void reserveBytes(long sizeBytes) {
            addBytes(sizeBytes, 0, maxWait.toNanos());
        }

        /** As {@link #reserveBytes(long)}, and waits no longer than {@code deadline}. */
        public void reserveBytes(long sizeBytes, Deadline deadline) {
            reserveBytes(sizeBytes, 0, deadline);
        }

        /**
         * As {@link #reserveBytes(long, Deadline)}, if {@code allocatedBytes} of {@code sizeBytes} are already on the heap. Does
         * not wait if the waiting requests hold too many such bytes.
         */
        public void reserveBytes(long sizeBytes, long allocatedBytes, Deadline deadline) {
            addBytes(sizeBytes, allocatedBytes, Math.min(maxWait.toNanos(), deadline.getRemainingNanos()));
        }

        /**
         * As {@link #reserveBytes(long, Deadline)}, for a request that holds a permit for which others wait with their memory.
         * It takes the overflow instead of waiting for them.
         */
        public void reserveBytesWithPermit(long sizeBytes, Deadline deadline) {
            holdsPermit = true;
            try {
                reserveBytes(sizeBytes, deadline);
            } finally {
                holdsPermit = false;
            }
        }

        /** As {@link #reserveBytes(long, long, Deadline)}, for a complete response. */
        public void reserveAllocatedBytes(long sizeBytes) {
            addBytes(sizeBytes, sizeBytes, maxWait.toNanos());
        }

        /** Reserves the objects of the parsed request without waiting. After false, the caller may wait in {@code reserveBytes}. */
        public boolean tryReserveParsedBytes(long sizeBytes) {
            return tryAddBytes(sizeBytes, MemoryBudget.this::tryAcquireBytes);
        }

        /** Reserves a batch's upload without waiting, unless that would take much of its first collection's memory. */
        public boolean tryReserveUploadBytes(long sizeBytes) {
            return tryAddBytes(sizeBytes, MemoryBudget.this::tryAcquireUploadBytes);
        }

        private boolean tryAddBytes(long sizeBytes, Predicate<Reservation> acquirer) {
            totalBytes += sizeBytes;
            if (tryCoverTotal() || acquirer.test(this)) {
                return true;
            }
            totalBytes -= sizeBytes;
            return false;
        }

        /** Returns {@code sizeBytes} of the reserved bytes to the budget. */
        public void releaseBytes(long sizeBytes) {
            totalBytes -= sizeBytes;
            if (heldBytes > 0 || hasOverflow) {
                releaseSurplus(this);
            }
        }

        private void addBytes(long sizeBytes, long allocatedBytes, long timeoutNanos) {
            long maxBytes = maxHeldBytes + overflowBytes;
            if (totalBytes + sizeBytes > maxBytes) {
                throw new TidemarkException(
                        ErrorCode.INVALID_REQUEST,
                        "The request needs over " + maxBytes + " bytes of this broker's heap;"
                                + " lower 'limit', request fewer snippets, or give the broker a larger heap");
            }
            totalBytes += sizeBytes;
            try {
                if (!tryCoverTotal()) {
                    acquireBytes(this, allocatedBytes, timeoutNanos);
                }
            } catch (TidemarkException e) {
                totalBytes -= sizeBytes;
                throw e;
            }
        }

        /** Returns true if {@link #totalBytes} needs no more of the capacity. */
        private boolean tryCoverTotal() {
            long missingBytes = countBytes() - heldBytes;
            if (totalBytes <= UNCOUNTED_BYTES || missingBytes <= 0) {
                return true;
            }
            if (totalBytes > MAX_SMALL_REQUEST_BYTES || !smallRequestBytes.tryAcquire(collectionName, missingBytes)) {
                return false;
            }
            smallBytes += missingBytes;
            return true;
        }

        private long countBytes() {
            return totalBytes - smallBytes - (hasOverflow ? overflowBytes : 0);
        }

        @Override
        public void close() {
            releaseBytes(totalBytes);
            smallRequestBytes.releaseAmount(collectionName, smallBytes);
            smallBytes = 0;
            closeListener.run();
            closeListener = () -> {};
        }
    }
}
