package io.tidemark.broker.admission;

import io.tidemark.query.tree.ResultQuota;

/** Gives received results a part of the heap, as a {@link SharedQuota}. See journal/bugs/received-results-exhaust-broker.md. */
public final class SharedResultQuota implements ResultQuota {
    private static final int HEAP_DIVISOR = 12;

    private final SharedQuota quota;

    public SharedResultQuota(long heapBytes) {
        quota = new SharedQuota(heapBytes / HEAP_DIVISOR);
    }

    @Override
    public boolean tryAcquireBytes(long collectionId, long sizeBytes) {
        return quota.tryAcquire(Long.toString(collectionId), sizeBytes);
    }

    @Override
    public void releaseBytes(long collectionId, long sizeBytes) {
        quota.releaseAmount(Long.toString(collectionId), sizeBytes);
    }
}
