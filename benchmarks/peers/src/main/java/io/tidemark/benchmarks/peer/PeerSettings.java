package io.tidemark.benchmarks.peer;

import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** A peer's tuning options. journal/peers.md has the measurements behind the defaults. */
record PeerSettings(Map<String, String> values) {
    static PeerSettings applyOverrides(Map<String, String> defaults, Map<String, String> overrides) {
        Map<String, String> values = new TreeMap<>(defaults);
        overrides.forEach((key, value) -> {
            if (values.replace(key, value) == null) {
                throw new IllegalArgumentException("--peer-set " + key + " is not one of " + values.keySet());
            }
        });
        return new PeerSettings(values);
    }

    String getString(String key) {
        return Objects.requireNonNull(values.get(key), key);
    }

    int getInteger(String key) {
        return Integer.parseInt(getString(key));
    }

    /** Returns a file name for the settings that are fixed when the index is built. */
    String formatIndexName() {
        StringBuilder name = new StringBuilder("index");
        values.forEach((key, value) -> name.append(key.startsWith("index.") ? "-" + value : ""));
        return name.toString();
    }
}
