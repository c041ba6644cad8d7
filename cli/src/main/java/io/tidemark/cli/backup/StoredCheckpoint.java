package io.tidemark.cli.backup;

import io.tidemark.api.cluster.SegmentObject;
import io.tidemark.api.proto.Checkpoint;
import io.tidemark.indexer.checkpoint.Checkpoints;
import io.tidemark.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** A checkpoint and its object key. Keys sort by age. */
public record StoredCheckpoint(String key, Checkpoint content) {
    /** Returns empty if the object is missing or damaged. */
    public static Optional<StoredCheckpoint> readCheckpoint(ObjectStore store, String key) throws IOException {
        try {
            return Optional.ofNullable(Checkpoints.readCheckpoint(store, key))
                    .map(content -> new StoredCheckpoint(key, content));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        } catch (IOException failure) {
            throw new IOException("Cannot read the checkpoint " + key + ": " + failure.getMessage(), failure);
        }
    }

    /** Returns the newest intact checkpoint that meets {@code condition}. */
    public static Optional<StoredCheckpoint> findNewest(ObjectStore store, Predicate<Checkpoint> condition)
            throws IOException {
        return findNewest(store, Checkpoints.listKeys(store), condition);
    }

    /** Reads only {@code keys}, which are from oldest to newest. */
    public static Optional<StoredCheckpoint> findNewest(
            ObjectStore store, List<String> keys, Predicate<Checkpoint> condition) throws IOException {
        for (String key : keys.reversed()) {
            Optional<StoredCheckpoint> checkpoint = readCheckpoint(store, key);
            if (checkpoint.isPresent() && condition.test(checkpoint.get().content())) {
                return checkpoint;
            }
        }
        return Optional.empty();
    }

    /** Returns the cluster's timestamp when the checkpoint with this key was taken. */
    static long parseTs(String key) {
        return Long.parseLong(key.substring(key.lastIndexOf('-') + 1));
    }

    /** Returns true if this is the same backup as {@code other}, with some of the objects that the other omits. */
    boolean completesBackup(StoredCheckpoint other) {
        return key.equals(other.key)
                && content.getSnapshotTs() == other.content.getSnapshotTs()
                && content.getOmittedKeysCount() < other.content.getOmittedKeysCount()
                && Set.copyOf(other.content.getOmittedKeysList()).containsAll(content.getOmittedKeysList());
    }

    List<SegmentObject> listObjects() {
        return content.getManifestsList().stream()
                .flatMap(manifest -> SegmentObject.listObjects(manifest).stream())
                .toList();
    }
}
