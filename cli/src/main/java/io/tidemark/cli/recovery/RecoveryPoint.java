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
record RecoveryPoint(Collection collection, Map<Integer, Long> tsByPartition) {
    /** Returns the snapshot of a backup, or else the newest that all of the collection's partitions have flushed. */
    static RecoveryPoint findSnapshot(Checkpoint checkpoint, Collection collection) {
        return findClosest(
                checkpoint,
                collection,
                checkpoint.getSnapshotTs() != 0
                        ? checkpoint.getSnapshotTs()
                        : findLatest(checkpoint, collection).getCompleteThroughTs());
    }

    /** Returns everything that each partition has flushed. */
    static RecoveryPoint findLatest(Checkpoint checkpoint, Collection collection) {
        Map<Integer, Long> tsByPartition = new HashMap<>();
        for (int partition : Partitioning.listPartitions(collection, checkpoint.getManifestsCount())) {
            long flushedTs = checkpoint.getManifests(partition).getFlushedTs();
            // The name may have had another collection after the snapshot.
            tsByPartition.put(
                    partition, checkpoint.getHasEarlierCollections() ? checkpoint.getSnapshotTs() : flushedTs);
        }
        return new RecoveryPoint(collection, tsByPartition);
    }

    /** Returns the snapshot that is closest to {@code snapshotTs} in each partition. */
    static RecoveryPoint findClosest(Checkpoint checkpoint, Collection collection, long snapshotTs) {
        return new RecoveryPoint(
                collection,
                Map.copyOf(Maps.transformEntries(
                        findLatest(checkpoint, collection).tsByPartition(),
                        (partition, flushedTs) -> Math.min(
                                flushedTs,
                                Math.max(snapshotTs, Checkpoints.getOldestSnapshotTs(checkpoint, partition))))));
    }

    RecoveryPoint withTs(int partition, long ts) {
        Map<Integer, Long> changed = new HashMap<>(tsByPartition);
        changed.put(partition, ts);
        return new RecoveryPoint(collection, changed);
    }

    boolean isSnapshot() {
        return getCompleteThroughTs() == getLostAfterTs();
    }

    /** Every write request with a {@code commit_ts} through this one is recovered whole. */
    long getCompleteThroughTs() {
        return Collections.min(tsByPartition.values());
    }

    /** Every write request with a later {@code commit_ts} is lost whole. */
    long getLostAfterTs() {
        return Collections.max(tsByPartition.values());
    }
}
