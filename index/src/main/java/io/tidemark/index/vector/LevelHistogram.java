package io.tidemark.index.vector;

import static io.tidemark.index.vector.QueryScorer.END_LEVEL;
import static io.tidemark.index.vector.QueryScorer.MIN_LEVEL;

import java.util.Arrays;

/** Counts a partition's candidates by level, and predicts from them which levels the rest of the scan can skip. */
final class LevelHistogram {
    /** The allowance for sampling error, in standard deviations and again in rows. */
    private static final double SAFETY_FACTOR = 2.5;
    /** A level with more than this fraction of the rows above it holds duplicates, which may all score too low. */
    private static final int LEVEL_GROWTH_DIVISOR = 2;

    private static final int MAX_LEVEL_EXCESS = 3;

    private final int[] counts = new int[END_LEVEL - MIN_LEVEL];
    private int highestLevel = MIN_LEVEL;

    void clear() {
        Arrays.fill(counts, 0);
    }

    /** Counts the entries of {@code candidates} from {@code startIndex} on. */
    void addRows(CandidateList candidates, int startIndex) {
        int highest = highestLevel;
        for (int i = startIndex; i < candidates.count; i++) {
            counts[candidates.levels[i] - MIN_LEVEL]++;
            highest = Math.max(highest, candidates.levels[i]);
        }
        highestLevel = highest;
    }

    int getCount(int level) {
        return counts[level - MIN_LEVEL];
    }

    /** Returns the highest level from which the levels below {@code endLevel} hold {@code rowCount} rows, or the minimum. */
    int findLevel(int minimumLevel, int endLevel, long rowCount) {
        int level = endLevel - 1;
        for (long count = getCount(level); count < rowCount && level > minimumLevel; ) {
            count += getCount(--level);
        }
        return level;
    }

    /**
     * Predicts a level, at least {@code minimumLevel}, that {@code targetCount} rows below {@code endLevel} will reach, assuming that the {@code
     * scannedFraction} of the rows so far is a random sample of groups of {@code groupSize} rows.
     */
    int predictLevel(int minimumLevel, int endLevel, double targetCount, double scannedFraction, double groupSize) {
        double expectedCount = targetCount * scannedFraction;
        double requiredCount = expectedCount
                + SAFETY_FACTOR * (Math.sqrt(expectedCount * (1 - scannedFraction) * groupSize) + groupSize);
        int count = 0;
        for (int level = Math.min(highestLevel, endLevel - 1); level > minimumLevel; level--) {
            count = Math.min(count + getCount(level), count + count / LEVEL_GROWTH_DIVISOR + MAX_LEVEL_EXCESS);
            if (count >= requiredCount) {
                return level;
            }
        }
        return minimumLevel;
    }
}
