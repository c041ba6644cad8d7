package io.tidemark.index.keyword.scan;

import io.tidemark.index.keyword.term.Buffers;

/**
 * Predicts a lower bound of the final k-th score from a histogram of the scores so far. If the blocks that were started are a
 * random sample with share f of all rows, they contain about k * f of the final hits. The prediction can be too high, so
 * the caller verifies it.
 */
final class ThresholdEstimator {
    /** A bucket is a float's exponent and seven mantissa bits. */
    private static final int BUCKET_SHIFT = 16;

    private static final int INITIAL_BUCKET_COUNT = 512;
    private static final double STANDARD_DEVIATIONS = 2.5;
    private static final double RANK_MARGIN = 2.5;

    /** Covers the amount by which estimated scores usually exceed exact ones. */
    private static final float ESTIMATE_MARGIN = 0.992f;

    private final int hitCount;
    private final int highestBucket;

    /** Indexed by the distance below highestBucket. */
    private int[] counts = new int[INITIAL_BUCKET_COUNT];

    private int scoreCount;
    private int rank;

    /** The index of the last prediction, and the number of scores through it. */
    private int index;

    private int countThroughIndex;

    ThresholdEstimator(int hitCount, float maxScore) {
        this.hitCount = hitCount;
        highestBucket = Float.floatToRawIntBits(maxScore) >>> BUCKET_SHIFT;
        rank = hitCount;
    }

    void setStartedShare(double share) {
        double expectedCount = hitCount * share;
        double deviation = Math.sqrt(expectedCount * Math.max(0, 1 - share));
        rank = Math.min(hitCount, (int) (expectedCount + STANDARD_DEVIATIONS * deviation + RANK_MARGIN));
    }

    /** Adds the positive estimated score of a hit. */
    void addScore(float score) {
        int scoreIndex = Math.max(0, highestBucket - (Float.floatToRawIntBits(score) >>> BUCKET_SHIFT));
        counts = Buffers.ensureCapacity(counts, scoreIndex + 1);
        counts[scoreIndex]++;
        scoreCount++;
        countThroughIndex += (scoreIndex - index - 1) >>> 31;
    }

    /** Returns 0 if there are too few scores. */
    float predictThreshold() {
        if (scoreCount < rank) {
            return 0;
        }
        while (countThroughIndex < rank) {
            countThroughIndex += counts[++index];
        }
        while (countThroughIndex - counts[index] >= rank) {
            countThroughIndex -= counts[index--];
        }
        return ESTIMATE_MARGIN * Float.intBitsToFloat((highestBucket - index) << BUCKET_SHIFT);
    }
}
