package io.tidemark.index.vector.store;

import io.tidemark.index.filter.RowOrder;

/** Maps a table's slots to rows and lists. A filter's <i>position</i> is a slot. */
public abstract sealed class SlotOrder extends RowOrder permits AscendingOrder, ListOrder {
    SlotOrder() {}

    /** Returns the number of the table's rows below {@code row}, which is the index of that row's record. */
    public abstract int countRowsBelow(int row);

    /** The inverse of {@link #countRowsBelow}. */
    public abstract int getRecordRow(int recordIndex);

    /** Returns false if the table skips rows of the source. */
    public abstract boolean hasConsecutiveRows();

    /** Writes the record index of each of {@code rows[0, count)}, which are rows of the table, to {@code indexes}. */
    public final void findRecords(int[] rows, int count, int[] indexes) {
        if (!hasConsecutiveRows()) {
            for (int i = 0; i < count; i++) {
                indexes[i] = countRowsBelow(rows[i]);
            }
        } else {
            int firstRow = getRecordRow(0);
            for (int i = 0; i < count; i++) {
                indexes[i] = rows[i] - firstRow;
            }
        }
    }
}
