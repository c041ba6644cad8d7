package io.tidemark.index.segment;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.tidemark.index.io.Columns;
import io.tidemark.index.io.SparseMemory;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;

/**
 * The mutable state of a segment: each row's end timestamp, and each collection's ended rows by end timestamp. It takes one
 * bit of heap a row, and up to 12 bytes of native memory as rows end.
 *
 * <p>One thread writes. An end that races with a reader is above the reader's snapshot, so either value is right.
 */
final class EndTimestamps {
    /** One bit a row, so that testing a live row rarely misses the cache. */
    private final long[] endedWords;
    /** Zero for a row that is not ended. */
    private final MemorySegment timestamps;

    /** A collection's log starts at the index of its first row. */
    private final MemorySegment collectionLogs;

    private final MemorySegment collectionLogLengths;
    private int liveRowCount;
    private long maxEndTs;
    private volatile long lastEndTs;

    EndTimestamps(int rowCount, int collectionCount, Arena arena) {
        endedWords = new long[Math.ceilDiv(rowCount, Long.SIZE)];
        timestamps = SparseMemory.allocateArray(rowCount, Long.BYTES, arena);
        liveRowCount = rowCount;
        lastEndTs = rowCount == 0 ? 0 : RowTable.NOT_ENDED;
        collectionLogs = SparseMemory.allocateArray(rowCount, Integer.BYTES, arena);
        collectionLogLengths = arena.allocate(JAVA_INT, collectionCount);
    }

    void endRow(int row, long endTs, int collection, int collectionFirstRow) {
        int collectionIndex = collectionLogLengths.getAtIndex(JAVA_INT, collection);
        timestamps.setAtIndex(JAVA_LONG, row, endTs);
        endedWords[row >> 6] |= 1L << row;
        collectionLogs.setAtIndex(JAVA_INT, (long) collectionFirstRow + collectionIndex, row);
        VarHandle.releaseFence();
        collectionLogLengths.setAtIndex(JAVA_INT, collection, collectionIndex + 1);
        maxEndTs = Math.max(maxEndTs, endTs);
        if (--liveRowCount == 0) {
            lastEndTs = maxEndTs;
        }
    }

    long getEndTs(int row) {
        if ((endedWords[row >> 6] & (1L << row)) == 0) {
            return RowTable.NOT_ENDED;
        }
        long endTs = timestamps.getAtIndex(JAVA_LONG, row);
        return endTs == 0 ? RowTable.NOT_ENDED : endTs;
    }

    /** Returns a bit for each row that has not ended at {@code snapshotTs}. Without branches, the cache misses overlap. */
    long findLiveRows(int[] rows, int startIndex, int count, long snapshotTs) {
        long ended = 0;
        for (int i = 0; i < count; i++) {
            int row = rows[startIndex + i];
            ended |= ((endedWords[row >> 6] >>> row) & 1) << i;
        }
        long live = (count == Long.SIZE ? -1L : (1L << count) - 1) & ~ended;
        for (; ended != 0; ended &= ended - 1) {
            int i = Long.numberOfTrailingZeros(ended);
            long endTs = timestamps.getAtIndex(JAVA_LONG, rows[startIndex + i]);
            // Negative if endTs is above the snapshot, or zero.
            live |= (((snapshotTs - endTs) | (endTs - 1)) >>> 63) << i;
        }
        return live;
    }

    /** As {@link RowTable#getLastEndTs}. */
    long getLastEndTs() {
        return lastEndTs;
    }

    int getEndedRow(int collectionFirstRow, int logIndex) {
        return collectionLogs.getAtIndex(JAVA_INT, (long) collectionFirstRow + logIndex);
    }

    int countEndedRows(int collection, int collectionFirstRow, long snapshotTs) {
        int length = collectionLogLengths.getAtIndex(JAVA_INT, collection);
        VarHandle.acquireFence();
        return countEntries(collectionLogs, collectionFirstRow, length, snapshotTs);
    }

    /** Searches exponentially from the end, where a fresh snapshot is. */
    private int countEntries(MemorySegment rows, long start, int length, long snapshotTs) {
        int low = length - 1;
        int high = length;
        for (long step = 1; low >= 0 && getEndTs(rows.getAtIndex(JAVA_INT, start + low)) > snapshotTs; step *= 4) {
            high = low;
            low = (int) Math.max(-1, low - step);
        }
        return Columns.findFirst(
                low + 1, high, index -> getEndTs(rows.getAtIndex(JAVA_INT, start + index)) > snapshotTs);
    }
}
