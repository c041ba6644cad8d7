package io.tidemark.reader.replica;

import io.tidemark.api.log.Mutation;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongToDoubleFunction;

/**
 * A virtual queue of the writes that this reader has applied, but would not have if it used only the time that its searches
 * leave. A bulk write keeps its credits until it leaves the queue, so an import waits at the brokers, evenly paced, while the reader
 * stays current. See {@code journal/write-credits.md}. Thread-safe.
 */
final class BulkCreditQueue {
    /** Twice the brokers' target delay, at which they reach their smallest limit. */
    static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The least share of the subscription's time. Seals, merges and the other roles take several times as much again. */
    private static final double MIN_TIME_SHARE = 1.0 / 16;

    /** The requests of a batch leave one by one, or their successors would arrive together again. */
    private static final int MAX_ENTRIES_PER_BATCH = 8;

    private record Entry(long firstTs, long departureNanos) {}

    private final LongToDoubleFunction timeShareByCollection;

    // Guarded by this.
    private final Deque<Entry> entries = new ArrayDeque<>();
    private long drainNanos;

    BulkCreditQueue(LongToDoubleFunction timeShareByCollection, long nowNanos) {
        this.timeShareByCollection = timeShareByCollection;
        drainNanos = nowNanos;
    }

    /** Records that a batch of the log was applied from {@code startNanos} to {@code endNanos}. */
    synchronized void addBatch(List<Mutation> mutations, long startNanos, long endNanos) {
        int entryCount = Math.min(MAX_ENTRIES_PER_BATCH, mutations.size());
        long delayNanos = Math.max(drainNanos - endNanos, startNanos - endNanos);
        for (int index = 0; index < entryCount; index++) {
            Mutation first = mutations.get(index * mutations.size() / entryCount);
            double timeShare = Math.max(MIN_TIME_SHARE, timeShareByCollection.applyAsDouble(first.collectionId()));
            delayNanos =
                    Math.min(MAX_DELAY_NANOS, delayNanos + (long) ((endNanos - startNanos) / timeShare / entryCount));
            entries.add(new Entry(first.commitTs(), endNanos + delayNanos));
        }
        drainNanos = endNanos + delayNanos;
    }

    /** Returns the {@code commit_ts} of the first write in the queue, or 0. */
    synchronized long getFirstQueuedTs(long nowNanos) {
        while (!entries.isEmpty() && nowNanos - entries.getFirst().departureNanos() >= 0) {
            entries.removeFirst();
        }
        return entries.isEmpty() ? 0 : entries.getFirst().firstTs();
    }
}
