package io.tidemark.index.keyword.scan;

import io.tidemark.index.keyword.postings.Postings;

/** Rows of one range whose bounds are refined together, so that their cache misses overlap. Not thread-safe. */
final class CandidateBatch {
    static final int CAPACITY = Postings.MAX_LOOKUP_COUNT;

    int count;
    final int[] rows = new int[CAPACITY];

    /** An upper bound of the score. */
    final double[] bounds = new double[CAPACITY];

    /** A lower bound of the norm. */
    final float[] norms = new float[CAPACITY];

    // Scratch memory for one step, which removing candidates invalidates.
    final int[] sourceRows = new int[CAPACITY];
    final int[] values = new int[CAPACITY];

    /** Removes the candidates whose bits are not set in {@code retained}. */
    void retainCandidates(long retained) {
        int newCount = 0;
        for (long bits = retained; bits != 0; bits &= bits - 1) {
            moveCandidate(Long.numberOfTrailingZeros(bits), newCount++);
        }
        count = newCount;
    }

    void retainBounds(double minBound) {
        int newCount = 0;
        for (int i = 0; i < count; i++) {
            int retainedBit = (int) (~Double.doubleToRawLongBits(bounds[i] - minBound) >>> 63);
            moveCandidate(i, newCount);
            newCount += retainedBit;
        }
        count = newCount;
    }

    private void moveCandidate(int from, int to) {
        rows[to] = rows[from];
        bounds[to] = bounds[from];
        norms[to] = norms[from];
    }
}
