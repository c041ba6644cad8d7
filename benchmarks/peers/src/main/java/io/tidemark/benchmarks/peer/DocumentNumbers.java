package io.tidemark.benchmarks.peer;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Numbers documents in order of first use, because a peer returns integer keys faster than strings. Thread-safe. */
final class DocumentNumbers {
    private final Map<String, Map<String, Integer>> numbersByCollection = new HashMap<>();
    private final List<String> ids = new ArrayList<>();

    synchronized int assignNumber(String collection, String id) {
        return numbersByCollection
                .computeIfAbsent(collection, _ -> new HashMap<>())
                .computeIfAbsent(id, _ -> {
                    ids.add(id);
                    return ids.size() - 1;
                });
    }

    synchronized String getId(int number) {
        return ids.get(number);
    }
}
