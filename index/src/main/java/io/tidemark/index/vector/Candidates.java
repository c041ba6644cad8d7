package io.tidemark.index.vector;

import static io.tidemark.index.vector.VectorStorage.BLOCK_ROW_COUNT;
import static io.tidemark.text.Embedding.DIMENSION_COUNT;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.MemorySegment;

/** Turns row masks into exactly scored rows, in passes that avoid unpredictable branches. One thread reuses it. */
final class Candidates {
    private static final int PASS_ROW_COUNT = 256;

    private final int[] maskIndexes = new int[Stripe.MAX_BLOCK_COUNT];
    private final int[] rows = new int[PASS_ROW_COUNT + BLOCK_ROW_COUNT];
    private final float[] scores = new float[rows.length];

    /** Written only so that the compiler keeps the loads in {@link #prefetchVectors}. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchChecksum;

    interface ScoreConsumer {
        void acceptScore(int row, float score);
    }

    /** Passes each row of {@code masks} that scores at least {@code minimumScore} to {@code consumer}. */
    void scoreRows(
            MemorySegment vectors,
            QueryScorer scorer,
            long[] masks,
            int firstBlock,
            int blockCount,
            float minimumScore,
            ScoreConsumer consumer) {
        int maskCount = 0;
        for (int i = 0; i < blockCount; i++) {
            maskIndexes[maskCount] = i;
            maskCount += (int) ((masks[i] | -masks[i]) >>> 63);
        }
        for (int next = 0; next < maskCount; ) {
            int rowCount = 0;
            while (next < maskCount && rowCount <= PASS_ROW_COUNT) {
                int maskIndex = maskIndexes[next++];
                rowCount = appendRows(masks[maskIndex], (firstBlock + maskIndex) * BLOCK_ROW_COUNT, rowCount);
            }
            prefetchVectors(vectors, rowCount);
            computeScores(vectors, scorer, rowCount);
            for (int i = 0; i < rowCount; i++) {
                // False for NaN, the score of a zero vector.
                if (scores[i] >= minimumScore) {
                    consumer.acceptScore(rows[i], scores[i]);
                }
            }
        }
    }

    /** Most masks have one or two bits, so the first two rows are written without a branch. */
    private int appendRows(long mask, int firstRow, int rowCount) {
        rows[rowCount] = firstRow + Long.numberOfTrailingZeros(mask);
        long remaining = mask & (mask - 1);
        rows[rowCount + 1] = firstRow + Long.numberOfTrailingZeros(remaining);
        for (int i = rowCount + 2; (remaining &= remaining - 1) != 0; i++) {
            rows[i] = firstRow + Long.numberOfTrailingZeros(remaining);
        }
        return rowCount + Long.bitCount(mask);
    }

    /** Java has no prefetch instruction; a short loop of independent loads overlaps the cache misses. */
    private void prefetchVectors(MemorySegment vectors, int rowCount) {
        int checksum = 0;
        for (int i = 0; i < rowCount; i++) {
            checksum += vectors.get(JAVA_BYTE, (long) rows[i] * DIMENSION_COUNT);
        }
        prefetchChecksum = checksum;
    }

    private void computeScores(MemorySegment vectors, QueryScorer scorer, int rowCount) {
        for (int i = 0; i < rowCount; i++) {
            scores[i] = scorer.computeScore(vectors, rows[i]);
        }
    }
}
