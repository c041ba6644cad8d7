package io.tidemark.query.tree;

/** A broker's memory for the results that it has received from readers and mergers. Thread-safe; no method may block. */
public interface ResultQuota {
    boolean tryAcquireBytes(long collectionId, long sizeBytes);

    void releaseBytes(long collectionId, long sizeBytes);
}
