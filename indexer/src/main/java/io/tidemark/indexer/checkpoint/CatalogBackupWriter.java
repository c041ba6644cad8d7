package io.tidemark.indexer.checkpoint;

import com.google.common.collect.Iterables;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.DamagedSegment;
import io.tidemark.api.proto.CatalogBackup;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Copies the collections and manifests to the object store, for {@code tidemark recover}. Each backup has a new key, so a
 * replaced indexer cannot overwrite a later one. One thread calls {@link #needsTakeover} and {@link #updateBackup}, which
 * delete nothing, and another may call the remaining methods.
 */
public final class CatalogBackupWriter {
    /** Replaces a backup that was lost from the store of an idle cluster. */
    private static final long REWRITE_INTERVAL_MICROS = TimeUnit.MINUTES.toMicros(5);
    /** An older backup stands in for a damaged one, for as long as replaced segments exist. */
    private static final long RETENTION_MICROS = TimeUnit.MINUTES.toMicros(1);

    private static final long TAKEOVER_TIMEOUT_MICROS = TimeUnit.SECONDS.toMicros(30);

    private final ClusterView view;
    private final ObjectStore store;
    private final Path scratchDirectory;
    private final CatalogBackupHold hold;
    private final long createdTs;
    /** The timestamp before which backups have expired, or 0 if those are deleted. */
    private final AtomicLong expiredBeforeTs = new AtomicLong();
    /** The latest copy of the view, which may be in an upload. Guarded by this. */
    private CatalogBackup captured = CatalogBackup.getDefaultInstance();

    private volatile @Nullable CatalogBackup written;
    private long writtenTs;

    public CatalogBackupWriter(ClusterView view, ObjectStore store, Path scratchDirectory, Duration storeCopyHold) {
        this.view = view;
        this.store = store;
        this.scratchDirectory = scratchDirectory;
        this.hold = new CatalogBackupHold(store, storeCopyHold);
        this.createdTs = view.getLatestCut().getTs();
    }

    /** Returns those of {@code releasedKeys} that neither the newest backup nor a held one needs. It writes nothing, so a full store is still collected. */
    public List<String> selectDeletableKeys(List<String> releasedKeys) throws IOException {
        if (releasedKeys.isEmpty()) {
            return releasedKeys;
        }
        // In this order, a backup that is uploaded and superseded meanwhile is not missed.
        Set<String> neededKeys = new HashSet<>(CatalogBackups.listSegmentKeys(getCapturedView()));
        CatalogBackup newest = readNewestBackup();
        neededKeys.addAll(hold.listSegmentKeys(view.getLatestCut().getTs()));
        neededKeys.addAll(listRepairSourceKeys());
        if (newest != null) {
            neededKeys.addAll(CatalogBackups.listSegmentKeys(newest));
        }
        return releasedKeys.stream().filter(key -> !neededKeys.contains(key)).toList();
    }

    /** Returns the object keys of the segments that a rebuild of history may need. */
    public Set<String> listRepairSourceKeys() throws IOException {
        long holdTs = findBackupHoldTs(view);
        Set<String> segmentKeys = new HashSet<>();
        for (String key : holdTs == 0 ? List.<String>of() : CatalogBackups.listKeys(store)) {
            CatalogBackup backup =
                    key.compareTo(CatalogBackups.formatKey(holdTs)) < 0 ? CatalogBackups.readBackup(store, key) : null;
            if (backup != null) {
                segmentKeys.addAll(CatalogBackups.listSegmentKeys(backup));
            }
        }
        return segmentKeys;
    }

    /** Returns true unless another indexer has recently written the newest backup. */
    public boolean needsTakeover() throws IOException {
        String oldestRecentKey = CatalogBackups.formatKey(view.getLatestCut().getTs() - TAKEOVER_TIMEOUT_MICROS);
        String newestKey = Iterables.getLast(CatalogBackups.listKeys(store), CatalogBackups.formatKey(createdTs));
        return newestKey.compareTo(oldestRecentKey) < 0 || newestKey.equals(CatalogBackups.formatKey(writtenTs));
    }

    /** Writes a backup if the view has changed. */
    public void updateBackup() throws IOException {
        long ts = view.getLatestCut().getTs();
        CatalogBackup current = captureView();
        if (written != null
                && ts - writtenTs < REWRITE_INTERVAL_MICROS
                && written.getLastWrite().equals(current.getLastWrite())
                && written.getCollectionsList().equals(current.getCollectionsList())
                && written.getManifestsList().equals(current.getManifestsList())) {
            return;
        }
        CatalogBackup backup = addOldestSnapshots(current, findPreviousBackup());
        // After a failure, either backup can be the newest.
        written = null;
        CatalogBackups.writeBackup(store, ts, backup, scratchDirectory);
        expiredBeforeTs.set(Math.min(writtenTs, ts - RETENTION_MICROS));
        written = backup;
        writtenTs = ts;
    }

    private synchronized CatalogBackup captureView() {
        // The view is live. In this order, the horizon and the drops are at least those that the segments have applied.
        captured = CatalogBackup.newBuilder()
                .setFormatVersion(CatalogBackups.FORMAT_VERSION)
                .addAllManifests(IntStream.range(0, view.getPartitionCount())
                        .mapToObj(view::getManifest)
                        .toList())
                .setGcHorizonTs(view.getGcHorizonTs())
                .addAllCollections(view.listCollections(""))
                .setLastWrite(view.getLastWrite())
                .build();
        return captured;
    }

    private synchronized CatalogBackup getCapturedView() {
        return captured;
    }

    /** Deletes the backups that {@link #updateBackup} has superseded, unless they are held. */
    public void deleteExpiredBackups() throws IOException {
        long beforeTs = expiredBeforeTs.get();
        if (beforeTs <= 0) {
            return;
        }
        String oldestRetainedKey = CatalogBackups.formatKey(beforeTs);
        List<String> keys = CatalogBackups.listKeys(store);
        Set<String> heldKeys = hold.selectBackupKeys(keys, view.getLatestCut().getTs());
        String firstUnheldKey = CatalogBackups.formatKey(findBackupHoldTs(view));
        List<String> expiredKeys = keys.stream()
                .filter(key -> key.compareTo(firstUnheldKey) >= 0)
                .filter(key -> key.compareTo(oldestRetainedKey) < 0 && !heldKeys.contains(key))
                .toList();
        if (!expiredKeys.isEmpty()) {
            store.deleteObjects(expiredKeys);
        }
        expiredBeforeTs.compareAndSet(beforeTs, 0);
    }

    private @Nullable CatalogBackup readNewestBackup() throws IOException {
        CatalogBackup known = written;
        return known == null ? CatalogBackups.readNewest(store, _ -> {}) : known;
    }

    /** An unreadable backup must not prevent its own replacement. */
    private @Nullable CatalogBackup findPreviousBackup() {
        try {
            return readNewestBackup();
        } catch (IOException _) {
            return null;
        }
    }

    /** Segments that have not changed since {@code previous} have lost no snapshot, whatever the GC horizon has passed. */
    private static CatalogBackup addOldestSnapshots(CatalogBackup current, @Nullable CatalogBackup previous) {
        CatalogBackup.Builder backup = current.toBuilder();
        for (PartitionManifest manifest : current.getManifestsList()) {
            int partition = manifest.getPartition();
            CatalogBackup source = previous != null
                            && partition < previous.getManifestsCount()
                            && previous.getManifests(partition).getVersion() == manifest.getVersion()
                    ? previous
                    : current;
            backup.addOldestSnapshotTimestamps(CatalogBackups.getOldestSnapshotTs(source, partition));
        }
        return backup.build();
    }

    /** Returns the timestamp before which a running repair may need the catalog backups and their segments, or 0. */
    private static long findBackupHoldTs(ClusterView view) {
        return DamagedSegment.listSegments(view).stream()
                .filter(segment -> segment.isHistory() && !segment.isLost())
                .mapToLong(segment -> segment.damage().getDetectedTs())
                .max()
                .orElse(0);
    }
}
