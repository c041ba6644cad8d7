package io.tidemark.index.filter;

import io.tidemark.index.attribute.RowBatch;
import io.tidemark.index.attribute.RowBatch.RowConsumer;
import io.tidemark.index.attribute.RowRange;
import org.apache.lucene.util.FixedBitSet;

/**
 * A {@link Condition} bound to a range of one source. It can test candidates, list its matches or fill a bitmap, and estimates
 * what each would cost, in nanoseconds. Only the ratios of the costs matter, and no answer depends on them. Not thread-safe.
 */
abstract class RowMatcher {
    /** A cache miss that overlaps with others. */
    static final double RANDOM_READ_COST = 12;

    /** Decoding one posting, or setting or extracting one bit. */
    static final double ROW_COST = 1.5;

    /** Allocating, combining or skipping one word of a bitmap. */
    static final double WORD_COST = 0.7;

    /** A binary search. */
    static final double SEARCH_COST = 50;

    // Matches are listed from bitmaps of growing windows, so that a consumer that stops early pays for few rows.
    private static final int MIN_WINDOW_ROW_COUNT = 1 << 14;
    private static final int MAX_WINDOW_ROW_COUNT = 1 << 20;

    final RowRange range;

    RowMatcher(RowRange range) {
        this.range = range;
    }

    /** Returns a lower bound of the number of matches. */
    abstract int getMinRowCount();

    /** Returns an upper bound of the number of matches. */
    abstract int getMaxRowCount();

    /** Estimates the fraction of the range that matches. */
    abstract double estimateShare();

    /** Returns the bits {@code i} of {@code candidates} for which {@code rows[start + i]}, a row of the range, matches. */
    abstract long testRows(int[] rows, int start, long candidates);

    /** Returns the cost of one candidate in {@link #testRows}. */
    abstract double estimateTestCost();

    /** Sets the bit of each match in a window of the range. Bit 0 is {@code startRow}. */
    abstract void addMatches(int startRow, FixedBitSet bits);

    /** Returns the cost of {@link #addMatches} on the whole range. */
    abstract double estimateBitmapCost();

    /** Returns the read-only matches in the whole range. */
    FixedBitSet toBits() {
        FixedBitSet bits = new FixedBitSet(range.getRowCount());
        addMatches(range.startRow(), bits);
        return bits;
    }

    /** Passes each match to {@code consumer} at least once, in any order. Returns false if the consumer stopped. */
    boolean listMatches(RowConsumer consumer) {
        return listAscending(consumer);
    }

    /** As {@link #listMatches}, once each and in ascending order. The time follows the size of the range. */
    final boolean listAscending(RowConsumer consumer) {
        RowBatch batch = new RowBatch(consumer);
        for (int row = range.startRow(); row < range.endRow() && batch.flush(); ) {
            int windowRowCount = Math.clamp(row - range.startRow(), MIN_WINDOW_ROW_COUNT, MAX_WINDOW_ROW_COUNT);
            FixedBitSet bits = new FixedBitSet(Math.min(windowRowCount, range.endRow() - row));
            addMatches(row, bits);
            batch.addBits(bits, 0, bits.length(), row);
            row += bits.length();
        }
        return batch.flush();
    }

    /** Removes those of {@code rows[0, count)} that do not match, and returns the new count. */
    final int retainRows(int[] rows, int count) {
        int end = 0;
        for (int start = 0; start < count; start += Long.SIZE) {
            end = compactValues(rows, start, testRows(rows, start, -1L >>> -Math.min(Long.SIZE, count - start)), end);
        }
        return end;
    }

    /** Returns the cost of {@link #listMatches}. */
    double estimateListCost() {
        return estimateBitmapCost() + 2 * estimatePassCost() + ROW_COST * estimateRowCount();
    }

    final double estimateRowCount() {
        return estimateShare() * range.getRowCount();
    }

    /** Returns the cost of one pass over a bitmap of the range. */
    final double estimatePassCost() {
        return WORD_COST * range.getRowCount() / Long.SIZE;
    }

    /** Moves {@code values[start + i]} for each bit {@code i} of {@code mask} to {@code end} and on, and returns the new end. */
    static int compactValues(int[] values, int start, long mask, int end) {
        int newEnd = end;
        for (long remaining = mask; remaining != 0; remaining &= remaining - 1) {
            values[newEnd++] = values[start + Long.numberOfTrailingZeros(remaining)];
        }
        return newEnd;
    }
}
