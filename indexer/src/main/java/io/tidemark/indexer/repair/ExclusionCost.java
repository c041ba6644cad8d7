package io.tidemark.indexer.repair;

import java.util.Comparator;

/**
 * Orders partial repairs from the best on.
 *
 * @param lostCount the number of collections without current rows
 * @param excludedCount the number of collections that lack any snapshot
 */
record ExclusionCost(int lostCount, int excludedCount) implements Comparable<ExclusionCost> {
    static final ExclusionCost ZERO = new ExclusionCost(0, 0);
    static final ExclusionCost MAX = new ExclusionCost(Integer.MAX_VALUE, Integer.MAX_VALUE);

    private static final Comparator<ExclusionCost> ORDER =
            Comparator.comparingInt(ExclusionCost::lostCount).thenComparingInt(ExclusionCost::excludedCount);

    ExclusionCost(MissingLoads loads) {
        this(loads.listLostIds().size(), loads.excludedIds().size());
    }

    boolean isGreaterThan(ExclusionCost other) {
        return compareTo(other) > 0;
    }

    @Override
    public int compareTo(ExclusionCost other) {
        return ORDER.compare(this, other);
    }
}
