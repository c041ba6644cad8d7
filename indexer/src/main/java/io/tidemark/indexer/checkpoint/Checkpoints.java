package io.tidemark.indexer.checkpoint;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import io.tidemark.api.cluster.ClusterId;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.Epochs;
import io.tidemark.api.cluster.PartialRepairs;
import io.tidemark.api.proto.Checkpoint;
import io.tidemark.api.proto.EpochHistory;
import io.tidemark.api.proto.HistoryPosition;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.indexer.store.ObjectKeys;
import io.tidemark.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The objects {@code catalog-<timestamp>}: a CRC-32C and a {@link Checkpoint}. */
public final class Checkpoints {
    /** Releases up to 0.6.0 write version 1, and refuse any other. Later versions only add fields. */
    public static final int FORMAT_VERSION = 2;

    private static final String KEY_PREFIX = "catalog-";

    private Checkpoints() {}

    /** Returns the newest checkpoint that is not damaged, or null. */
    public static @Nullable Checkpoint readNewest(ObjectStore store, Consumer<String> damagedKeyConsumer)
            throws IOException {
        for (String key : listKeys(store).reversed()) {
            Checkpoint checkpoint = readCheckpoint(store, key);
            if (checkpoint != null) {
                return checkpoint;
            }
            damagedKeyConsumer.accept(key);
        }
        return null;
    }

    /** Returns null if the checkpoint is damaged. */
    public static @Nullable Checkpoint readCheckpoint(ObjectStore store, String key) throws IOException {
        byte[] bytes = store.readObject(key);
        byte[] content = Arrays.copyOfRange(bytes, Math.min(bytes.length, Integer.BYTES), bytes.length);
        if (content.length == 0 || !Arrays.equals(bytes, addChecksum(content))) {
            return null;
        }
        Checkpoint checkpoint = Checkpoint.parseFrom(content);
        if (checkpoint.getFormatVersion() < 1 || checkpoint.getFormatVersion() > FORMAT_VERSION) {
            throw new IOException(key + " has format version " + checkpoint.getFormatVersion()
                    + "; this release reads 1 to " + FORMAT_VERSION);
        }
        return checkpoint;
    }

    /** Returns false if {@code checkpoint} may be of another cluster, or of a history that a rollback has abandoned. */
    public static boolean isInHistory(Checkpoint checkpoint, ClusterView view) {
        EpochHistory history = view.getEpochHistory();
        if (checkpoint.getClusterId().isEmpty()) {
            // An epoch's id is random, so it identifies the cluster too. Release 0.4.0 recorded none.
            HistoryPosition lastWrite = checkpoint.getLastWrite();
            return lastWrite.getEpochId() != 0
                    && lastWrite.getEpochId() == Epochs.findEpochId(history, lastWrite.getTs());
        }
        return checkpoint
                        .getClusterId()
                        .equals(ClusterId.fromCursorKey(view.getCursorKey()).text())
                && !Epochs.lacksPosition(history, checkpoint.getPosition());
    }

    /** Returns the object keys of all segments of {@code checkpoint}. */
    public static List<String> listSegmentKeys(Checkpoint checkpoint) {
        return checkpoint.getManifestsList().stream()
                .flatMap(manifest -> ObjectKeys.listKeys(PartialRepairs.listAllSegments(manifest)).stream())
                .toList();
    }

    /** Returns the newest snapshot that all partitions have flushed. */
    public static long getMinFlushedTs(Checkpoint checkpoint) {
        return checkpoint.getManifestsList().stream()
                .mapToLong(PartitionManifest::getFlushedTs)
                .min()
                .orElseThrow();
    }

    /** Returns the oldest snapshot that the partition's segments are known to have. They always have that of their flush. */
    public static long getOldestSnapshotTs(Checkpoint checkpoint, int partition) {
        PartitionManifest manifest = checkpoint.getManifests(partition);
        return checkpoint.getOldestSnapshotTimestampsCount() > 0
                ? checkpoint.getOldestSnapshotTimestamps(partition)
                : Math.min(Math.max(checkpoint.getGcHorizonTs(), manifest.getGcHorizonTs()), manifest.getFlushedTs());
    }

    public static void writeCheckpoint(ObjectStore store, long ts, Checkpoint checkpoint, Path scratchDirectory)
            throws IOException {
        writeCheckpoint(store, formatKey(ts), checkpoint, scratchDirectory);
    }

    static void writeCheckpoint(ObjectStore store, String key, Checkpoint checkpoint, Path scratchDirectory)
            throws IOException {
        Path file = Files.createDirectories(scratchDirectory).resolve("catalog.tmp");
        try {
            store.putObjects(Map.of(key, Files.write(file, addChecksum(checkpoint.toByteArray()))));
        } finally {
            Files.deleteIfExists(file);
        }
    }

    /** Returns the keys from oldest to newest. */
    public static List<String> listKeys(ObjectStore store) throws IOException {
        return store.listKeys(KEY_PREFIX).stream().filter(Checkpoints::isKey).toList();
    }

    public static boolean isKey(String key) {
        return key.matches(KEY_PREFIX + "[0-9]{16}");
    }

    public static String formatKey(long ts) {
        return String.format(Locale.ROOT, "%s%016d", KEY_PREFIX, ts);
    }

    /** The inverse of {@link #formatKey}. */
    public static long parseTs(String key) {
        return Long.parseLong(key.substring(KEY_PREFIX.length()));
    }

    private static byte[] addChecksum(byte[] content) {
        return Bytes.concat(Hashing.crc32c().hashBytes(content).asBytes(), content);
    }
}
