package io.tidemark.indexer.repair;

import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.proto.Checkpoint;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.indexer.checkpoint.Checkpoints;
import io.tidemark.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.IOFunction;
import org.jspecify.annotations.Nullable;

/** The checkpoints of the cluster's history on which a repair can build. */
record RepairCheckpoints(ObjectStore store, BackupSource backup, ClusterView view) {
    interface Attempt<T> {
        @Nullable
        T tryCheckpoint(String key, Checkpoint checkpoint) throws IOException;
    }

    /**
     * Passes the keys and checkpoints from before {@code endTs} to {@code attempt}, from the newest on, first the store's and then
     * the backup's. Returns the first result that is not null.
     *
     * @throws IOException if there is none, and one of the store's checkpoints was unreadable
     */
    <T> @Nullable T tryCheckpoints(long endTs, Attempt<T> attempt) throws IOException {
        List<IOException> readFailures = new ArrayList<>();
        T result = tryKeys(Checkpoints.listKeys(store), endTs, key -> readStored(key, readFailures), attempt);
        if (result == null) {
            result = tryKeys(backup.listCheckpointKeys(), endTs, backup::readCheckpoint, attempt);
        }
        if (result == null && !readFailures.isEmpty()) {
            throw readFailures.getFirst();
        }
        return result;
    }

    /** Release 0.5.0 recorded only the last write. Its later, idle flushes may be of a history that a restore has abandoned. */
    private static Checkpoint limitToKnownHistory(Checkpoint checkpoint) {
        if (!checkpoint.getClusterId().isEmpty()) {
            return checkpoint;
        }
        Checkpoint.Builder limited = checkpoint.toBuilder();
        for (PartitionManifest.Builder manifest : limited.getManifestsBuilderList()) {
            manifest.setFlushedTs(Math.min(
                    manifest.getFlushedTs(), Math.max(checkpoint.getLastWrite().getTs(), manifest.getLossTs())));
        }
        return limited.build();
    }

    private @Nullable Checkpoint readStored(String key, List<IOException> readFailures) {
        try {
            return Checkpoints.readCheckpoint(store, key);
        } catch (NoSuchFileException _) {
            return null;
        } catch (IOException e) {
            readFailures.add(new IOException("Cannot read object " + key + "; delete it if that lasts: " + e));
            return null;
        }
    }

    private <T> @Nullable T tryKeys(
            List<String> keys, long endTs, IOFunction<String, @Nullable Checkpoint> reader, Attempt<T> attempt)
            throws IOException {
        String endKey = Checkpoints.formatKey(endTs);
        for (String key : keys.reversed()) {
            Checkpoint checkpoint = key.compareTo(endKey) < 0 ? reader.apply(key) : null;
            T result = checkpoint != null && Checkpoints.isInHistory(checkpoint, view)
                    ? attempt.tryCheckpoint(key, limitToKnownHistory(checkpoint))
                    : null;
            if (result != null) {
                return result;
            }
        }
        return null;
    }
}
