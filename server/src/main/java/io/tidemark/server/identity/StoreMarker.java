package io.tidemark.server.identity;

import io.tidemark.api.cluster.ClusterId;
import io.tidemark.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An empty object whose key names the cluster that owns the store. It has no content that damage could change.
 *
 * @param storeId tells apart two stores that indexers of one new cluster marked; the controller accepts only one
 */
record StoreMarker(ClusterId clusterId, long storeId) {
    private static final String PREFIX = "cluster-v1-";
    private static final Pattern KEY = Pattern.compile(PREFIX + "(" + ClusterId.REGEX + ")-([0-9]{1,18})");

    static List<StoreMarker> listMarkers(ObjectStore store) throws IOException {
        return store.listKeys(PREFIX).stream()
                .map(KEY::matcher)
                .filter(Matcher::matches)
                .map(key -> new StoreMarker(new ClusterId(key.group(1)), Long.parseLong(key.group(2))))
                .toList();
    }

    String getKey() {
        return PREFIX + clusterId + "-" + storeId;
    }

    boolean existsIn(ObjectStore store) throws IOException {
        try {
            store.readObject(getKey());
            return true;
        } catch (NoSuchFileException _) {
            return false;
        }
    }

    void writeTo(ObjectStore store, Path scratchDirectory) throws IOException {
        Path emptyFile = Files.createTempFile(scratchDirectory, "marker", null);
        try {
            store.putObjects(Map.of(getKey(), emptyFile));
        } finally {
            Files.delete(emptyFile);
        }
    }
}
