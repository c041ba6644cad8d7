package io.tidemark.indexer.checkpoint;

import com.google.common.collect.Iterables;
import io.tidemark.api.cluster.ClusterId;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.Epochs;
import io.tidemark.api.cluster.RunningTime;
import io.tidemark.api.proto.Checkpoint;
import io.tidemark.api.proto.HistoryPosition;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Copies the collections and manifests to the object store, for repairs and backups. Each checkpoint has a new key, so a
 * replaced indexer cannot overwrite a later one. One thread calls {@link #needsTakeover} and {@link #updateCheckpoint},
 * and another may call the remaining methods.
 */
public final class CheckpointWriter {
    /** Replaces a checkpoint that was lost from the store of an idle cluster. */
    private static final long REWRITE_INTERVAL_MICROS = TimeUnit.MINUTES.toMicros(5);
    /** An older checkpoint stands in for a damaged one, for as long as replaced segments exist. */
    private static final long RETENTION_MICROS = TimeUnit.MINUTES.toMicros(1);

    private static final long TAKEOVER_TIMEOUT_MICROS = TimeUnit.SECONDS.toMicros(30);

    private final ClusterView view;
    private final ObjectStore store;
    private final Path scratchDirectory;
    private final String backupLocation;
    private final CheckpointHold hold;
    private final CatalogHistory catalogHistory;
    private final long createdTs;
    /** For this long, flushes on a full disk can be waiting for the space of other checkpoints. */
    private final long maxFlushStallMicros;
    /** The timestamp before which checkpoints have expired. */
    private volatile long expiredBeforeTs;
    /** The latest copy of the view, which may be in an upload. Guarded by this. */
    private Checkpoint captured = Checkpoint.getDefaultInstance();

    private volatile @Nullable Checkpoint written;
    private long writtenTs;
    private boolean isStoreLow;
    /** The oldest flush of all partitions, and the cut at which this writer first saw it. */
    private long minFlushedTs = -1;

    private long flushProgressTs;

    /** @param backupLocation empty if there is no backup */
    public CheckpointWriter(
            ClusterView view, ObjectStore store, Path scratchDirectory, Duration storeCopyHold, String backupLocation) {
        // Another process reads the path.
        this.backupLocation = backupLocation.isEmpty() || backupLocation.contains("://")
                ? backupLocation
                : Path.of(backupLocation).toAbsolutePath().toString();
        this.view = view;
        this.store = store;
        this.scratchDirectory = scratchDirectory;
        this.hold = new CheckpointHold(store, storeCopyHold);
        this.maxFlushStallMicros = TimeUnit.MICROSECONDS.convert(storeCopyHold) + RETENTION_MICROS;
        this.catalogHistory = new CatalogHistory(view);
        this.createdTs = view.getLatestCut().getTs();
    }

    /** Returns those of {@code releasedKeys} that neither the newest checkpoint nor a held one needs. It writes nothing, so a full store is still collected. */
    public List<String> selectDeletableKeys(List<String> releasedKeys) throws IOException {
        if (releasedKeys.isEmpty()) {
            return releasedKeys;
        }
        // In this order, a checkpoint that is uploaded and superseded meanwhile is not missed.
        Set<String> neededKeys = new HashSet<>(Checkpoints.listSegmentKeys(getCapturedView()));
        Checkpoint newest = readNewestCheckpoint();
        List<String> keys = Checkpoints.listKeys(store);
        neededKeys.addAll(hold.listSegmentKeys(keys, selectPublicationKeys(newest, keys), view));
        if (newest != null) {
            neededKeys.addAll(Checkpoints.listSegmentKeys(newest));
        }
        return releasedKeys.stream().filter(key -> !neededKeys.contains(key)).toList();
    }

    /** Returns true unless another indexer has recently written the newest checkpoint. */
    public boolean needsTakeover() throws IOException {
        String oldestRecentKey = Checkpoints.formatKey(view.getLatestCut().getTs() - TAKEOVER_TIMEOUT_MICROS);
        String newestKey = Iterables.getLast(Checkpoints.listKeys(store), Checkpoints.formatKey(createdTs));
        return newestKey.compareTo(oldestRecentKey) < 0 || newestKey.equals(Checkpoints.formatKey(writtenTs));
    }

    /** Writes a checkpoint if the view has changed, or a backup waits for one. */
    public void updateCheckpoint() throws IOException {
        long ts = view.getLatestCut().getTs();
        Checkpoint current = catalogHistory.addEarlierCatalog(captureView(), ts);
        if (written != null
                && ts - writtenTs < REWRITE_INTERVAL_MICROS
                && !hasNewBlockedFlushRequest(current)
                && written.getLastWrite().equals(current.getLastWrite())
                && written.getCollectionsList().equals(current.getCollectionsList())
                && written.getManifestsList().equals(current.getManifestsList())) {
            return;
        }
        Checkpoint checkpoint = addOldestSnapshots(current, findPreviousCheckpoint());
        // After a failure, either checkpoint can be the newest.
        written = null;
        Checkpoints.writeCheckpoint(store, ts, checkpoint, scratchDirectory);
        expiredBeforeTs = Math.min(writtenTs, RunningTime.fromView(view).subtractAge(ts, RETENTION_MICROS));
        written = checkpoint;
        writtenTs = ts;
    }

    /** A backup needs a checkpoint from after its flush request, which changes no manifest if damage blocks the flushes. */
    private boolean hasNewBlockedFlushRequest(Checkpoint current) {
        return writtenTs < view.getErasurePlan().getFlushTs()
                && current.getManifestsList().stream().anyMatch(manifest -> manifest.getDamageCount() > 0);
    }

    private synchronized Checkpoint captureView() {
        // The view is live. In this order, the horizon and the drops are at least those that the segments have applied.
        captured = Checkpoint.newBuilder()
                .setFormatVersion(Checkpoints.FORMAT_VERSION)
                .addAllManifests(IntStream.range(0, view.getPartitionCount())
                        .mapToObj(view::getManifest)
                        .toList())
                .setGcHorizonTs(view.getGcHorizonTs())
                .addAllCollections(view.listCollections(""))
                .setLastWrite(view.getLastWrite())
                .setClusterId(ClusterId.fromCursorKey(view.getCursorKey()).text())
                .setPosition(getLatestPosition())
                .setEpochHistory(view.getEpochHistory())
                .setBackupLocation(backupLocation)
                .build();
        // A collection may use a partition that was added during the capture.
        return captured.getManifestsCount() == view.getPartitionCount() ? captured : captureView();
    }

    private HistoryPosition getLatestPosition() {
        // In this order, the history has the cut's epoch.
        long ts = view.getLatestCut().getTs();
        return Epochs.getPosition(view.getEpochHistory(), ts);
    }

    private synchronized Checkpoint getCapturedView() {
        return captured;
    }

    /** Returns those of {@code keys} that {@link #updateCheckpoint} has superseded, and that are not held. */
    public List<String> selectExpiredCheckpoints(List<String> keys) throws IOException {
        String oldestRetainedKey = Checkpoints.formatKey(Math.max(0, expiredBeforeTs));
        Set<String> heldKeys = hold.selectHeldKeys(keys, view);
        List<String> expiredKeys = new ArrayList<>(keys.stream()
                .filter(key -> key.compareTo(oldestRetainedKey) < 0 && !heldKeys.contains(key))
                .toList());
        if (!expiredKeys.isEmpty()) {
            expiredKeys.removeAll(selectPublicationKeys(readNewestCheckpoint(), keys));
        }
        return expiredKeys;
    }

    public void setStoreLow(boolean isStoreLow) {
        this.isStoreLow = isStoreLow;
    }

    private Set<String> selectPublicationKeys(@Nullable Checkpoint newest, List<String> keys) throws IOException {
        // On a low disk, stalled flushes may be waiting for the space of the hold that only they can end.
        return (areFlushesStalled() && isStoreLow) || newest == null
                ? Set.of()
                : PublicationHold.selectHeldKeys(store, newest, keys);
    }

    private boolean areFlushesStalled() {
        long ts = view.getLatestCut().getTs();
        long flushedTs = IntStream.range(0, view.getPartitionCount())
                .mapToLong(partition -> view.getManifest(partition).getFlushedTs())
                .min()
                .orElse(0);
        if (flushedTs != minFlushedTs) {
            minFlushedTs = flushedTs;
            flushProgressTs = ts;
        }
        return RunningTime.fromView(view).computeAgeMicros(flushProgressTs, ts) > maxFlushStallMicros;
    }

    private @Nullable Checkpoint readNewestCheckpoint() throws IOException {
        Checkpoint known = written;
        return known == null ? Checkpoints.readNewest(store, _ -> {}) : known;
    }

    /** An unreadable checkpoint must not prevent its own replacement. */
    private @Nullable Checkpoint findPreviousCheckpoint() {
        try {
            return readNewestCheckpoint();
        } catch (IOException _) {
            return null;
        }
    }

    /** Segments that have not changed since {@code previous} have lost no snapshot, whatever the GC horizon has passed. */
    private static Checkpoint addOldestSnapshots(Checkpoint current, @Nullable Checkpoint previous) {
        Checkpoint.Builder checkpoint = current.toBuilder();
        for (PartitionManifest manifest : current.getManifestsList()) {
            int partition = manifest.getPartition();
            Checkpoint source = previous != null
                            && partition < previous.getManifestsCount()
                            && previous.getManifests(partition).getVersion() == manifest.getVersion()
                    ? previous
                    : current;
            checkpoint.addOldestSnapshotTimestamps(Checkpoints.getOldestSnapshotTs(source, partition));
        }
        return checkpoint.build();
    }
}
