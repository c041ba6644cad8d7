package io.tidemark.index.vector.search;

/** The estimated number of live matches at each level of a scan. */
final class LevelHistogram {
    static final LevelHistogram EMPTY = new LevelHistogram(0, 0);

    /** The allowance for sampling error, in standard deviations. */
    private static final double SAMPLING_MARGIN = Tune.SM;
    /** In list order, the sample is as uncertain as if the candidates came in this many groups. */
    private static final double CLUSTER_COUNT = Tune.CC;

    private final int firstLevel;
    private final float[] counts;
    /** Above every level that has a candidate. */
    private int topLevel;

    LevelHistogram(int firstLevel, int endLevel) {
        this.firstLevel = firstLevel;
        counts = new float[endLevel - firstLevel];
        topLevel = firstLevel;
    }

    void addCandidates(CandidateList candidates, int startIndex, float weight) {
        for (int i = startIndex; i < candidates.getCount(); i++) {
            int level = candidates.getLevel(i);
            if (level - firstLevel < counts.length) {
                counts[level - firstLevel] += weight;
                topLevel = Math.max(topLevel, level + 1);
            }
        }
    }

    /** Returns the highest level from which [level, endLevel) has {@code count} matches, or {@code minimumLevel}. */
    int findLevel(int minimumLevel, int endLevel, double count) {
        double sum = 0;
        for (int level = Math.min(endLevel, topLevel) - 1; level > minimumLevel; level--) {
            sum += counts[level - firstLevel];
            if (sum >= count) {
                return level;
            }
        }
        return minimumLevel;
    }

    /** Returns a level, at least {@code minimumLevel}, that {@code targetCount} matches will very likely reach in the whole scan. */
    int predictLevel(int minimumLevel, double targetCount, double scannedShare, boolean isClustered) {
        double groupSize = isClustered ? Math.max(1, targetCount / CLUSTER_COUNT) : 1;
        double expectedCount = targetCount * scannedShare;
        double count = expectedCount + SAMPLING_MARGIN * (Math.sqrt(expectedCount * groupSize * (1 - scannedShare)) + groupSize);
        double sum = 0;
        for (int level = topLevel - 1; level > minimumLevel; level--) {
            // A level with more rows than all higher ones holds duplicates, which contribute only one score.
            sum += Math.min(counts[level - firstLevel], sum + 2);
            if (sum >= count) {
                return level;
            }
        }
        return minimumLevel;
    }
}
