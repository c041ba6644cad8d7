package io.tidemark.cli.backup;

import com.google.common.base.Stopwatch;
import io.tidemark.api.CollectionNames;
import io.tidemark.api.proto.Checkpoint;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.cli.exporter.RenewedPin;
import io.tidemark.client.TidemarkClient;
import io.tidemark.index.migration.LegacySegments;
import io.tidemark.indexer.checkpoint.Checkpoints;
import io.tidemark.storage.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Finds checkpoints in which all partitions have one snapshot with every write that was acknowledged before the first
 * call. It pins a snapshot only while it waits, so a long copy delays no erasure.
 */
public final class CheckpointWaiter implements BackupCopier.CheckpointSource {
    private static final Duration PIN_TTL = Duration.ofSeconds(30);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    private final TidemarkClient client;
    private final ObjectStore store;
    private final Duration timeout;
    private final Consumer<String> messages;
    private long requiredTs;

    public CheckpointWaiter(TidemarkClient client, ObjectStore store, Duration timeout, Consumer<String> messages) {
        this.client = client;
        this.store = store;
        this.timeout = timeout;
        this.messages = messages;
    }

    @Override
    public StoredCheckpoint awaitCheckpoint() throws IOException, InterruptedException {
        try (RenewedPin pin =
                new RenewedPin(client, null, PIN_TTL, warning -> messages.accept("warning: " + warning))) {
            if (requiredTs == 0) {
                requiredTs = pin.getSnapshotTs();
                messages.accept("Waiting until every partition has flushed commit_ts " + requiredTs);
            }
            long flushTs = 0;
            for (Stopwatch stopwatch = Stopwatch.createStarted(); ; Thread.sleep(POLL_INTERVAL)) {
                Optional<StoredCheckpoint> newest =
                        StoredCheckpoint.findNewest(store, _ -> true).map(CheckpointWaiter::selectSnapshot);
                Optional<String> blocker = newest.isPresent()
                        ? findBlocker(newest.get().content(), requiredTs)
                        : Optional.of("it has none");
                if (blocker.isEmpty()) {
                    return newest.orElseThrow();
                }
                if (newest.map(checkpoint -> checkpoint.content().getSnapshotTs())
                                .orElse(0L)
                        >= flushTs) {
                    flushTs = client.requestFlush();
                }
                if (stopwatch.elapsed().compareTo(timeout) > 0) {
                    throw new IOException(
                            "--object-store got no checkpoint with commit_ts " + requiredTs + " within --timeout of "
                                    + timeout.toSeconds() + " s: " + blocker.get()
                                    + ". Check that the indexers run, and that this is their store and not a copy");
                }
            }
        }
    }

    /** Sets {@code snapshot_ts} to the newest snapshot that all partitions have flushed. */
    static StoredCheckpoint selectSnapshot(StoredCheckpoint checkpoint) {
        long snapshotTs = checkpoint.content().getManifestsList().stream()
                .mapToLong(PartitionManifest::getFlushedTs)
                .min()
                .orElseThrow();
        return new StoredCheckpoint(
                checkpoint.key(),
                checkpoint.content().toBuilder().setSnapshotTs(snapshotTs).build());
    }

    /** Returns why the checkpoint's {@code snapshot_ts} is not a complete snapshot from {@code requiredTs} on. */
    static Optional<String> findBlocker(Checkpoint checkpoint, long requiredTs) {
        for (PartitionManifest manifest : checkpoint.getManifestsList()) {
            if (LegacySegments.hasLegacySegment(manifest)) {
                return Optional.of("partition " + manifest.getPartition()
                        + " still has segments of release 0.3.0, which recover cannot read");
            }
            if (manifest.getFlushedTs() < requiredTs) {
                return Optional.of(
                        "partition " + manifest.getPartition() + " has flushed only " + manifest.getFlushedTs());
            }
        }
        for (int partition = 0; partition < checkpoint.getManifestsCount(); partition++) {
            if (Checkpoints.getOldestSnapshotTs(checkpoint, partition) > checkpoint.getSnapshotTs()) {
                return Optional.of("partition " + partition + " no longer has snapshot " + checkpoint.getSnapshotTs());
            }
        }
        return checkpoint.getCollectionsList().stream()
                .filter(collection -> collection.getPublishedTs() > checkpoint.getSnapshotTs())
                .map(Collection::getName)
                .filter(name -> !CollectionNames.isHidden(name))
                .findFirst()
                .map(name -> "'" + name + "' was published after the oldest flush");
    }
}
