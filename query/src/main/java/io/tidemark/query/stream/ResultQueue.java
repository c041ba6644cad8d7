package io.tidemark.query.stream;

import io.tidemark.api.proto.ReaderResponse;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;

/** The unsent results of one stream. Collections take turns, so none waits behind another's backlog. Not thread-safe. */
final class ResultQueue {
    private static final int MAX_BUFFERED_BYTES = 16 << 20;

    /** A collection with less buffered is not refused because others have filled the buffer with large responses. */
    private static final int COLLECTION_SHARE_BYTES = 1 << 20;

    /** A turn ends with the result that reaches this size. */
    private static final int TURN_BYTES = 256 << 10;

    record Entry(InboundBatch batch, int queryIndex, ReaderResponse result, int sizeBytes) {}

    private static final class CollectionQueue {
        final Queue<Entry> entries = new ArrayDeque<>();
        long sizeBytes;
    }

    /** The first one has the turn. None is empty. */
    private final SequencedMap<Long, CollectionQueue> queuesByCollection = new LinkedHashMap<>();

    private long totalBytes;
    private long turnBytes;

    void addEntry(Entry entry) {
        CollectionQueue queue = queuesByCollection.computeIfAbsent(
                entry.batch().getBatch().scope().collectionId(), _ -> new CollectionQueue());
        queue.entries.add(entry);
        queue.sizeBytes += entry.sizeBytes();
        totalBytes += entry.sizeBytes();
    }

    /** The queue must not be empty. */
    Entry removeEntry() {
        Map.Entry<Long, CollectionQueue> first =
                queuesByCollection.entrySet().iterator().next();
        CollectionQueue queue = first.getValue();
        Entry entry = queue.entries.remove();
        queue.sizeBytes -= entry.sizeBytes();
        totalBytes -= entry.sizeBytes();
        turnBytes += entry.sizeBytes();
        if (queue.entries.isEmpty()) {
            queuesByCollection.remove(first.getKey());
            turnBytes = 0;
        } else if (turnBytes >= TURN_BYTES) {
            queuesByCollection.putLast(first.getKey(), queue);
            turnBytes = 0;
        }
        return entry;
    }

    void clearEntries() {
        queuesByCollection.clear();
        totalBytes = 0;
    }

    boolean isEmpty() {
        return queuesByCollection.isEmpty();
    }

    boolean isFull() {
        return totalBytes > MAX_BUFFERED_BYTES;
    }

    boolean hasUnusedShare(long collectionId) {
        long usedShareBytes = queuesByCollection.values().stream()
                .mapToLong(queue -> Math.min(queue.sizeBytes, COLLECTION_SHARE_BYTES))
                .sum();
        CollectionQueue own = queuesByCollection.get(collectionId);
        return usedShareBytes < MAX_BUFFERED_BYTES && (own == null || own.sizeBytes < COLLECTION_SHARE_BYTES);
    }
}
