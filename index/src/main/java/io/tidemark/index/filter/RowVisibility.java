package io.tidemark.index.filter;

/** Tells which rows of one source a snapshot holds. */
public interface RowVisibility {
    /** Returns true if the row is the live version at {@code snapshotTs}. */
    boolean isVisible(int row, long snapshotTs);

    /** Sets bit {@code i} of the result if {@code rows[startIndex + i]} is visible, for a {@code count} of at most 64. */
    default long findVisibleRows(int[] rows, int startIndex, int count, long snapshotTs) {
        long visible = 0;
        for (int i = 0; i < count; i++) {
            visible |= isVisible(rows[startIndex + i], snapshotTs) ? 1L << i : 0;
        }
        return visible;
    }
}
