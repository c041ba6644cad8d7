package io.tidemark.index.keyword;

/**
 * Predicts a lower bound of the final k-th score from the rows scanned so far. If they are a random sample with share f
 * of all rows, they contain about k * f of the final hits. The prediction can be too high, so the caller verifies it.
 */
final class ThresholdEstimator {
    /** A bucket is a float's exponent and six mantissa bits. */
    private static final int BUCKET_SHIFT = 17;

    private static final int BUCKET_COUNT = 1024;
    private static final double STANDARD_DEVIATIONS = 2.5;
    private static final double RANK_MARGIN = 2.5;
    /** Covers the amount by which quantized scores usually exceed exact ones. */
    private static final float QUANTIZATION_MARGIN = 0.98f;

    private final int hitCount;
    private final int highestBucket;
    /** Indexed by the distance below highestBucket. */
    private final int[] counts = new int[BUCKET_COUNT];

    private int firstIndex = BUCKET_COUNT;
    private int scoreCount;

    ThresholdEstimator(int hitCount, float maxScore) {
        this.hitCount = hitCount;
        this.highestBucket = Float.floatToRawIntBits(maxScore) >>> BUCKET_SHIFT;
    }

    void addScore(float approximateScore) {
        int index = Math.max(0, highestBucket - (Float.floatToRawIntBits(approximateScore) >>> BUCKET_SHIFT));
        if (index < BUCKET_COUNT) {
            counts[index]++;
            scoreCount++;
            firstIndex = Math.min(firstIndex, index);
        }
    }

    /** Returns 0 if there are too few scores. */
    float predictThreshold(double scannedShare) {
        double expectedCount = hitCount * scannedShare;
        double deviation = Math.sqrt(expectedCount * Math.max(0, 1 - scannedShare));
        int rank = Math.min(hitCount, (int) (expectedCount + STANDARD_DEVIATIONS * deviation + RANK_MARGIN));
        if (rank > scoreCount) {
            return 0;
        }
        int index = firstIndex;
        for (int count = counts[index]; count < rank; count += counts[index]) {
            index++;
        }
        return QUANTIZATION_MARGIN * Float.intBitsToFloat((highestBucket - index) << BUCKET_SHIFT);
    }
}
