package io.tidemark.indexer;

import io.tidemark.api.proto.CatalogBackup;
import io.tidemark.node.Settings;
import io.tidemark.storage.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the catalog backup that was the newest at the start of each minute, and its segments, for {@link
 * Settings#computeStoreCopyHold}. A copy of the store that begins within that minute then has all that {@code tidemark
 * recover} needs. The choice depends only on the keys, so all indexers agree on it. Not thread-safe.
 */
final class CatalogBackupHold {
    private static final long INTERVAL_MICROS = TimeUnit.MICROSECONDS.convert(Settings.STORE_COPY_MARGIN);

    private final ObjectStore store;
    private final long durationMicros;
    private final Map<String, List<String>> segmentKeysByBackupKey = new HashMap<>();

    CatalogBackupHold(ObjectStore store, Duration duration) {
        this.store = store;
        this.durationMicros = TimeUnit.MICROSECONDS.convert(duration);
    }

    /** Returns those of {@code backupKeys} that are held at {@code ts}. The oldest stands in for the minutes before it. */
    Set<String> selectBackupKeys(List<String> backupKeys, long ts) {
        NavigableSet<String> keys = new TreeSet<>(backupKeys);
        Set<String> heldKeys = new HashSet<>();
        for (long startTs = ts - ts % INTERVAL_MICROS;
                startTs > ts - durationMicros && !keys.isEmpty();
                startTs -= INTERVAL_MICROS) {
            heldKeys.add(Objects.requireNonNullElse(keys.floor(CatalogBackups.formatKey(startTs)), keys.first()));
        }
        return heldKeys;
    }

    /** Returns the object keys of the segments that are held at {@code ts}. */
    List<String> listSegmentKeys(long ts) throws IOException {
        Set<String> heldKeys = selectBackupKeys(CatalogBackups.listKeys(store), ts);
        segmentKeysByBackupKey.keySet().retainAll(heldKeys);
        for (String key : heldKeys) {
            if (!segmentKeysByBackupKey.containsKey(key)) {
                CatalogBackup backup = CatalogBackups.readBackup(store, key);
                segmentKeysByBackupKey.put(key, backup == null ? List.of() : CatalogBackups.listSegmentKeys(backup));
            }
        }
        return segmentKeysByBackupKey.values().stream().flatMap(List::stream).toList();
    }
}
