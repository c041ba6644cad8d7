package io.tidemark.cli.bulk;

import io.tidemark.client.CollectionSettings;
import org.jspecify.annotations.Nullable;

/**
 * One worker's description of a load. All but {@code workerIndex} must be the same for all of its workers.
 *
 * @param loadId null for a load of one worker, which no other can join
 */
public record LoadRequest(
        String collection,
        CollectionSettings settings,
        boolean replaces,
        @Nullable String origin,
        @Nullable String loadId,
        int workerIndex,
        int workerCount) {
    public static LoadRequest forOneWorker(
            String collection, CollectionSettings settings, boolean replaces, @Nullable String origin) {
        return new LoadRequest(collection, settings, replaces, origin, null, 0, 1);
    }
}
