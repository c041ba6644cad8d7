package io.tidemark.index.filter;

import io.tidemark.index.attribute.RowBatch.RowConsumer;
import io.tidemark.index.attribute.RowRange;
import java.util.List;
import org.apache.lucene.util.FixedBitSet;

/** Matches the rows that any child matches. */
final class OrMatcher extends CompoundMatcher {
    private OrMatcher(RowRange range, List<RowMatcher> children) {
        super(range, children, /* isConjunction= */ false);
    }

    static RowMatcher matchNoRows(RowRange range) {
        return new OrMatcher(range, List.of());
    }

    /** May change {@code children}. */
    static RowMatcher uniteMatchers(RowRange range, List<RowMatcher> children) {
        children.removeIf(child -> child.getMaxRowCount() == 0);
        return children.size() == 1 ? children.getFirst() : new OrMatcher(range, children);
    }

    @Override
    int getMinRowCount() {
        int count = 0;
        for (RowMatcher child : children) {
            count = Math.max(count, child.getMinRowCount());
        }
        return count;
    }

    @Override
    int getMaxRowCount() {
        return (int) Math.min(range.getRowCount(), sumChildren(RowMatcher::getMaxRowCount));
    }

    @Override
    long testRows(int[] rows, int start, long candidates) {
        long rejected = candidates;
        for (int i = 0; i < children.size() && rejected != 0; i++) {
            rejected ^= children.get(i).testRows(rows, start, rejected);
        }
        return candidates ^ rejected;
    }

    @Override
    void addMatches(int startRow, FixedBitSet bits) {
        children.forEach(child -> child.addMatches(startRow, bits));
    }

    @Override
    double estimateBitmapCost() {
        return sumChildren(RowMatcher::estimateBitmapCost);
    }

    @Override
    boolean listMatches(RowConsumer consumer) {
        return super.estimateListCost() < sumChildren(RowMatcher::estimateListCost)
                ? listAscending(consumer)
                : children.stream().allMatch(child -> child.listMatches(consumer));
    }

    @Override
    double estimateListCost() {
        return Math.min(super.estimateListCost(), sumChildren(RowMatcher::estimateListCost));
    }
}
