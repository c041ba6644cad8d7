package io.tidemark.index.keyword;

import io.tidemark.index.io.Columns;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** The postings of a head block, each term's in row order. Not thread-safe. */
final class HeadPostings {
    // A posting has the row, a code for the row's length and the saturated frequency, in 16, 11 and 5 bits. The code is
    // the
    // length's float exponent and six mantissa bits. It rounds down, so the impact remains an upper bound.
    private static final int FREQUENCY_BITS = 5;
    private static final int SATURATED_FREQUENCY = (1 << FREQUENCY_BITS) - 1;
    private static final int LENGTH_MASK = 0xFFFF - SATURATED_FREQUENCY;
    private static final int LENGTH_SHIFT = 17 - FREQUENCY_BITS;
    private static final int FLOAT_ONE = Float.floatToRawIntBits(1);

    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
    private static final int MIN_SLICE_CAPACITY = 2;

    /** For each term, the start of its slice and its posting count. */
    private int[] slices = {};

    /** A slice's capacity is a power of two. A full one is copied to the end, and not reused. */
    private int[] postings = {};

    private int postingsEnd;

    /** Stored so that the compiler cannot remove the loads. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchResult;

    static int getRow(int posting) {
        return posting >>> Character.SIZE;
    }

    /** Adds a row after all earlier ones. Its term vector is {@code entries} in [start, end). */
    void addRow(int row, int length, int[] entries, int start, int end, int termCount) {
        if (slices.length < 2 * termCount) {
            slices = Buffers.ensureCapacity(slices, 2 * termCount);
        }
        prefetchSlices(entries, start, end);
        int rowBits = (row << Character.SIZE)
                | (((Float.floatToRawIntBits((float) length) - FLOAT_ONE) >>> LENGTH_SHIFT) & LENGTH_MASK);
        int frequency = 0;
        for (int i = start; i < end; i++) {
            frequency += TermVector.getFrequency(entries[i]);
            if (TermVector.isFinal(entries[i])) {
                addPosting(TermVector.getOrdinal(entries[i]), rowBits | Math.min(frequency, SATURATED_FREQUENCY));
                frequency = 0;
            }
        }
    }

    /** Returns the index of a term's first posting. Later rows do not change the postings from there on. */
    int getStart(int ordinal) {
        return slices[2 * ordinal];
    }

    /** Returns the number of a term's postings whose row is below {@code rowCount}. */
    int countPostings(int ordinal, int rowCount) {
        int start = slices[2 * ordinal];
        int end = start + slices[2 * ordinal + 1];
        if (getRow(postings[end - 1]) >= rowCount) {
            end = Columns.findFirst(start, end - 1, index -> getRow(postings[index]) >= rowCount);
        }
        return end - start;
    }

    int prefetchFields() {
        return slices.length + postings.length;
    }

    int getPosting(int index) {
        return postings[index];
    }

    /** Writes {@code count} postings from {@code index} in the form of {@link PostingKernels}. */
    void decodePostings(int index, int count, int weight, float inverseAverageLength, int[] output, int start) {
        float baseNorm = Bm25.computeLengthNorm(0, inverseAverageLength);
        float normPerToken = Bm25.computeNormPerToken(inverseAverageLength);
        for (int i = 0; i < count; i += INTS.length()) {
            IntVector lanes = IntVector.fromArray(INTS, postings, index + i);
            IntVector counts = lanes.and(SATURATED_FREQUENCY);
            FloatVector frequencies = counts.convert(VectorOperators.I2F, 0).reinterpretAsFloats();
            FloatVector lengths = lanes.and(LENGTH_MASK)
                    .lanewise(VectorOperators.LSHL, LENGTH_SHIFT)
                    .add(FLOAT_ONE)
                    .reinterpretAsFloats();
            // Bm25.computeImpact, for each lane.
            IntVector impacts = frequencies
                    .mul(Bm25.MAX_IMPACT)
                    .div(lengths.mul(normPerToken).add(baseNorm).add(frequencies))
                    .convert(VectorOperators.F2I, 0)
                    .reinterpretAsInts()
                    .add(1)
                    .blend(Bm25.MAX_IMPACT, counts.eq(SATURATED_FREQUENCY));
            impacts.mul(weight << Byte.SIZE)
                    .add(ImpactKernels.ROW_MASK)
                    .bitwiseBlend(lanes.lanewise(VectorOperators.LSHR, Character.SIZE), ImpactKernels.ROW_MASK)
                    .intoArray(output, start + i);
        }
    }

    private void prefetchSlices(int[] entries, int start, int end) {
        int sum = 0;
        for (int i = start; i < end; i++) {
            sum += slices[2 * TermVector.getOrdinal(entries[i])];
        }
        prefetchResult = sum;
    }

    private void addPosting(int ordinal, int posting) {
        int start = slices[2 * ordinal];
        int count = slices[2 * ordinal + 1]++;
        if (count != 1 && (count & (count - 1)) == 0) {
            int capacity = Math.max(MIN_SLICE_CAPACITY, 2 * count);
            if (postingsEnd + capacity + INTS.length() > postings.length) {
                postings = Buffers.ensureCapacity(postings, postingsEnd + capacity + INTS.length());
            }
            if (count > 0) {
                System.arraycopy(postings, start, postings, postingsEnd, count);
            }
            start = postingsEnd;
            slices[2 * ordinal] = start;
            postingsEnd += capacity;
        }
        postings[start + count] = posting;
    }
}
