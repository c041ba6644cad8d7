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
    private final long[] products = new long[rows.length];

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
            computeProducts(vectors, scorer, rowCount);
            emitScores(scorer, rowCount, minimumScore, consumer);
        }
    }

    /** Most masks have one or two bits, so the first two rows are written without a branch. */
    private int appendRows(long mask, int firstRow, int rowCount) {
        if (mask == -1L) {
            for (int i = 0; i < BLOCK_ROW_COUNT; i++) {
                rows[rowCount + i] = firstRow + i;
            }
            return rowCount + BLOCK_ROW_COUNT;
        }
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

    private void computeProducts(MemorySegment vectors, QueryScorer scorer, int rowCount) {
        for (int i = 0; i < rowCount; i++) {
            products[i] = scorer.computeProducts(vectors, rows[i]);
        }
    }

    private void emitScores(QueryScorer scorer, int rowCount, float minimumScore, ScoreConsumer consumer) {
        long squaredBound = scorer.computeSquaredBound(minimumScore);
        for (int i = 0; i < rowCount; i++) {
            if (QueryScorer.canReachScore(products[i], squaredBound)) {
                float score = scorer.computeScore(products[i]);
                // False for NaN, the score of a zero vector.
                if (score >= minimumScore) {
                    consumer.acceptScore(rows[i], score);
                }
            }
        }
    }
}
