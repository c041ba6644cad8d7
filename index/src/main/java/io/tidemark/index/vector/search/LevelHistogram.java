package io.tidemark.index.vector.search;

import io.tidemark.index.vector.code.QueryCode;

/** The estimated number of live matches at each level of a scan. */
final class LevelHistogram {
    static final LevelHistogram EMPTY = new LevelHistogram(QueryCode.END_LEVEL, QueryCode.END_LEVEL);

    /** The allowance for sampling error, in standard deviations. */
    private static final double SAMPLING_MARGIN = 2.5;
    /** In list order, the sample is as uncertain as if the candidates came in this many groups. */
    private static final double CLUSTER_COUNT = 150;

    /** The fixed-point count of one match. */
    private static final int UNIT = 1 << 12;

    private final int firstLevel;
    private final int endLevel;
    private final int[] counts;
    /** The highest level that has a candidate. */
    private int topLevel;

    LevelHistogram(int firstLevel, int endLevel) {
        this.firstLevel = firstLevel;
        this.endLevel = endLevel;
        counts = new int[QueryCode.END_LEVEL - firstLevel];
    }

    void addCandidates(CandidateList candidates, double liveMatchesPerCandidate) {
        int weight = (int) (liveMatchesPerCandidate * UNIT);
        int maxLevel = topLevel;
        for (int i = 0; i < candidates.getCount(); i++) {
            int level = candidates.getLevel(i);
            counts[level - firstLevel] += weight;
            maxLevel = Math.max(maxLevel, level);
        }
        topLevel = Math.min(maxLevel, endLevel - 1);
    }

    /** Returns the highest level from which [level, startLevel) has {@code count} matches, or {@code minimumLevel}. */
    int findLevel(int minimumLevel, int startLevel, double count) {
        long missingCount = (long) (count * UNIT);
        for (int level = Math.min(startLevel - 1, topLevel); level > minimumLevel; level--) {
            missingCount -= counts[level - firstLevel];
            if (missingCount <= 0) {
                return level;
            }
        }
        return minimumLevel;
    }

    /** Returns a level, at least {@code minimumLevel}, that {@code targetCount} matches will very likely reach in the whole scan. */
    int predictLevel(int minimumLevel, double targetCount, double scannedShare, boolean isClustered) {
        double groupSize = isClustered ? Math.max(1, targetCount / CLUSTER_COUNT) : 1;
        double expectedCount = targetCount * scannedShare;
        long count = (long) (UNIT
                * (expectedCount
                        + SAMPLING_MARGIN * (Math.sqrt(expectedCount * groupSize * (1 - scannedShare)) + groupSize)));
        long sum = 0;
        for (int level = topLevel; level > minimumLevel; level--) {
            // A level with more rows than all higher ones holds duplicates, which contribute only one score.
            sum += Math.min(counts[level - firstLevel], sum + 2 * UNIT);
            if (sum >= count) {
                return level;
            }
        }
        return minimumLevel;
    }
}
