package io.tidemark.index.filter;

import org.apache.lucene.util.FixedBitSet;

/** Matches the rows of the range that another matcher rejects. */
final class NotMatcher extends RowMatcher {
    private final RowMatcher child;

    NotMatcher(RowMatcher child) {
        super(child.range);
        this.child = child;
    }

    @Override
    int getMinRowCount() {
        return range.getRowCount() - child.getMaxRowCount();
    }

    @Override
    int getMaxRowCount() {
        return range.getRowCount() - child.getMinRowCount();
    }

    @Override
    double estimateShare() {
        return 1 - child.estimateShare();
    }

    @Override
    long testRows(int[] rows, int start, long candidates) {
        return candidates ^ child.testRows(rows, start, candidates);
    }

    @Override
    double estimateTestCost() {
        return child.estimateTestCost();
    }

    @Override
    void addMatches(int startRow, FixedBitSet bits) {
        FixedBitSet matches = new FixedBitSet(bits.length());
        child.addMatches(startRow, matches);
        matches.flip(0, matches.length());
        bits.or(matches);
    }

    @Override
    double estimateBitmapCost() {
        return child.estimateBitmapCost() + estimatePassCost();
    }
}
