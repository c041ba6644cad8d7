package io.tidemark.index.keyword.postings;

import java.util.Objects;

/**
 * Consecutive rows of a block, which a search bounds together. It is divided into <i>steps</i> of {@code 1 << stepShift} rows,
 * which have tighter bounds of their lengths. An <i>offset</i> is a row's distance from {@code startRow}.
 *
 * @param startRow a multiple of 64
 * @param isSorted whether the lengths ascend
 * @param minLengths the shortest length in each step
 * @param maxLengths the longest length in each step
 * @param lineIntercept no length exceeds {@code lineIntercept + lineSlope * offset}; infinite if no line is a tight bound
 */
@SuppressWarnings("ArrayRecordComponent")
public record LengthRange(
        int index,
        int startRow,
        int rowCount,
        int minLength,
        int maxLength,
        boolean isSorted,
        int stepShift,
        float[] minLengths,
        float[] maxLengths,
        float lineIntercept,
        float lineSlope) {
    /** An offset fits in 16 bits. */
    public static final int MAX_ROW_COUNT = 1 << Character.SIZE;

    /** Returns a block's only range, in which each row is a step. */
    public static LengthRange createUnsorted(int rowCount, int minLength, int maxLength, float[] lengths) {
        return new LengthRange(
                0, 0, rowCount, minLength, maxLength, false, 0, lengths, lengths, Float.POSITIVE_INFINITY, 0);
    }

    public int getEndRow() {
        return startRow + rowCount;
    }

    /** Throws unless the range has {@code row}. */
    int toOffset(int row) {
        return Objects.checkIndex(row - startRow, rowCount);
    }

    public int getStartWord() {
        return startRow >>> 6;
    }

    /** Returns the number of longs in a bitmap of the rows. */
    public int getWordCount() {
        return (rowCount + Long.SIZE - 1) >>> 6;
    }

    public float getMinLength(int offset) {
        return minLengths[offset >>> stepShift];
    }

    public float getMaxLength(int offset) {
        return maxLengths[offset >>> stepShift];
    }

    /** Returns a lower bound of the lengths of all rows from {@code offset} on. */
    public float getMinLengthFrom(int offset) {
        return isSorted ? getMinLength(offset) : (float) minLength;
    }

    boolean hasLine() {
        return lineIntercept < Float.POSITIVE_INFINITY;
    }
}
