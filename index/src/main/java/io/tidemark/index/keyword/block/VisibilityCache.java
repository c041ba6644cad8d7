package io.tidemark.index.keyword.block;

import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/**
 * Finds a block's hidden rows at any snapshot, from the nearer of two known sets: the latest one, and that of the last much older
 * snapshot. The time follows the changes between the two snapshots, and is at most that of testing every row. Thread-safe.
 */
final class VisibilityCache {
    /** Updating one row of a set costs about as much as testing this many consecutive rows. */
    private static final int ROWS_PER_CHANGE = 8;

    /** A snapshot that lags the latest one by fewer changes is an ordinary one. */
    private static final int MIN_PAST_CHANGE_COUNT = 512;

    /** The longest prefix of the end log that a snapshot has needed. */
    private volatile HiddenRows latestEndedRows = HiddenRows.EMPTY;

    private volatile @Nullable KnownRows pastRows;

    /** The first {@code endedCount} rows of the end log, and the rows that were committed after {@code snapshotTs}. */
    private record KnownRows(HiddenRows hiddenRows, long snapshotTs, int endedCount) {
        MemorySegment listCommittedRanks(BlockSnapshot target) {
            return target.block.listCommittedRanks(
                    Math.min(snapshotTs, target.snapshotTs), Math.max(snapshotTs, target.snapshotTs));
        }

        long countChanges(BlockSnapshot target) {
            return Math.abs(endedCount - target.endedCount)
                    + listCommittedRanks(target).byteSize() / Integer.BYTES;
        }
    }

    /** No row at or above the result is in a prefix of the end log that a snapshot has needed. */
    int getEndedRowLimit() {
        return latestEndedRows.rowLimit;
    }

    /** Returns a prefix of the end log that is at least as long as the snapshot's. */
    HiddenRows advanceEndedRows(BlockSnapshot snapshot) {
        if (snapshot.endedCount > latestEndedRows.rowCount) {
            synchronized (this) {
                latestEndedRows = latestEndedRows.extendEndLogPrefix(snapshot);
            }
        }
        return latestEndedRows;
    }

    /** Returns the searched rows that are not visible. */
    HiddenRows findHiddenRows(BlockSnapshot snapshot) {
        HiddenRows latest = advanceEndedRows(snapshot);
        KnownRows nearest = new KnownRows(latest, Long.MAX_VALUE, latest.rowCount);
        long changeCount = nearest.countChanges(snapshot);
        if (changeCount == 0 && latest.rowLimit <= snapshot.rowCount) {
            return latest.coverRanges(snapshot.ranges);
        }
        // A head's set omits its later rows, so it cannot serve another snapshot.
        boolean isPast = changeCount >= MIN_PAST_CHANGE_COUNT && snapshot.block.getRowOrder() != null;
        KnownRows past = pastRows;
        if (isPast && past != null && past.countChanges(snapshot) < changeCount) {
            nearest = past;
            changeCount = past.countChanges(snapshot);
        }
        HiddenRows hiddenRows = testRows(snapshot, nearest, changeCount);
        if (isPast) {
            pastRows = new KnownRows(hiddenRows, snapshot.snapshotTs, snapshot.endedCount);
        }
        return hiddenRows.coverRanges(snapshot.ranges);
    }

    private static HiddenRows testRows(BlockSnapshot snapshot, KnownRows nearest, long changeCount) {
        return ROWS_PER_CHANGE * changeCount > snapshot.rowCount
                ? HiddenRows.testAllRows(snapshot)
                : nearest.hiddenRows()
                        .testChangedRows(snapshot, nearest.endedCount(), nearest.listCommittedRanks(snapshot));
    }
}
