package io.tidemark.query.tree;

import io.tidemark.api.proto.ReaderResponse;

/** The memory of one query's results, from their arrival until its owner has consumed them. Thread-safe. */
public final class ResultReservation {
    /** A query may exceed its acquired bytes by this much, so most results skip the shared quota. The limits on reads bound the sum. */
    private static final long UNCOUNTED_BYTES = 4 << 10;

    /** The objects of a parsed hit or document, without the contents of its fields. */
    private static final long ENTRY_BYTES = 128;

    private final ResultQuota quota;
    private final long collectionId;

    // Guarded by this.
    private long totalBytes;
    private long acquiredBytes;
    private boolean isReleased;

    ResultReservation(ResultQuota quota, long collectionId) {
        this.quota = quota;
        this.collectionId = collectionId;
    }

    synchronized boolean tryAddResult(ReaderResponse result) {
        totalBytes += result.getSerializedSize()
                + ENTRY_BYTES
                        * (result.getHits().getIdsCount()
                                + result.getDocuments().getDocumentsCount());
        if (totalBytes <= acquiredBytes + UNCOUNTED_BYTES) {
            return true;
        }
        if (isReleased || !quota.tryAcquireBytes(collectionId, totalBytes - acquiredBytes)) {
            return false;
        }
        acquiredBytes = totalBytes;
        return true;
    }

    /** Later results get no memory. Idempotent. */
    public synchronized void releaseBytes() {
        isReleased = true;
        if (acquiredBytes > 0) {
            quota.releaseBytes(collectionId, acquiredBytes);
            acquiredBytes = 0;
        }
    }
}
