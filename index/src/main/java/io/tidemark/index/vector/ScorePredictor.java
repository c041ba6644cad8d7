package io.tidemark.index.vector;

/**
 * Predicts a lower bound of the final k-th score from the hits in the rows that were scanned so far, assuming that they
 * are a random sample. The prediction is much higher than the running k-th score early in a scan, and may be wrong.
 */
final class ScorePredictor {
    private static final int BUCKETS_PER_UNIT = 512;
    /** The allowance for sampling error, in standard deviations and again in hits. */
    private static final double SAFETY_FACTOR = 2;

    private final int[] bucketCounts = new int[BUCKETS_PER_UNIT + 1];
    private final int hitCount;
    private int highestBucket;

    ScorePredictor(int hitCount) {
        this.hitCount = hitCount;
    }

    void addHit(float score) {
        if (score > 0) {
            int bucket = (int) (score * BUCKETS_PER_UNIT);
            bucketCounts[bucket]++;
            highestBucket = Math.max(highestBucket, bucket);
        }
    }

    /** Returns negative infinity if there are too few hits for a prediction. */
    float predictMinimumScore(double estimatedFraction) {
        double scannedFraction = Math.min(1, estimatedFraction);
        double expectedCount = hitCount * scannedFraction;
        double requiredCount = expectedCount + SAFETY_FACTOR * (Math.sqrt(expectedCount * (1 - scannedFraction)) + 1);
        int count = 0;
        for (int bucket = highestBucket; bucket > 0; bucket--) {
            count += bucketCounts[bucket];
            if (count >= requiredCount) {
                return (float) bucket / BUCKETS_PER_UNIT;
            }
        }
        return Float.NEGATIVE_INFINITY;
    }
}
