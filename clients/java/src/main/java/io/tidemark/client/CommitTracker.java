package io.tidemark.client;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The newest commit timestamp that a client has received for each collection. Collections share a fixed number of slots,
 * which bounds memory; a collision only makes a read wait for a later write than it needs.
 */
final class CommitTracker {
    private static final int SLOT_COUNT = 1024;

    private final AtomicLongArray commitTimestamps = new AtomicLongArray(SLOT_COUNT);

    void recordCommit(String collection, long commitTs) {
        commitTimestamps.accumulateAndGet(getSlot(collection), commitTs, Math::max);
    }

    /**
     * A write commits above every earlier response, unless a restore has undone that. The undone timestamp may lie far in the future.
     *
     * @param earlierTs the result of {@link #getLastCommitTs} before the write was sent
     */
    void recordWrite(String collection, long earlierTs, long commitTs) {
        commitTimestamps.updateAndGet(
                getSlot(collection), knownTs -> knownTs == earlierTs ? commitTs : Math.max(knownTs, commitTs));
    }

    /** Does nothing if a later commit has been recorded. */
    void forgetCommit(String collection, long commitTs) {
        commitTimestamps.compareAndSet(getSlot(collection), commitTs, 0);
    }

    /** Returns 0 before the first commit. */
    long getLastCommitTs(String collection) {
        return commitTimestamps.get(getSlot(collection));
    }

    private static int getSlot(String collection) {
        return Math.floorMod(collection.hashCode(), SLOT_COUNT);
    }
}
