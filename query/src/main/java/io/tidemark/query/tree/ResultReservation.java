package io.tidemark.query.tree;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.ReaderResponse;
import org.jspecify.annotations.Nullable;

/** The memory of one query's results, from their arrival until its owner has consumed them. Thread-safe. */
public final class ResultReservation {
    /** A query may exceed its acquired bytes by this much, so most results skip the shared quota. The limits on reads bound the sum. */
    private static final long UNCOUNTED_BYTES = 4 << 10;

    /** The objects of a parsed hit or document, without the contents of its fields. */
    private static final long ENTRY_BYTES = 128;

    private final ResultQuota quota;
    private final long collectionId;
    private final boolean isAtMerger;

    // Guarded by this.
    private long totalBytes;
    private long acquiredBytes;
    private boolean isReleased;
    private boolean exceedsQuota;
    private boolean isPermitSuspended;

    ResultReservation(ResultQuota quota, long collectionId, boolean isAtMerger) {
        this.isAtMerger = isAtMerger;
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

    /**
     * Lets a query with a permit keep a result that {@link #tryAddResult} has refused, or returns the query's failure. A root's
     * permit bounds only that root's memory, so a merger needs one of its own.
     */
    synchronized @Nullable TidemarkException tryExceedQuota() {
        if (isAtMerger) {
            exceedsQuota = exceedsQuota || (!isReleased && quota.tryAcquireMergePermit(collectionId));
            // A root repeats only this merger's partitions after this code, and keeps its other results.
            return exceedsQuota
                    ? null
                    : new TidemarkException(ErrorCode.UNAVAILABLE, "Other large results hold the merger's memory");
        }
        exceedsQuota = !isPermitSuspended;
        return exceedsQuota
                ? null
                : new TidemarkException(ErrorCode.OVERLOADED, "Other large results hold the broker's memory");
    }

    synchronized boolean exceedsQuota() {
        return exceedsQuota;
    }

    /** Returns true if the quota covers all results so far. The query then fails instead of exceeding it later. */
    public synchronized boolean trySuspendPermit() {
        isPermitSuspended = !exceedsQuota;
        return isPermitSuspended;
    }

    /** Later results get no memory. Idempotent. */
    public synchronized void releaseBytes() {
        isReleased = true;
        if (exceedsQuota && isAtMerger) {
            quota.releaseMergePermit(collectionId);
        }
        exceedsQuota = false;
        if (acquiredBytes > 0) {
            quota.releaseBytes(collectionId, acquiredBytes);
            acquiredBytes = 0;
        }
    }
}
