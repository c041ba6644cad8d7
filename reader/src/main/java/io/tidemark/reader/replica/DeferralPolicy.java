package io.tidemark.reader.replica;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Sets;
import java.time.Duration;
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

    /** Text of distinct tokens takes ten times as long as its size suggests, so the time is bounded too. */
    private static final Duration MAX_BATCH_TIME = Duration.ofMillis(150);

    private DeferralPolicy() {}

    /** Returns a live view of {@link #selectCollections}, which treats the feed as lagging once the batch is slow. */
    static Set<Long> createSelectionView(Map<Long, Long> workBytesByCollection, long lagMicros, Stopwatch batchTime) {
        Set<Long> initialIds = selectCollections(workBytesByCollection, lagMicros);
        return Sets.filter(
                selectCollections(workBytesByCollection, Long.MAX_VALUE),
                id -> initialIds.contains(id) || batchTime.elapsed().compareTo(MAX_BATCH_TIME) > 0);
    }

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
