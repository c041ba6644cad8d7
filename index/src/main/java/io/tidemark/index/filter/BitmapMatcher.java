package io.tidemark.index.filter;

import io.tidemark.index.attribute.RowRange;
import org.apache.lucene.util.FixedBitSet;

/** Matches that have already been computed. */
final class BitmapMatcher extends RowMatcher {
    private final FixedBitSet bits;
    private final int matchCount;

    BitmapMatcher(int startRow, FixedBitSet bits, int matchCount) {
        super(new RowRange(startRow, startRow + bits.length()));
        this.bits = bits;
        this.matchCount = matchCount;
    }

    @Override
    int getMinRowCount() {
        return matchCount;
    }

    @Override
    int getMaxRowCount() {
        return matchCount;
    }

    @Override
    double estimateShare() {
        return (double) matchCount / Math.max(1, bits.length());
    }

    @Override
    long testRows(int[] rows, int start, long candidates) {
        long[] words = bits.getBits();
        int startRow = range.startRow();
        long matches = 0;
        for (long remaining = candidates; remaining != 0; remaining &= remaining - 1) {
            int index = Long.numberOfTrailingZeros(remaining);
            int bit = rows[start + index] - startRow;
            matches |= ((words[bit >>> 6] >>> bit) & 1) << index;
        }
        return matches;
    }

    @Override
    double estimateTestCost() {
        return ROW_COST;
    }

    @Override
    void addMatches(int startRow, FixedBitSet destination) {
        FixedBitSet.orRange(bits, startRow - range.startRow(), destination, 0, destination.length());
    }

    @Override
    double estimateBitmapCost() {
        return 0;
    }

    @Override
    FixedBitSet toBits() {
        return bits;
    }
}
