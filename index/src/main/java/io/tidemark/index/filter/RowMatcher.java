package io.tidemark.index.filter;

import io.tidemark.index.filter.RowBatch.RowConsumer;
import io.tidemark.index.spi.Rows.RowRange;
import org.apache.lucene.util.FixedBitSet;

/**
 * A {@link Condition} bound to a range of one source. It can test candidates, list its matches or fill a bitmap, and estimates
 * what each would cost, in nanoseconds. Only the ratios of the costs matter, and no answer depends on them. Immutable.
 */
abstract class RowMatcher {
    /** A cache miss that overlaps with others. */
    static final double RANDOM_READ_COST = 6;

    /** Decoding one posting, or setting or extracting one bit. */
    static final double ROW_COST = 1.5;

    /** Allocating, combining or skipping one word of a bitmap. */
    static final double WORD_COST = 0.7;

    final RowRange range;

    RowMatcher(RowRange range) {
        this.range = range;
    }

    /** Estimates the fraction of the range that matches. */
    abstract double estimateShare();

    /** Returns the bits {@code i} of {@code candidates} for which {@code rows[start + i]}, a row of the range, matches. */
    abstract long testRows(int[] rows, int start, long candidates);

    /** Returns the cost of one candidate in {@link #testRows}. */
    abstract double estimateTestCost();

    /** Sets the bit of each match. Bit 0 is the range's start row. */
    abstract void addMatches(FixedBitSet bits);

    /** Returns the cost of {@link #addMatches}. */
    abstract double estimateBitmapCost();

    /** Returns the read-only matches. */
    FixedBitSet toBits() {
        FixedBitSet bits = new FixedBitSet(range.getRowCount());
        addMatches(bits);
        return bits;
    }

    /** Passes each match to {@code consumer} at least once, in any order. */
    void listMatches(RowConsumer consumer) {
        RowBatch batch = new RowBatch(consumer);
        long[] words = toBits().getBits();
        for (int index = 0; index < words.length; index++) {
            batch.addWord(range.startRow() + Long.SIZE * index, words[index]);
        }
        batch.flush();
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
