package io.tidemark.storage;

import java.io.IOException;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Collects the errors of single keys, so that a deletion continues with the other keys. */
final class DeletionFailures {
    interface Deletion {
        void run() throws IOException;
    }

    private final NavigableMap<String, String> reasonsByKey = new TreeMap<>();

    void runDeletion(String key, Deletion deletion) {
        try {
            deletion.run();
        } catch (IOException failure) {
            addFailure(key, failure.toString());
        }
    }

    void addFailure(String key, String reason) {
        reasonsByKey.put(key, reason);
    }

    void throwIfAny(String location) throws PartialDeletionException {
        if (!reasonsByKey.isEmpty()) {
            throw new PartialDeletionException(
                    "Cannot delete " + reasonsByKey.size() + " keys in " + location + "; the first is "
                            + reasonsByKey.firstKey() + ": " + reasonsByKey.get(reasonsByKey.firstKey()),
                    reasonsByKey.keySet());
        }
    }
}
