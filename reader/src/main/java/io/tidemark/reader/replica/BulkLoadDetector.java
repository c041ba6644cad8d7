package io.tidemark.reader.replica;

import java.util.concurrent.TimeUnit;

/**
 * Decides whether a partition's writes so outnumber its queries that merging its runs costs more than it saves. See
 * journal/write-cost.md. Not thread-safe.
 */
final class BulkLoadDetector {
    private static final int OPERATIONS_PER_SNAPSHOT = 32;
    /** The queries that end a bulk load without further writes; a few probes do not. */
    private static final int MIN_SNAPSHOT_COUNT = 32;

    private static final int MIN_OPERATION_COUNT = 1024;
    private static final long MAX_START_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** Normally a flush has replaced the runs by then. */
    private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(20);

    private long startOperationCount;
    private long startSnapshotCount;
    private long startNanos;
    private boolean isBulkLoading;

    BulkLoadDetector(long nowNanos) {
        startNanos = nowNanos;
    }

    /** Takes the totals so far, and returns true during a bulk load. */
    boolean updateCounts(long operationCount, long snapshotCount, long nowNanos) {
        long operations = operationCount - startOperationCount;
        long snapshots = snapshotCount - startSnapshotCount;
        long elapsedNanos = nowNanos - startNanos;
        if (operations >= MIN_OPERATION_COUNT
                || snapshots >= MIN_SNAPSHOT_COUNT
                || elapsedNanos >= (isBulkLoading ? IDLE_NANOS : MAX_START_NANOS)) {
            isBulkLoading = operations >= MIN_OPERATION_COUNT && operations > OPERATIONS_PER_SNAPSHOT * snapshots;
            startOperationCount = operationCount;
            startSnapshotCount = snapshotCount;
            startNanos = nowNanos;
        }
        return isBulkLoading;
    }
}
