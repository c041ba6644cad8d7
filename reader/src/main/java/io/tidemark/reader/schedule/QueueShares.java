package io.tidemark.reader.schedule;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.Set;

/** Counts the queued calls of each collection, and those of all collections that are over their share. Not thread-safe. */
final class QueueShares {
    static final int SHARE_CALL_COUNT = 16;

    private final Multiset<Long> collectionIds = HashMultiset.create();
    private int overShareCallCount;

    void addCall(long collectionId) {
        int previousCount = collectionIds.add(collectionId, 1);
        overShareCallCount += countIfOverShare(previousCount + 1) - countIfOverShare(previousCount);
    }

    void removeCall(long collectionId) {
        int previousCount = collectionIds.remove(collectionId, 1);
        overShareCallCount += countIfOverShare(previousCount - 1) - countIfOverShare(previousCount);
    }

    int countCalls(long collectionId) {
        return collectionIds.count(collectionId);
    }

    /** Requires a collection with calls outside {@code excludedIds}. */
    int countFewestCalls(Set<Long> excludedIds) {
        return collectionIds.entrySet().stream()
                .filter(entry -> !excludedIds.contains(entry.getElement()))
                .mapToInt(Multiset.Entry::getCount)
                .min()
                .orElseThrow();
    }

    boolean isOverShare(long collectionId) {
        return countCalls(collectionId) > SHARE_CALL_COUNT;
    }

    int countOverShareCalls() {
        return overShareCallCount;
    }

    private static int countIfOverShare(int callCount) {
        return callCount > SHARE_CALL_COUNT ? callCount : 0;
    }
}
