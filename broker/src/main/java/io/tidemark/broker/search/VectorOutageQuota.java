package io.tidemark.broker.search;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.broker.admission.MemoryBudget.Reservation;
import io.tidemark.broker.admission.SharedQuota;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Bounds the request memory of the searches that wait for a missing vector replica, which the keyword lane's reads need. Thread-safe. */
final class VectorOutageQuota {
    private static final int HEAP_DIVISOR = 8;

    /** The memory budget does not count a smaller request. */
    private static final long MIN_COUNTED_BYTES = 4 << 10;

    private final SharedQuota waitingBytes;

    VectorOutageQuota(long heapBytes) {
        waitingBytes = new SharedQuota(heapBytes / HEAP_DIVISOR);
    }

    /** Throws {@code unavailable} instead if {@code hasOutage} is true and the search does not fit. */
    <T> T runSearch(Reservation memory, BooleanSupplier hasOutage, Supplier<T> search) {
        long sizeBytes = memory.getTotalBytes();
        if (sizeBytes <= MIN_COUNTED_BYTES || !hasOutage.getAsBoolean()) {
            return search.get();
        }
        if (!waitingBytes.tryAcquire(memory.getShareName(), sizeBytes)) {
            throw new TidemarkException(
                    ErrorCode.UNAVAILABLE,
                    "A partition of this collection has no responsive replica in the vector lane, and this broker has no memory for"
                            + " another search to wait for it; retry, or use mode keyword");
        }
        try {
            return search.get();
        } finally {
            waitingBytes.releaseAmount(memory.getShareName(), sizeBytes);
        }
    }
}
