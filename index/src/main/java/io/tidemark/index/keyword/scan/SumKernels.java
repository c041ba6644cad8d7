package io.tidemark.index.keyword.scan;

import io.tidemark.index.keyword.postings.Postings;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Adds few postings to a 15-bit sum for each row of a range, and drains the sums. An int has a row's sum in its high half. Whole
 * postings are added, so their offsets can each carry 1 into the sum. Masking an index with the array's length removes its bounds
 * check.
 */
final class SumKernels {
    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED.length() > Postings.DECODE_PADDING
            ? IntVector.SPECIES_512
            : IntVector.SPECIES_PREFERRED;
    /** AVX2, AVX-512 and SVE compress lanes in hardware; with 128-bit vectors it is a slow library loop. */
    private static final boolean HAS_COMPRESS = INTS.vectorBitSize() >= 256;

    private SumKernels() {}

    static void addSparse(int[] postings, int count, int[] sums) {
        for (int i = 0; i < count; i++) {
            int posting = postings[i];
            sums[posting & (sums.length - 1)] += posting;
        }
    }

    /** Moves the sums to the {@code count} postings that were added: each row's first posting gets its sum, and the others 0. */
    static void drainSparse(int[] postings, int count, int[] sums) {
        for (int i = 0; i < count; i++) {
            int row = postings[i] & (sums.length - 1);
            postings[i] = (sums[row] & ~Character.MAX_VALUE) | row;
            sums[row] = 0;
        }
    }

    /**
     * Retains the postings in [start, end) that reach a positive {@code cutoff}, and returns their new end. It writes
     * padding.
     */
    static int retainSums(int[] postings, int start, int end, int cutoff) {
        IntVector.zero(INTS).intoArray(postings, end);
        int newEnd = start;
        for (int i = start; i < end; i += INTS.length()) {
            IntVector group = IntVector.fromArray(INTS, postings, i);
            VectorMask<Integer> retained = group.compare(VectorOperators.GE, cutoff << Character.SIZE);
            if (HAS_COMPRESS) {
                group.compress(retained).intoArray(postings, newEnd);
                newEnd += retained.trueCount();
            } else {
                for (long lanes = retained.toLong(); lanes != 0; lanes &= lanes - 1) {
                    postings[newEnd++] = postings[i + Long.numberOfTrailingZeros(lanes)];
                }
            }
        }
        return newEnd;
    }
}
