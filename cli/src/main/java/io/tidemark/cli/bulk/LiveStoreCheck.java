package io.tidemark.cli.bulk;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.collect.Iterables;
import io.tidemark.api.proto.Checkpoint;
import io.tidemark.api.proto.Collection;
import io.tidemark.cli.backup.StoredCheckpoint;
import io.tidemark.indexer.checkpoint.Checkpoints;
import io.tidemark.storage.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Tells the cluster's store from a copy, which has the same marker, without writing to it: only the store gets a checkpoint
 * with a load's new collection. Each load needs its own proof, because the store can move. Thread-safe.
 */
final class LiveStoreCheck {
    /** Covers the takeover of the checkpoints by another indexer. */
    static final Duration TIMEOUT = Duration.ofSeconds(50);

    /** After one timeout, and until the next proof, the loads of a process wait only for this fraction of it. */
    private static final int REPEATED_TIMEOUT_DIVISOR = 10;

    private final Duration timeout;
    private final Ticker ticker;
    private final Map<Creation, Stopwatch> waitTimesByCreation = new HashMap<>();
    private boolean hasTimedOut;

    private final Set<Creation> confirmed = new HashSet<>();
    private String newestKey = "";
    private Set<Creation> creations = Set.of();
    private String backupLocation = "";

    /** Controllers on restored disks assign an id again. */
    private record Creation(long id, long ts) {
        Creation(Collection collection) {
            this(collection.getId(), collection.getCreatedTs());
        }
    }

    LiveStoreCheck(Duration timeout) {
        this(timeout, Ticker.systemTicker());
    }

    LiveStoreCheck(Duration timeout, Ticker ticker) {
        this.ticker = ticker;
        this.timeout = timeout;
    }

    /** Returns the indexers' {@code backup_location}, which is empty if they have none. Valid after a proof. */
    synchronized String getBackupLocation() {
        return backupLocation;
    }

    /** Returns false while there is no proof, and throws once the timeout has passed without one. */
    synchronized boolean confirmStore(ObjectStore store, Collection loading) throws IOException {
        Creation creation = new Creation(loading);
        if (confirmed.contains(creation)) {
            return true;
        }
        String key = Iterables.getLast(Checkpoints.listKeys(store), "");
        if (!key.equals(newestKey)) {
            Optional<Checkpoint> newest =
                    StoredCheckpoint.readCheckpoint(store, key).map(StoredCheckpoint::content);
            newest.ifPresent(checkpoint -> backupLocation = checkpoint.getBackupLocation());
            creations = newest.stream()
                    .flatMap(checkpoint -> checkpoint.getCollectionsList().stream())
                    .map(Creation::new)
                    .collect(Collectors.toSet());
            newestKey = key;
        }
        if (creations.contains(creation)) {
            confirmed.add(creation);
            hasTimedOut = false;
            return true;
        }
        Duration limit = hasTimedOut ? timeout.dividedBy(REPEATED_TIMEOUT_DIVISOR) : timeout;
        Stopwatch waitTime = waitTimesByCreation.computeIfAbsent(creation, _ -> Stopwatch.createStarted(ticker));
        if (waitTime.elapsed().compareTo(limit) >= 0) {
            hasTimedOut = true;
            throw new IOException("The object store got no checkpoint with the new collection within "
                    + limit.toSeconds() + " s. Check that the indexers run, and that this machine's path or AWS_*"
                    + " variables name their store and not a copy");
        }
        return false;
    }
}
