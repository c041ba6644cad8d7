package io.tidemark.index.vector;

/** Bounds the score at a rank without sorting. The bucket width determines results. */
final class ScoreHistogram {
    private static final int BUCKETS_PER_UNIT = 512;

    /** Bucket 0 also holds the negative scores. */
    private final int[] bucketCounts = new int[BUCKETS_PER_UNIT + 1];

    private int highestBucket;

    void addScore(float score) {
        int bucket = Math.max(0, (int) (score * BUCKETS_PER_UNIT));
        bucketCounts[bucket]++;
        highestBucket = Math.max(highestBucket, bucket);
    }

    /** Returns the lower bound of the bucket that holds the score at {@code rank}, or negative infinity. */
    float findScore(int rank) {
        long count = 0;
        for (int bucket = highestBucket; bucket > 0; bucket--) {
            count += bucketCounts[bucket];
            if (count >= rank) {
                return (float) bucket / BUCKETS_PER_UNIT;
            }
        }
        return Float.NEGATIVE_INFINITY;
    }
}
