package io.tidemark.index.filter;

import io.tidemark.index.attribute.RowRange;
import org.jspecify.annotations.Nullable;

/** Sorts rows of one range and removes duplicates, unless more than a limit are distinct. Not thread-safe. */
final class DistinctRows {
    private final int startRow;
    private final int limit;
    private final PositionSetBuilder builder;
    private long addedCount;

    /** The distinct rows are counted once more than this many were added. */
    private long uncheckedCount;

    DistinctRows(RowRange range, int expectedRowCount, int limit) {
        startRow = range.startRow();
        this.limit = limit;
        // The margin allows for some duplicates.
        uncheckedCount = limit + limit / 8L;
        builder = new PositionSetBuilder(range.getRowCount(), (int) Math.min(expectedRowCount, uncheckedCount));
    }

    /** Overwrites {@code rows}. Returns false only if the limit is exceeded. */
    boolean addRows(int[] rows, int count) {
        addOffset(rows, count, -startRow);
        builder.addPositions(rows, count);
        addedCount += count;
        if (addedCount <= uncheckedCount) {
            return true;
        }
        uncheckedCount = 2 * addedCount;
        return builder.build().getMemberCount() <= limit;
    }

    /** Returns null if the limit is exceeded. */
    int @Nullable [] toArray() {
        PositionSet members = builder.build();
        if (members.getMemberCount() > limit) {
            return null;
        }
        int[] rows = members.toArray();
        addOffset(rows, rows.length, startRow);
        return rows;
    }

    private static void addOffset(int[] values, int count, int offset) {
        for (int i = 0; i < count; i++) {
            values[i] += offset;
        }
    }
}
