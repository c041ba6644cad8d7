package io.tidemark.query.merge;

/** Ids hash uniformly to partitions, so the number of top hits in a share of the partitions is binomial. */
public final class RankDepth {
    private RankDepth() {}

    /** Returns how many hits {@code partitionShare} of the partitions return first: 6 for the top 100 and 1 of 200, 8 for 2 of 200. */
    public static int computeDepth(int hitCount, double partitionShare) {
        return computeQuantile(hitCount, partitionShare, 4, 2.5);
    }

    /**
     * Returns a rank whose hit in one partition is among the collection's top {@code hitCount} for about 1 query in 600: 4 for
     * the top 100 of 200 partitions.
     */
    public static int computeProbeRank(int hitCount, int partitionCount) {
        return computeQuantile(hitCount, 1.0 / partitionCount, 3, 1.2);
    }

    /** @param skewMargin covers the long tail of a distribution with a small mean */
    private static int computeQuantile(int hitCount, double share, int standardDeviations, double skewMargin) {
        double mean = hitCount * share;
        return Math.min(hitCount, (int)
                Math.ceil(mean + standardDeviations * Math.sqrt(mean * (1 - share)) + skewMargin));
    }
}
