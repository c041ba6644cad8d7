package io.tidemark.benchmarks.goodput;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Measures staleness on the client's clock alone: how long before a query was sent the first write that its snapshot
 * lacks had been acknowledged. Timestamps are cluster-wide, so writes to every collection count.
 */
public final class StalenessTracker {
    private static final long RETENTION_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** Holds only acknowledgments that raised the highest commit_ts: no other can be the first above a snapshot. */
    private final TreeMap<Long, Long> acknowledgedNanosByCommitTs = new TreeMap<>();

    synchronized void recordAcknowledgment(long commitTs, long acknowledgedNanos) {
        if (acknowledgedNanosByCommitTs.ceilingKey(commitTs) == null) {
            acknowledgedNanosByCommitTs.put(commitTs, acknowledgedNanos);
            while (acknowledgedNanos - acknowledgedNanosByCommitTs.firstEntry().getValue() > RETENTION_NANOS) {
                acknowledgedNanosByCommitTs.pollFirstEntry();
            }
        }
    }

    public synchronized long computeStalenessNanos(long snapshotTs, long sentNanos) {
        Map.Entry<Long, Long> firstMissing = acknowledgedNanosByCommitTs.higherEntry(snapshotTs);
        return firstMissing == null ? 0 : Math.max(0, sentNanos - firstMissing.getValue());
    }
}
