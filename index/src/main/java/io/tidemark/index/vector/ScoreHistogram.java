package io.tidemark.index.vector;

/** Bounds the scores at a few fixed ranks without sorting. The bucket width determines results. */
final class ScoreHistogram {
    private static final int BUCKETS_PER_UNIT = 512;

    /** Bucket 0 also holds the negative scores. */
    private final int[] bucketCounts = new int[BUCKETS_PER_UNIT + 1];

    private final int[] ranks;
    /** For each rank, the bucket that holds its score, or 0. */
    private final int[] rankBuckets;
    /** For each rank, the number of scores above its bucket. */
    private final int[] higherCounts;

    private int lowestBucket;

    ScoreHistogram(int... ranks) {
        this.ranks = ranks;
        rankBuckets = new int[ranks.length];
        higherCounts = new int[ranks.length];
    }

    void addScores(RowBuffer buffer) {
        int[] buckets = buffer.scoreBuckets;
        for (int i = 0; i < buffer.count; i++) {
            buckets[i] = Math.max(0, (int) (buffer.scores[i] * BUCKETS_PER_UNIT));
        }
        for (int i = 0; i < buffer.count; i++) {
            bucketCounts[buckets[i]]++;
        }
        lowestBucket = BUCKETS_PER_UNIT;
        for (int i = 0; i < ranks.length; i++) {
            higherCounts[i] += countHigherBuckets(buckets, buffer.count, rankBuckets[i]);
            while (higherCounts[i] >= ranks[i]) {
                higherCounts[i] -= bucketCounts[++rankBuckets[i]];
            }
            lowestBucket = Math.min(lowestBucket, rankBuckets[i]);
        }
    }

    private static int countHigherBuckets(int[] buckets, int count, int bucket) {
        int higherCount = 0;
        for (int i = 0; i < count; i++) {
            higherCount += (bucket - buckets[i]) >>> 31;
        }
        return higherCount;
    }

    /** Returns the lower bound of the bucket that holds the score at {@code ranks[rankIndex]}, or negative infinity. */
    float getScore(int rankIndex) {
        return convertToScore(rankBuckets[rankIndex]);
    }

    /** As {@link #getScore}, for any rank up to the highest fixed one. */
    float findScore(int rank) {
        int bucket = BUCKETS_PER_UNIT;
        for (int count = bucketCounts[bucket]; count < rank && bucket > 0; ) {
            count += bucketCounts[--bucket];
        }
        return convertToScore(bucket);
    }

    /** Returns the lowest {@link #getScore}. Adding a lower score has no effect. */
    float getLowestScore() {
        return convertToScore(lowestBucket);
    }

    private static float convertToScore(int bucket) {
        return bucket == 0 ? Float.NEGATIVE_INFINITY : (float) bucket / BUCKETS_PER_UNIT;
    }
}
