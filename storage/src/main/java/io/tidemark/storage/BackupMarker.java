package io.tidemark.storage;

import io.tidemark.api.cluster.ClusterId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** The empty object {@code backup-v1-<cluster id>}. No node may change a location that has one. */
public final class BackupMarker {
    private static final String PREFIX = "backup-v1-";

    private BackupMarker() {}

    /** Returns the clusters of which {@code store} is a backup. */
    public static List<ClusterId> listClusterIds(ObjectStore store) throws IOException {
        return store.listKeys(PREFIX).stream()
                .map(key -> key.substring(PREFIX.length()))
                .filter(text -> text.matches(ClusterId.REGEX))
                .map(ClusterId::new)
                .toList();
    }

    public static void deleteMarker(ObjectStore store, ClusterId clusterId) throws IOException {
        store.deleteObjects(List.of(PREFIX + clusterId));
    }

    public static void writeMarker(ObjectStore store, ClusterId clusterId, Path temporaryDirectory) throws IOException {
        writeEmptyObject(store, PREFIX + clusterId, temporaryDirectory);
    }

    public static void writeEmptyObject(ObjectStore store, String key, Path temporaryDirectory) throws IOException {
        Path emptyFile = Files.createTempFile(temporaryDirectory, "marker", null);
        try {
            store.putObjects(Map.of(key, emptyFile));
        } finally {
            Files.delete(emptyFile);
        }
    }
}
