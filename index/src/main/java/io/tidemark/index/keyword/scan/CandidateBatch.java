package io.tidemark.index.keyword.scan;

import io.tidemark.index.keyword.postings.LengthRange;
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
    private final int[] selectedRows = new int[CAPACITY];

    /** Removes the candidates whose bits are not set in {@code retained}. */
    void retainCandidates(long retained) {
        int newCount = 0;
        for (long bits = retained; bits != 0; bits &= bits - 1) {
            moveCandidate(Long.numberOfTrailingZeros(bits), newCount++);
        }
        count = newCount;
    }

    /** Writes the saturated frequencies of the candidates in {@code selected} to the start of {@link #values}. */
    void findFrequencies(Postings postings, LengthRange range, long selected) {
        int selectedCount = 0;
        for (long bits = selected; bits != 0; bits &= bits - 1) {
            selectedRows[selectedCount++] = rows[Long.numberOfTrailingZeros(bits)];
        }
        postings.findFrequencies(range, selectedRows, selectedCount, values, 0);
    }

    void retainBounds(double minBound) {
        long missed = 0;
        for (int i = 0; i < count; i++) {
            missed |= (Double.doubleToRawLongBits(bounds[i] - minBound) >>> 63) << i;
        }
        if (missed != 0) {
            retainCandidates(missed ^ (-1L >>> -count));
        }
    }

    private void moveCandidate(int from, int to) {
        rows[to] = rows[from];
        bounds[to] = bounds[from];
        norms[to] = norms[from];
    }
}
