package io.tidemark.broker.admission;

import com.google.common.primitives.Ints;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Bounds the heap that large requests and responses hold together. Small ones never wait behind them. */
public final class MemoryBudget {
    /** The bytes that a request may hold without a reservation; the connection limit bounds their sum. */
    private static final long UNCOUNTED_BYTES = 128 << 10;

    private static final int BYTES_PER_PERMIT = 1 << 10;

    private final int permitCount;
    private final Duration maxWait;
    private final Semaphore permits;

    public MemoryBudget(long capacityBytes, Duration maxWait) {
        this.permitCount = Ints.saturatedCast(capacityBytes / BYTES_PER_PERMIT);
        this.maxWait = maxWait;
        this.permits = new Semaphore(permitCount, true);
    }

    public Reservation openReservation() {
        return new Reservation();
    }

    /** The memory of one request. */
    public final class Reservation implements AutoCloseable {
        private long totalBytes;
        private int heldPermitCount;

        private Reservation() {}

        /** Waits for memory, or throws {@code overloaded}. A request that exceeds the whole budget runs alone. */
        public void reserveBytes(long sizeBytes) {
            totalBytes += sizeBytes;
            int missingCount =
                    Math.clamp((totalBytes - UNCOUNTED_BYTES) / BYTES_PER_PERMIT, 0, permitCount) - heldPermitCount;
            if (missingCount == 0) {
                return;
            }
            try {
                if (permits.tryAcquire(missingCount, maxWait.toNanos(), TimeUnit.NANOSECONDS)) {
                    heldPermitCount += missingCount;
                    return;
                }
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
            throw new TidemarkException(
                    ErrorCode.OVERLOADED,
                    "Other large requests hold this broker's request memory; retry, or send fewer at a time");
        }

        @Override
        public void close() {
            if (heldPermitCount > 0) {
                permits.release(heldPermitCount);
                heldPermitCount = 0;
            }
        }
    }
}
