package io.tidemark.cli.recovery;

import io.tidemark.api.cluster.Partitioning;
import io.tidemark.api.proto.CatalogBackup;
import io.tidemark.api.proto.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/** The timestamp at which each partition of a collection is read. If they are equal, the result is a snapshot. */
public record RecoveryPoint(Collection collection, Map<Integer, Long> tsByPartition) {
    /** Returns the newest snapshot that all partitions have flushed, as far as merges have kept its versions. */
    public static RecoveryPoint findSnapshot(CatalogBackup backup, Collection collection) {
        RecoveryPoint latest = findLatest(backup, collection);
        long snapshotTs = latest.getCompleteThroughTs();
        Map<Integer, Long> tsByPartition = new HashMap<>(latest.tsByPartition());
        tsByPartition.replaceAll(
                (_, flushedTs) -> Math.clamp(backup.getGcHorizonTs(), snapshotTs, flushedTs.longValue()));
        return new RecoveryPoint(collection, tsByPartition);
    }

    /** Returns everything that each partition has flushed. */
    public static RecoveryPoint findLatest(CatalogBackup backup, Collection collection) {
        Map<Integer, Long> tsByPartition = new HashMap<>();
        for (int partition : Partitioning.listPartitions(collection, backup.getManifestsCount())) {
            tsByPartition.put(partition, backup.getManifests(partition).getFlushedTs());
        }
        return new RecoveryPoint(collection, tsByPartition);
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
