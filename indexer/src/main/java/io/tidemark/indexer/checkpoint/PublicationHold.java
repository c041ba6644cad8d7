package io.tidemark.indexer.checkpoint;

import com.google.common.collect.Comparators;
import io.tidemark.api.CollectionNames;
import io.tidemark.api.cluster.Partitioning;
import io.tidemark.api.proto.Checkpoint;
import io.tidemark.api.proto.Collection;
import io.tidemark.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * A checkpoint cannot restore a collection whose publication its partitions have not flushed. For each such collection of the
 * newest checkpoint, this selects the checkpoints back to one that can restore its predecessor. Flushes end the hold, so it delays no erasure for good.
 */
final class PublicationHold {
    private final ObjectStore store;
    private final Checkpoint newest;
    private final NavigableSet<String> keys;
    private final Map<String, Checkpoint> checkpointsByKey = new HashMap<>();
    private final Set<String> heldKeys = new HashSet<>();

    private PublicationHold(ObjectStore store, Checkpoint newest, List<String> keys) {
        this.store = store;
        this.newest = newest;
        this.keys = new TreeSet<>(keys);
    }

    /** Returns a subset of {@code keys}. */
    static Set<String> selectHeldKeys(ObjectStore store, Checkpoint newest, List<String> keys) throws IOException {
        PublicationHold hold = new PublicationHold(store, newest, keys);
        for (Collection collection : newest.getCollectionsList()) {
            if (isVisible(collection) && !isFlushed(collection, newest)) {
                hold.addPredecessors(collection, Checkpoints.formatKey(collection.getPublishedTs()));
            }
        }
        return hold.heldKeys;
    }

    private void addPredecessors(Collection published, String endKey) throws IOException {
        for (String key : keys.headSet(endKey, false).reversed()) {
            Checkpoint checkpoint = readCheckpoint(key);
            // A checkpoint's content can be slightly newer than its key.
            if (checkpoint.getManifestsCount() == 0
                    || checkpoint.getCollectionsList().contains(published)) {
                continue;
            }
            heldKeys.add(key);
            for (Collection earlier : checkpoint.getCollectionsList()) {
                if (isVisible(earlier)
                        && (earlier.getName().equals(published.getName()) || earlier.getId() == published.getId())
                        && !isFlushed(earlier, checkpoint)
                        && !isFlushed(published, newest)) {
                    addPredecessors(earlier, Comparators.min(Checkpoints.formatKey(earlier.getPublishedTs()), key));
                }
            }
            return;
        }
    }

    /** Returns the default instance for a missing or damaged checkpoint. */
    private Checkpoint readCheckpoint(String key) throws IOException {
        Checkpoint checkpoint = checkpointsByKey.get(key);
        if (checkpoint == null) {
            try {
                checkpoint = Optional.ofNullable(Checkpoints.readCheckpoint(store, key))
                        .orElse(Checkpoint.getDefaultInstance());
            } catch (NoSuchFileException _) {
                checkpoint = Checkpoint.getDefaultInstance();
            }
            checkpointsByKey.put(key, checkpoint);
        }
        return checkpoint;
    }

    private static boolean isVisible(Collection collection) {
        return !CollectionNames.isHidden(collection.getName());
    }

    private static boolean isFlushed(Collection collection, Checkpoint checkpoint) {
        return collection.getPublishedTs() == 0
                || Arrays.stream(Partitioning.listPartitions(collection, checkpoint.getManifestsCount()))
                        .allMatch(partition ->
                                checkpoint.getManifests(partition).getFlushedTs() >= collection.getPublishedTs());
    }
}
