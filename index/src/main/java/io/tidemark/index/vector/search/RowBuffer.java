package io.tidemark.index.vector.search;

/** The rows of one source that pass from one stage of a search to the next. Each stage is a short loop, so that its cache misses overlap. */
final class RowBuffer {
    /** This many embeddings stay in the level 1 cache between their prefetch and their use. */
    static final int CAPACITY = 256;

    /** Slots, until they are converted to rows. */
    final int[] rows = new int[CAPACITY];
    /** Each candidate's list score in the high 16 bits, and its level in the low 16 bits. */
    final int[] estimates = new int[CAPACITY];

    final float[] scores = new float[CAPACITY];
    int count;

    // Scratch values of one stage.
    final int[] indexes = new int[CAPACITY];
    final int[] dots = new int[CAPACITY];
    final int[] squaredNorms = new int[CAPACITY];
    /** Stored so that the compiler cannot remove the loads that prefetch. */
    int prefetchChecksum;

    int getLevel(int index) {
        return estimates[index] & 0xFFFF;
    }

    int getListScore(int index) {
        return estimates[index] >> Short.SIZE;
    }

    /** Removes the rows whose score is NaN or below {@code minimumScore}. */
    void retainScores(float minimumScore) {
        int keptCount = 0;
        for (int i = 0; i < count; i++) {
            if (scores[i] >= minimumScore) {
                moveRow(i, keptCount++);
            }
        }
        count = keptCount;
    }

    /** Moves row {@code start + i} for each bit {@code i} of {@code mask} to index {@code end} and on, and returns the new end. */
    int moveRows(int start, long mask, int end) {
        int newEnd = end;
        for (long remaining = mask; remaining != 0; remaining &= remaining - 1) {
            moveRow(start + Long.numberOfTrailingZeros(remaining), newEnd++);
        }
        return newEnd;
    }

    void moveRow(int sourceIndex, int targetIndex) {
        rows[targetIndex] = rows[sourceIndex];
        estimates[targetIndex] = estimates[sourceIndex];
        scores[targetIndex] = scores[sourceIndex];
    }
}
