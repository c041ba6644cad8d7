package io.tidemark.index.filter;

import io.tidemark.index.attribute.RowRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** The estimates of a conjunction or a disjunction, whose children are assumed to be independent. */
abstract class CompoundMatcher extends RowMatcher {
    /** In the order that decides a candidate at the lowest expected cost. */
    final List<RowMatcher> children;

    private final double share;
    private final double testCost;

    /** @param isConjunction true if a child decides the rows that it rejects, and false if those that it matches */
    CompoundMatcher(RowRange range, List<RowMatcher> children, boolean isConjunction) {
        super(range);
        ToDoubleFunction<RowMatcher> decidedShare =
                child -> isConjunction ? 1 - child.estimateShare() : child.estimateShare();
        this.children = new ArrayList<>(children);
        this.children.sort(
                Comparator.comparingDouble(child -> child.estimateTestCost() / decidedShare.applyAsDouble(child)));
        double undecidedShare = 1;
        double cost = 0;
        for (RowMatcher child : this.children) {
            cost += undecidedShare * child.estimateTestCost();
            undecidedShare *= 1 - decidedShare.applyAsDouble(child);
        }
        share = isConjunction ? undecidedShare : 1 - undecidedShare;
        testCost = cost;
    }

    @Override
    final double estimateShare() {
        return share;
    }

    @Override
    final double estimateTestCost() {
        return testCost;
    }

    final double sumChildren(ToDoubleFunction<RowMatcher> function) {
        double sum = 0;
        for (RowMatcher child : children) {
            sum += function.applyAsDouble(child);
        }
        return sum;
    }
}
