package io.tidemark.broker.admission;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.tidemark.query.tree.ResultQuota;

/** Gives received results a part of the heap, as a {@link SharedQuota}. See journal/bugs/received-results-exhaust-broker.md. */
public final class SharedResultQuota implements ResultQuota {
    private static final int HEAP_DIVISOR = 12;
    private static final long HEAP_BYTES_PER_MERGE_PERMIT = 512 << 20;

    private final SharedQuota quota;
    private final int mergePermitCount;

    /** The collection id of each acquired permit. Guarded by this. */
    private final Multiset<Long> mergePermits = HashMultiset.create();

    public SharedResultQuota(long heapBytes) {
        quota = new SharedQuota(heapBytes / HEAP_DIVISOR);
        mergePermitCount = (int) Math.max(1, heapBytes / HEAP_BYTES_PER_MERGE_PERMIT);
    }

    @Override
    public boolean tryAcquireBytes(long collectionId, long sizeBytes) {
        return quota.tryAcquire(Long.toString(collectionId), sizeBytes);
    }

    @Override
    public void releaseBytes(long collectionId, long sizeBytes) {
        quota.releaseAmount(Long.toString(collectionId), sizeBytes);
    }

    /** One collection never has all of several permits. */
    @Override
    public synchronized boolean tryAcquireMergePermit(long collectionId) {
        return mergePermits.size() < mergePermitCount
                && mergePermits.count(collectionId) < Math.max(1, mergePermitCount - 1)
                && mergePermits.add(collectionId);
    }

    @Override
    public synchronized void releaseMergePermit(long collectionId) {
        mergePermits.remove(collectionId);
    }
}
