package io.tidemark.index.attribute;

/** The rows from {@code startRow} up to, but excluding, {@code endRow}. */
public record RowRange(int startRow, int endRow) {
    public int getRowCount() {
        return endRow - startRow;
    }
}
