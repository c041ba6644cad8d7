package io.tidemark.index.keyword;

/** Distinct rows of one block, each of which must be added to its counts (sign 1) or removed from them (sign -1). */
final class RowCorrections {
    private static final int[] EMPTY = {};

    /** A row to add, or the complement of a row to remove. */
    private int[] values = EMPTY;

    private int count;

    void addRow(int row, int sign) {
        values = Buffers.ensureCapacity(values, count + 1);
        values[count++] = sign > 0 ? row : ~row;
    }

    int getCount() {
        return count;
    }

    int getRow(int index) {
        return values[index] ^ (values[index] >> 31);
    }

    int getSign(int index) {
        return (values[index] >> 31) | 1;
    }
}
