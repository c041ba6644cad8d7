package io.tidemark.index.filter;

import io.tidemark.index.attribute.RowBatch.RowConsumer;
import io.tidemark.index.attribute.RowRange;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** Matches the rows that all children match. It lists the matches of one child and tests the others, or combines bitmaps. */
final class AndMatcher extends CompoundMatcher {
    private final double bitmapCost;

    /** The child whose matches are listed; null if bitmaps are cheaper. */
    private @Nullable RowMatcher listedChild;

    private double listCost;

    private AndMatcher(RowRange range, List<RowMatcher> children) {
        super(range, children, /* isConjunction= */ true);
        bitmapCost = sumChildren(child -> child.estimateBitmapCost() + estimatePassCost());
        listCost = super.estimateListCost();
        double totalTestCost = sumChildren(RowMatcher::estimateTestCost);
        for (RowMatcher child : children) {
            double cost =
                    child.estimateListCost() + child.estimateRowCount() * (totalTestCost - child.estimateTestCost());
            if (cost < listCost) {
                listCost = cost;
                listedChild = child;
            }
        }
    }

    /** May change {@code children}. */
    static RowMatcher intersectMatchers(RowRange range, List<RowMatcher> children) {
        if (children.removeIf(child -> child.getMaxRowCount() == 0)) {
            return OrMatcher.matchNoRows(range);
        }
        children.removeIf(child -> child.getMinRowCount() == range.getRowCount());
        return switch (children.size()) {
            case 0 -> new NotMatcher(OrMatcher.matchNoRows(range));
            case 1 -> children.getFirst();
            default -> new AndMatcher(range, children);
        };
    }

    @Override
    int getMinRowCount() {
        return (int)
                Math.max(0, range.getRowCount() - sumChildren(child -> range.getRowCount() - child.getMinRowCount()));
    }

    @Override
    int getMaxRowCount() {
        int count = range.getRowCount();
        for (RowMatcher child : children) {
            count = Math.min(count, child.getMaxRowCount());
        }
        return count;
    }

    @Override
    long testRows(int[] rows, int start, long candidates) {
        long matches = candidates;
        for (int i = 0; i < children.size() && matches != 0; i++) {
            matches = children.get(i).testRows(rows, start, matches);
        }
        return matches;
    }

    @Override
    void addMatches(int startRow, FixedBitSet bits) {
        FixedBitSet intersection = new FixedBitSet(bits.length());
        children.getFirst().addMatches(startRow, intersection);
        FixedBitSet childBits = new FixedBitSet(bits.length());
        for (int i = 1; i < children.size() && !intersection.scanIsEmpty(); i++) {
            if (i > 1) {
                childBits.clear();
            }
            children.get(i).addMatches(startRow, childBits);
            intersection.and(childBits);
        }
        bits.or(intersection);
    }

    @Override
    double estimateBitmapCost() {
        return bitmapCost;
    }

    @Override
    boolean listMatches(RowConsumer consumer) {
        if (listedChild == null) {
            return listAscending(consumer);
        }
        List<RowMatcher> testedChildren = new ArrayList<>(children);
        testedChildren.remove(listedChild);
        return listedChild.listMatches((rows, count) -> {
            int matchCount = count;
            for (RowMatcher child : testedChildren) {
                matchCount = child.retainRows(rows, matchCount);
            }
            return consumer.acceptRows(rows, matchCount);
        });
    }

    @Override
    double estimateListCost() {
        return listCost;
    }
}
