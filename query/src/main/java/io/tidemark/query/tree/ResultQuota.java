package io.tidemark.query.tree;

/** A broker's memory for the results that it has received from readers and mergers. Thread-safe; no method may block. */
public interface ResultQuota {
    boolean tryAcquireBytes(long collectionId, long sizeBytes);

    void releaseBytes(long collectionId, long sizeBytes);

    /** Acquires one of the few permits with which a merger may hold one query's results beyond the quota. */
    boolean tryAcquireMergePermit(long collectionId);

    void releaseMergePermit(long collectionId);
}
