package io.tidemark.client;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The {@code epoch_id} of the latest feed pages, by their {@code through_ts}. Thread-safe. */
final class FeedEpochs {
    private static final int MAX_PAGE_COUNT = 16_384;

    private final SequencedMap<Long, String> epochIdsByTs = new LinkedHashMap<>();

    synchronized void recordPage(ChangesResponse page) {
        if (page.epochId() != null) {
            epochIdsByTs.putLast(page.throughTs(), page.epochId());
        }
        if (epochIdsByTs.size() > MAX_PAGE_COUNT) {
            epochIdsByTs.pollFirstEntry();
        }
    }

    synchronized @Nullable String findEpochId(long throughTs) {
        return epochIdsByTs.get(throughTs);
    }
}
