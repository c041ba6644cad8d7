package io.tidemark.index.filter;

import io.tidemark.index.attribute.RowRange;
import java.util.function.IntPredicate;
import org.apache.lucene.util.FixedBitSet;

/** Tests the rows of a head that has no index, one at a time. */
final class PredicateMatcher extends RowMatcher {
    private static final double TEST_COST = 40;

    private final IntPredicate predicate;

    PredicateMatcher(RowRange range, IntPredicate predicate) {
        super(range);
        this.predicate = predicate;
    }

    @Override
    int getMinRowCount() {
        return 0;
    }

    @Override
    int getMaxRowCount() {
        return range.getRowCount();
    }

    @Override
    double estimateShare() {
        return 1;
    }

    @Override
    long testRows(int[] rows, int start, long candidates) {
        long matches = 0;
        for (long remaining = candidates; remaining != 0; remaining &= remaining - 1) {
            if (predicate.test(rows[start + Long.numberOfTrailingZeros(remaining)])) {
                matches |= Long.lowestOneBit(remaining);
            }
        }
        return matches;
    }

    @Override
    double estimateTestCost() {
        return TEST_COST;
    }

    @Override
    void addMatches(int startRow, FixedBitSet bits) {
        for (int bit = 0; bit < bits.length(); bit++) {
            if (predicate.test(startRow + bit)) {
                bits.set(bit);
            }
        }
    }

    @Override
    double estimateBitmapCost() {
        return TEST_COST * range.getRowCount();
    }
}
