package io.tidemark.cli.recovery;

import com.google.common.collect.Maps;
import io.tidemark.api.cluster.Partitioning;
import io.tidemark.api.proto.Checkpoint;
import io.tidemark.api.proto.Collection;
import io.tidemark.indexer.checkpoint.Checkpoints;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/** The timestamp at which each partition of a collection is read. If they are equal, the result is a snapshot. */
public record RecoveryPoint(Collection collection, Map<Integer, Long> tsByPartition) {
    /** Returns the newest snapshot that all partitions have flushed. One that no longer has it is read at its oldest. */
    public static RecoveryPoint findSnapshot(Checkpoint backup, Collection collection) {
        RecoveryPoint latest = findLatest(backup, collection);
        long snapshotTs = latest.getCompleteThroughTs();
        return new RecoveryPoint(
                collection,
                Maps.toMap(
                        latest.tsByPartition().keySet(),
                        partition -> Math.max(snapshotTs, Checkpoints.getOldestSnapshotTs(backup, partition))));
    }

    /** Returns everything that each partition has flushed. */
    public static RecoveryPoint findLatest(Checkpoint backup, Collection collection) {
        Map<Integer, Long> tsByPartition = new HashMap<>();
        for (int partition : Partitioning.listPartitions(collection, backup.getManifestsCount())) {
            tsByPartition.put(partition, backup.getManifests(partition).getFlushedTs());
        }
        return new RecoveryPoint(collection, tsByPartition);
    }

    public boolean isSnapshot() {
        return getCompleteThroughTs() == getLostAfterTs();
    }

    /** Every write request with a {@code commit_ts} through this one is recovered whole. */
    public long getCompleteThroughTs() {
        return Collections.min(tsByPartition.values());
    }

    /** Every write request with a later {@code commit_ts} is lost whole. */
    public long getLostAfterTs() {
        return Collections.max(tsByPartition.values());
    }
}
