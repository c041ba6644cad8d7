package io.tidemark.reader.replica;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Bounds the work that one batch of the log does on its subscription's thread, where it delays every collection. See
 * journal/collection-backlogs.md.
 */
final class DeferralPolicy {
    /** Above the size of a full batch of small upserts, which is applied fastest in heads. */
    private static final long MAX_WORK_BYTES = 3 << 20;

    /** Write credits aim below this lag, but every broker may send two requests of any size. */
    private static final long MAX_LAG_MICROS = 2 * LogFeed.MAX_LAG_MICROS;

    private static final long MAX_LAGGING_WORK_BYTES = 256 << 10;

    /** Less work than this costs less than the run that a backlog writes. */
    private static final long MIN_DEFERRED_BYTES = 32 << 10;

    private DeferralPolicy() {}

    /** Returns the ids of the collections whose requests go to a backlog, which are those with the most work. */
    static Set<Long> selectCollections(Map<Long, Long> workBytesByCollection, long lagMicros) {
        long excessBytes = -(lagMicros > MAX_LAG_MICROS ? MAX_LAGGING_WORK_BYTES : MAX_WORK_BYTES);
        for (long workBytes : workBytesByCollection.values()) {
            excessBytes += workBytes;
        }
        if (excessBytes <= 0) {
            return Set.of();
        }
        List<Map.Entry<Long, Long>> largestFirst = workBytesByCollection.entrySet().stream()
                .filter(entry -> entry.getValue() >= MIN_DEFERRED_BYTES)
                .sorted(Map.Entry.<Long, Long>comparingByValue().reversed())
                .toList();
        Set<Long> collectionIds = new HashSet<>();
        for (int index = 0; index < largestFirst.size() && excessBytes > 0; index++) {
            collectionIds.add(largestFirst.get(index).getKey());
            excessBytes -= largestFirst.get(index).getValue();
        }
        return collectionIds;
    }
}
