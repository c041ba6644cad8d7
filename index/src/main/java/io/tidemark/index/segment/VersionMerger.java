package io.tidemark.index.segment;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.LongConsumer;

/** Iterates over the retained versions of several sources, by key and then by commit timestamp. */
final class VersionMerger {
    private final PriorityQueue<Cursor> queue = new PriorityQueue<>(
            Comparator.comparing((Cursor cursor) -> cursor.entry.getKey()).thenComparingInt(cursor -> cursor.input));
    /** The cursors at the current key, oldest input first. */
    private final List<Cursor> group = new ArrayList<>();

    private final Retention retention;
    private final long throughTs;
    private final boolean hasAllOperations;
    private long collectionId = -1;
    private boolean isCollectionDropped;

    /** Receives one version; {@code endTs} is {@link RowTable#NOT_ENDED} unless it is within the inputs' range. */
    interface VersionConsumer {
        void acceptVersion(int input, int row, long commitTs, long endTs);
    }

    interface ClientVersionConsumer {
        void acceptClientVersion(long commitTs, long version);
    }

    /**
     * {@code inputs} are adjacent and oldest first, or all history segments. The newest reaches {@code throughTs}.
     *
     * @param hasAllOperations true if the inputs are heads and runs, which record every operation of a key
     */
    VersionMerger(List<? extends RowSource> inputs, long throughTs, boolean hasAllOperations, Retention retention) {
        this.hasAllOperations = hasAllOperations && !inputs.getFirst().isHistory();
        this.retention = retention;
        this.throughTs = throughTs;
        for (int input = 0; input < inputs.size(); input++) {
            RowTable rows = inputs.get(input).getRowTable();
            Iterator<KeyEntry> entries = rows.iterateKeys();
            if (entries.hasNext()) {
                queue.add(new Cursor(input, rows, entries));
            }
        }
    }

    /** Moves to the next key of a collection that is not dropped; returns false at the end. */
    boolean advanceKey() {
        do {
            for (Cursor cursor : group) {
                if (cursor.entries.hasNext()) {
                    cursor.entry = cursor.entries.next();
                    cursor.rowIndex = 0;
                    queue.add(cursor);
                }
            }
            group.clear();
            if (queue.isEmpty()) {
                return false;
            }
            do {
                group.add(queue.remove());
            } while (!queue.isEmpty() && queue.element().entry.getKey().equals(getKey()));
            if (getKey().collectionId != collectionId) {
                collectionId = getKey().collectionId;
                isCollectionDropped = retention.isCollectionDropped().test(collectionId);
            }
        } while (isCollectionDropped);
        return true;
    }

    DocumentKey getKey() {
        return group.getFirst().entry.getKey();
    }

    /** Passes on the current key's versions above {@code afterTs} that a snapshot at or above the GC horizon can see. */
    void visitVersions(long afterTs, VersionConsumer consumer) {
        for (int member = findOldestMember(); member >= 0; member = findOldestMember()) {
            Cursor cursor = group.get(member);
            int row = cursor.entry.getRow(cursor.rowIndex++);
            long commitTs = cursor.rows.getCommitTs(row);
            long endTs = cursor.rows.getEndTs(row);
            if (endTs > findLastOwnTs(cursor.entry)) {
                endTs = member + 1 < group.size() ? group.get(member + 1).entry.getOperationTs(0) : RowTable.NOT_ENDED;
            }
            if (commitTs > afterTs && endTs > Math.max(commitTs, retention.gcHorizonTs())) {
                consumer.acceptVersion(cursor.input, row, commitTs, endTs);
            }
        }
    }

    /** A later end is from a newer source. That can be a backlog's run, whose range overlaps those of the inputs. */
    private long findLastOwnTs(KeyEntry entry) {
        return hasAllOperations ? entry.getOperationTs(entry.getOperationCount() - 1) : throughTs;
    }

    /** Passes on the first {@code limit} timestamps of the current key's operations above {@code afterTs}. */
    void visitOperations(long afterTs, int limit, LongConsumer consumer) {
        int remaining = limit;
        for (Cursor cursor : group) {
            KeyEntry entry = cursor.entry;
            for (int index = entry.findOperationAfter(afterTs);
                    index < entry.getOperationCount() && remaining > 0;
                    index++, remaining--) {
                consumer.accept(entry.getOperationTs(index));
            }
        }
    }

    /**
     * Passes on the current key's client versions above {@code afterTs} that a snapshot at or above the GC horizon can
     * see. That always includes the last one, even if the document is deleted.
     */
    void visitClientVersions(long afterTs, ClientVersionConsumer consumer) {
        long pendingTs = 0;
        long pendingVersion = RowSource.NO_VERSION;
        for (Cursor cursor : group) {
            for (int index = 0; index < cursor.entry.getVersionCount(); index++) {
                long commitTs = cursor.entry.getVersionTs(index);
                if (pendingTs > afterTs && commitTs > retention.gcHorizonTs()) {
                    consumer.acceptClientVersion(pendingTs, pendingVersion);
                }
                pendingTs = commitTs;
                pendingVersion = cursor.entry.getVersion(index);
            }
        }
        if (pendingTs > afterTs) {
            consumer.acceptClientVersion(pendingTs, pendingVersion);
        }
    }

    /** Returns the group member with the oldest unvisited row, or -1. The rows of history segments can interleave. */
    private int findOldestMember() {
        int oldest = -1;
        long oldestTs = Long.MAX_VALUE;
        for (int member = 0; member < group.size(); member++) {
            Cursor cursor = group.get(member);
            if (cursor.rowIndex < cursor.entry.getRowCount()) {
                long commitTs = cursor.rows.getCommitTs(cursor.entry.getRow(cursor.rowIndex));
                if (commitTs < oldestTs) {
                    oldest = member;
                    oldestTs = commitTs;
                }
            }
        }
        return oldest;
    }

    private static final class Cursor {
        final int input;
        final RowTable rows;
        final Iterator<KeyEntry> entries;
        KeyEntry entry;
        int rowIndex;

        Cursor(int input, RowTable rows, Iterator<KeyEntry> entries) {
            this.input = input;
            this.rows = rows;
            this.entries = entries;
            this.entry = entries.next();
        }
    }
}
