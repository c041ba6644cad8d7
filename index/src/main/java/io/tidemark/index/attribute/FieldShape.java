package io.tidemark.index.attribute;

import java.io.IOException;

/**
 * Where a field's values are, which decides its layout.
 *
 * @param firstRow the first row with a value
 * @param spanRowCount the rows from there through the last one with a value
 * @param valueRowCount the rows with a value
 * @param valueCount the sum of their numbers of distinct values
 */
public record FieldShape(int firstRow, int spanRowCount, int valueRowCount, long valueCount) {
    /** A field's column has a slot for every row of its span if at least one in this many has a value. */
    private static final int MAX_DENSE_ROWS_PER_VALUE = 16;

    static FieldShape readShape(PartReader reader) {
        return new FieldShape(reader.readInt(), reader.readInt(), reader.readInt(), reader.readLong());
    }

    void writeShape(PartWriter writer) throws IOException {
        writer.writeNumber(firstRow);
        writer.writeNumber(spanRowCount);
        writer.writeNumber(valueRowCount);
        writer.writeNumber(valueCount);
    }

    public boolean isSparse() {
        return (long) valueRowCount * MAX_DENSE_ROWS_PER_VALUE < spanRowCount;
    }

    public boolean isMultiValued() {
        return valueCount > valueRowCount;
    }

    public int getSlotCount() {
        return isSparse() ? valueRowCount : spanRowCount;
    }

    /** Rows are stored as their <i>offsets</i> from {@link #firstRow}, in this many bytes. */
    int getOffsetWidthBytes() {
        return UnsignedColumn.computeWidthBytes(spanRowCount - 1);
    }

    /** Returns the number of rows in the span that are below {@code row}. */
    public int clampOffset(int row) {
        return Math.max(0, Math.min(spanRowCount, row - firstRow));
    }
}
