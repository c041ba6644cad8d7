package io.tidemark.cli.backup;

import com.google.common.collect.Iterables;
import io.tidemark.api.cluster.ClusterId;
import io.tidemark.api.cluster.SegmentObject;
import io.tidemark.api.proto.SegmentFile;
import io.tidemark.indexer.checkpoint.Checkpoints;
import io.tidemark.indexer.store.ObjectKeys;
import io.tidemark.storage.BackupMarker;
import io.tidemark.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * One run's view of a backup location. Open it before the run chooses a checkpoint.
 *
 * <p>Concurrent runs need no lock. A run deletes only objects that existed before its checkpoint and are not in it,
 * which no newer checkpoint can name. A run with an older checkpoint withdraws it if it finds the newer one; otherwise
 * the newer run finds it.
 */
public final class BackupLocation {
    private static final String STORE_MARKER_PREFIX = "cluster-v1-";

    private final ObjectStore store;
    private final Path temporaryDirectory;
    private final Map<String, Long> initialSizesByKey;
    private final List<String> initialCheckpointKeys;
    /** The objects of the initial checkpoints, which earlier runs have verified. */
    private final Map<String, SegmentFile> verifiedFilesByKey;
    /** The segment objects that are no newer than this run's latest checkpoint. */
    private final Set<String> deletionCandidates = new HashSet<>();

    /**
     * Marks an unused location as a backup of {@code clusterId}, and throws if the location has another use.
     *
     * @param temporaryDirectory one that no other run uses
     */
    public BackupLocation(ObjectStore store, ClusterId clusterId, Path temporaryDirectory) throws IOException {
        this.store = store;
        this.temporaryDirectory = temporaryDirectory;
        // Before the markers are listed, because every writer starts with its marker.
        initialCheckpointKeys = Checkpoints.listKeys(store);
        initialSizesByKey = store.listObjectSizes("");
        initialSizesByKey.keySet().stream()
                .filter(key -> ObjectKeys.parseAttemptId(key).isPresent())
                .forEach(deletionCandidates::add);
        markLocation(clusterId);
        verifiedFilesByKey = listFiles(initialCheckpointKeys);
    }

    /** Returns true if {@code store} is the cluster's store, or a copy of it. */
    public static boolean isStoreOf(ObjectStore store, ClusterId clusterId) throws IOException {
        return !store.listKeys(STORE_MARKER_PREFIX + clusterId).isEmpty();
    }

    private void markLocation(ClusterId clusterId) throws IOException {
        if (BackupMarker.listClusterIds(store).isEmpty()) {
            if (!deletionCandidates.isEmpty()
                    || !initialCheckpointKeys.isEmpty()
                    || !store.listKeys(STORE_MARKER_PREFIX).isEmpty()) {
                throw new IOException("--to is a cluster's object store, or a copy of one; pass an empty location or an"
                        + " earlier backup");
            }
            BackupMarker.writeMarker(store, clusterId, temporaryDirectory);
        }
        for (ClusterId ownerId : BackupMarker.listClusterIds(store)) {
            if (!ownerId.equals(clusterId)) {
                throw new IOException("--to is a backup of cluster " + ownerId + ", but --url is of cluster "
                        + clusterId + "; each cluster needs its own directory or prefix");
            }
        }
    }

    ObjectStore getStore() {
        return store;
    }

    /**
     * Throws unless the checkpoint continues the earlier backups. Controllers on restored disks use object keys again.
     */
    void beginCheckpoint(StoredCheckpoint checkpoint) throws IOException {
        String newestKey = Iterables.getLast(initialCheckpointKeys, "");
        if (newestKey.compareTo(checkpoint.key()) > 0) {
            throw createOtherHistoryFailure(newestKey + " is newer than the cluster's " + checkpoint.key());
        }
        for (SegmentObject object : checkpoint.listObjects()) {
            SegmentFile earlier = verifiedFilesByKey.getOrDefault(object.getKey(), object.file());
            if (earlier.getChecksum() != object.file().getChecksum()
                    || earlier.getSizeBytes() != object.file().getSizeBytes()) {
                throw createOtherHistoryFailure(object.getKey() + " differs from the cluster's");
            }
            deletionCandidates.add(object.getKey());
        }
    }

