package io.tidemark.indexer.checkpoint;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import io.tidemark.api.proto.CatalogBackup;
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

/** The objects {@code catalog-<timestamp>}: a CRC-32C and a {@link CatalogBackup}. */
public final class CatalogBackups {
    static final int FORMAT_VERSION = 1;
    private static final String KEY_PREFIX = "catalog-";

    private CatalogBackups() {}

    /** Returns the newest backup that is not damaged, or null. */
    public static @Nullable CatalogBackup readNewest(ObjectStore store, Consumer<String> damagedKeyConsumer)
            throws IOException {
        for (String key : listKeys(store).reversed()) {
            CatalogBackup backup = readBackup(store, key);
            if (backup != null) {
                return backup;
            }
            damagedKeyConsumer.accept(key);
        }
        return null;
    }

    /** Returns null if the backup is damaged. */
    public static @Nullable CatalogBackup readBackup(ObjectStore store, String key) throws IOException {
        byte[] bytes = store.readObject(key);
        byte[] content = Arrays.copyOfRange(bytes, Math.min(bytes.length, Integer.BYTES), bytes.length);
        if (content.length == 0 || !Arrays.equals(bytes, addChecksum(content))) {
            return null;
        }
        CatalogBackup backup = CatalogBackup.parseFrom(content);
        if (backup.getFormatVersion() != FORMAT_VERSION) {
            throw new IOException(
                    key + " has format version " + backup.getFormatVersion() + "; expected " + FORMAT_VERSION);
        }
        return backup;
    }

    /** Returns the object keys of all segments of {@code backup}. */
    public static List<String> listSegmentKeys(CatalogBackup backup) {
        return backup.getManifestsList().stream()
                .flatMap(manifest -> ObjectKeys.listKeys(manifest.getSegmentsList()).stream())
                .toList();
    }

    /** Returns the oldest snapshot that the partition's segments are known to have. They always have that of their flush. */
    public static long getOldestSnapshotTs(CatalogBackup backup, int partition) {
        PartitionManifest manifest = backup.getManifests(partition);
        return backup.getOldestSnapshotTimestampsCount() > 0
                ? backup.getOldestSnapshotTimestamps(partition)
                : Math.min(Math.max(backup.getGcHorizonTs(), manifest.getGcHorizonTs()), manifest.getFlushedTs());
    }

    static void writeBackup(ObjectStore store, long ts, CatalogBackup backup, Path scratchDirectory)
            throws IOException {
        Path file = Files.createDirectories(scratchDirectory).resolve("catalog.tmp");
        try {
            store.putObjects(Map.of(formatKey(ts), Files.write(file, addChecksum(backup.toByteArray()))));
        } finally {
            Files.deleteIfExists(file);
        }
    }

    /** Returns the keys from oldest to newest. */
    public static List<String> listKeys(ObjectStore store) throws IOException {
        return store.listKeys(KEY_PREFIX).stream()
                .filter(key -> key.matches(KEY_PREFIX + "[0-9]{16}"))
                .toList();
    }

    public static String formatKey(long ts) {
        return String.format(Locale.ROOT, "%s%016d", KEY_PREFIX, ts);
    }

    private static byte[] addChecksum(byte[] content) {
        return Bytes.concat(Hashing.crc32c().hashBytes(content).asBytes(), content);
    }
}
