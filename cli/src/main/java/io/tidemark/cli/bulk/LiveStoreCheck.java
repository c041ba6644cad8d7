package io.tidemark.cli.bulk;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Iterables;
import io.tidemark.api.proto.Collection;
import io.tidemark.cli.backup.StoredCheckpoint;
import io.tidemark.indexer.checkpoint.Checkpoints;
import io.tidemark.storage.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Tells the cluster's store from a copy, which has the same marker, without writing to it: only the store gets a checkpoint
 * with a load's new collection. One proof serves all loads of a process. Thread-safe.
 */
final class LiveStoreCheck {
    /** Covers the takeover of the checkpoints by another indexer. */
    static final Duration TIMEOUT = Duration.ofSeconds(50);

    private final Duration timeout;
    private final Stopwatch sinceFirstCall = Stopwatch.createUnstarted();
    private String newestKey = "";
    private Set<Creation> creations = Set.of();
    private boolean isConfirmed;

    /** Controllers on restored disks assign an id again. */
    private record Creation(long id, long ts) {
        Creation(Collection collection) {
            this(collection.getId(), collection.getCreatedTs());
        }
    }

    LiveStoreCheck(Duration timeout) {
        this.timeout = timeout;
    }

    /** Returns false while there is no proof, and throws once the timeout has passed without one. */
    synchronized boolean confirmStore(ObjectStore store, Collection loading) throws IOException {
        if (isConfirmed) {
            return true;
        }
        if (!sinceFirstCall.isRunning()) {
            sinceFirstCall.start();
        }
        String key = Iterables.getLast(Checkpoints.listKeys(store), "");
        if (!key.equals(newestKey)) {
            creations = StoredCheckpoint.readCheckpoint(store, key).stream()
                    .flatMap(checkpoint -> checkpoint.content().getCollectionsList().stream())
                    .map(Creation::new)
                    .collect(Collectors.toSet());
            newestKey = key;
        }
        isConfirmed = creations.contains(new Creation(loading));
        if (!isConfirmed && sinceFirstCall.elapsed().compareTo(timeout) >= 0) {
            throw new IOException("The object store got no checkpoint with the new collection within "
                    + timeout.toSeconds() + " s. Check that the indexers run, and that this machine's path or AWS_*"
                    + " variables name their store and not a copy");
        }
        return isConfirmed;
    }
}