    private static IOException createOtherHistoryFailure(String finding) {
        return new IOException(
                "--to has a history that the cluster does not continue: its " + finding + ". Pass a new location");
    }

    /** Returns true if the location had the object's key and size at the start. */
    boolean hadObject(SegmentObject object) {
        return initialSizesByKey.getOrDefault(object.getKey(), -1L)
                == object.file().getSizeBytes();
    }

    boolean wasVerified(SegmentObject object) {
        return verifiedFilesByKey.containsKey(object.getKey());
    }

    /**
     * Makes the backup visible. Returns {@code checkpoint}, or the newer one of a concurrent run that stands in for it.
     */
    StoredCheckpoint commitCheckpoint(StoredCheckpoint checkpoint) throws IOException {
        StoredCheckpoint newest = selectNewest(checkpoint);
        if (newest.equals(checkpoint)) {
            Checkpoints.writeCheckpoint(
                    store, StoredCheckpoint.parseTs(checkpoint.key()), checkpoint.content(), temporaryDirectory);
            boolean isIntact = StoredCheckpoint.readCheckpoint(store, checkpoint.key())
                    .filter(checkpoint::equals)
                    .isPresent();
            newest = selectNewest(checkpoint);
            if (!newest.equals(checkpoint)) {
                store.deleteObjects(List.of(checkpoint.key()));
            } else if (!isIntact) {
                throw new IOException("--to did not return the content that was written to " + checkpoint.key());
            }
        }
        return newest;
    }

    private StoredCheckpoint selectNewest(StoredCheckpoint checkpoint) throws IOException {
        return StoredCheckpoint.findNewest(store, _ -> true)
                .filter(stored -> stored.key().compareTo(checkpoint.key()) > 0)
                .orElse(checkpoint);
    }

    /**
     * Deletes the checkpoints that are over {@code retention} older than {@code committed}, then the objects that no other names,
     * and what interrupted runs have left. Returns the number of deleted checkpoints.
     *
     * @param sourceKeys the objects of the cluster's store, which a concurrent run may be uploading
     */
    public int deleteExpiredBackups(StoredCheckpoint committed, Duration retention, Set<String> sourceKeys)
            throws IOException {
        long oldestRetainedTs = StoredCheckpoint.parseTs(committed.key()) - TimeUnit.MICROSECONDS.convert(retention);
        List<String> expiredKeys = Checkpoints.listKeys(store).stream()
                .filter(key -> StoredCheckpoint.parseTs(key) < oldestRetainedTs)
                .toList();
        store.deleteObjects(expiredKeys);
        Set<String> retainedKeys =
                new HashSet<>(listFiles(Checkpoints.listKeys(store)).keySet());
        // A concurrent run may have replaced this checkpoint since the listing.
        committed.listObjects().forEach(object -> retainedKeys.add(object.getKey()));
        store.deleteObjects(deletionCandidates.stream()
                .filter(key -> !retainedKeys.contains(key))
                .toList());
        store.abortUploads(key -> !sourceKeys.contains(key));
        return expiredKeys.size();
    }

    private Map<String, SegmentFile> listFiles(List<String> checkpointKeys) throws IOException {
        Map<String, SegmentFile> filesByKey = new HashMap<>();
        for (String key : checkpointKeys) {
            StoredCheckpoint.readCheckpoint(store, key)
                    .ifPresent(checkpoint ->
                            checkpoint.listObjects().forEach(object -> filesByKey.put(object.getKey(), object.file())));
        }
        return filesByKey;
    }
}
