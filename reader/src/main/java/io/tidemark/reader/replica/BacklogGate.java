package io.tidemark.reader.replica;

import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.index.segment.MergePolicy;
import io.tidemark.index.segment.Retention;
import java.util.concurrent.TimeUnit;

/**
 * Holds back the manifest that ends a backlog while the large merge that follows it is pending, so that a replica
 * downloads the rows once instead of twice. Not thread-safe.
 */
final class BacklogGate {
    /** Under continuous load, or with a paused indexer, the merge may never come. */
    static final long MAX_WAIT_NANOS = TimeUnit.MINUTES.toNanos(15);

    private static final long LARGE_MERGE_SIZE = 1 << 20;

    private boolean hasBacklog;
    private boolean isWaiting;
    private long waitStartNanos;

    /** Records that the index has deferred a manifest. */
    void recordBacklog() {
        hasBacklog = true;
    }

    /** Returns true from a deferred manifest until the next installation, which is then large. */
    boolean hasBacklog() {
        return hasBacklog;
    }

    boolean isAwaitingMerge(PartitionManifest manifest, long nowNanos) {
        if (!hasBacklog) {
            return false;
        }
        if (!isWaiting) {
            isWaiting = true;
            waitStartNanos = nowNanos;
        }
        return nowNanos - waitStartNanos < MAX_WAIT_NANOS
                && MergePolicy.selectMerge(manifest.getSegmentsList(), Retention.KEEP_ALL)
                        .filter(merge -> merge.inputs().stream()
                                        .mapToLong(MergePolicy::getSize)
                                        .sum()
                                >= LARGE_MERGE_SIZE)
                        .isPresent();
    }

    void recordInstallation() {
        hasBacklog = false;
        isWaiting = false;
    }
}
