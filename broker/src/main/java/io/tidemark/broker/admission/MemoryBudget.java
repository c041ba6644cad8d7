package io.tidemark.broker.admission;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the heap that large requests and responses hold together. A reservation leaves its own size free, up to a
 * quarter of the capacity, so a smaller request never waits behind larger ones.
 */
public final class MemoryBudget {
    /** The bytes that a request may hold without a reservation; the connection limit bounds their sum. */
    private static final long UNCOUNTED_BYTES = 128 << 10;

    private final long capacityBytes;
    private final Duration maxWait;

    // Guarded by this.
    private long freeBytes;
    private int waiterCount;
    private boolean hadContention;

    public MemoryBudget(long capacityBytes, Duration maxWait) {
        this.capacityBytes = capacityBytes;
        this.maxWait = maxWait;
        this.freeBytes = capacityBytes;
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

    private synchronized void acquireBytes(long sizeBytes, long headroomBytes) {
        long deadlineNanos = System.nanoTime() + maxWait.toNanos();
        while (freeBytes < sizeBytes + headroomBytes) {
            hadContention = true;
            long waitNanos = deadlineNanos - System.nanoTime();
            if (waitNanos <= 0 || Thread.currentThread().isInterrupted()) {
                throw new TidemarkException(
                        ErrorCode.OVERLOADED,
                        "Other large requests hold this broker's request memory; retry, or send fewer at a time");
            }
            waiterCount++;
            try {
                TimeUnit.NANOSECONDS.timedWait(this, waitNanos);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            } finally {
                waiterCount--;
            }
        }
        freeBytes -= sizeBytes;
    }

    private synchronized void releaseBytes(long sizeBytes) {
        freeBytes += sizeBytes;
        notifyAll();
    }

    /** The memory of one request. */
    public final class Reservation implements AutoCloseable {
        private long totalBytes;
        private long heldBytes;

        private Reservation() {}

        /**
         * Waits for memory, or throws {@code overloaded}. A request counts for at most five eighths of the capacity, so
         * one that exceeds the budget runs once the others hold an eighth or less.
         */
        public void reserveBytes(long sizeBytes) {
            totalBytes += sizeBytes;
            long countedBytes = Math.clamp(totalBytes - UNCOUNTED_BYTES, 0, capacityBytes / 8 * 5);
            if (countedBytes > heldBytes) {
                acquireBytes(countedBytes - heldBytes, Math.min(countedBytes, capacityBytes / 4));
                heldBytes = countedBytes;
            }
        }

        @Override
        public void close() {
            if (heldBytes > 0) {
                releaseBytes(heldBytes);
                heldBytes = 0;
            }
        }
    }
}
