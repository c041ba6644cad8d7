package io.tidemark.broker.write;

/** How far the readers of one partition have applied the log, which is what returns its write credits. */
interface ApplyProgress {
    /**
     * Returns the timestamp that the fastest replica of every lane has applied, or {@link Long#MAX_VALUE} if no lane runs.
     *
     * @param collectionId may be {@code PartitionReplicas.NO_COLLECTION}
     */
    long getAppliedTs(long collectionId, long nowNanos);

    /** Returns true while a reader that has applied the bulk write at {@code commitTs} keeps its credits in favour of searches. */
    boolean holdsBulkCredits(long commitTs, long nowNanos);

    /** Returns the largest number of partitions that one of the readers serves. */
    int countPartitionsPerReader();
}
