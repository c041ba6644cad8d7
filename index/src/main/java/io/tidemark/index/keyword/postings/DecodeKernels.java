package io.tidemark.index.keyword.postings;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/** Decodes stored lists to {@code summand << 16 | row}. They read and write up to one vector beyond {@code size}. */
final class DecodeKernels {
    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED.length() > Postings.DECODE_PADDING
            ? IntVector.SPECIES_512
            : IntVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Float> FLOATS = INTS.withLanes(float.class);
    private static final VectorSpecies<Short> SHORTS =
            VectorSpecies.of(short.class, VectorShape.forBitSize(Short.SIZE * INTS.length()));
    private static final VectorSpecies<Byte> BYTES =
            VectorSpecies.of(byte.class, VectorShape.forBitSize(Math.max(Long.SIZE, Byte.SIZE * INTS.length())));

    /** Adding this to a small float that is not negative leaves the nearest integer in the low bits of the sum. */
    private static final float ROUNDING_ADDEND = 1 << 23;

    private DecodeKernels() {}

    static void decodeList(long address, int size, int summand, int[] postings, int start) {
        for (int i = 0; i < size; i += INTS.length()) {
            ((IntVector) ShortVector.fromMemorySegment(
                                    SHORTS,
                                    UncheckedMemory.ALL,
                                    UncheckedMemory.toOffset(address + (long) Character.BYTES * i),
                                    LITTLE_ENDIAN)
                            .convertShape(VectorOperators.S2I, INTS, 0))
                    .and(Character.MAX_VALUE)
                    .or(summand << Character.SIZE)
                    .intoArray(postings, start + i);
        }
    }

    /**
     * Adds the summands of {@code weights} to decoded postings whose summands are 0. It bounds the lengths by the range's
     * line. No frequency is saturated.
     */
    static void weighPostings(
            long frequenciesAddress, int size, LengthRange range, GainWeights weights, int[] postings, int start) {
        float firstNorm = GainWeights.BASE_NORM + weights.normPerToken() * range.lineIntercept();
        float normPerRow = weights.normPerToken() * range.lineSlope();
        // Positive floats compare as their bits do, and an integer minimum needs no test for NaN.
        int maxNormBits =
                Float.floatToRawIntBits(GainWeights.BASE_NORM + weights.normPerToken() * (float) range.maxLength());
        float weight = weights.weight();
        float addend = 0.5f - (float) weights.includedSum();
        // A tiny weight must not round a matching row's sum to 0, which means that the row does not match.
        int minRoundedBits = Float.floatToRawIntBits(ROUNDING_ADDEND) + (weights.includedSum() == 0 ? 1 : 0);
        for (int i = 0; i < size; i += INTS.length()) {
            IntVector rows = IntVector.fromArray(INTS, postings, start + i);
            FloatVector frequencies = (FloatVector) ByteVector.fromMemorySegment(
                            BYTES, UncheckedMemory.ALL, UncheckedMemory.toOffset(frequenciesAddress + i), LITTLE_ENDIAN)
                    .convertShape(VectorOperators.B2F, FLOATS, 0);
            FloatVector norms = ((FloatVector) rows.convert(VectorOperators.I2F, 0))
                    .mul(normPerRow)
                    .add(firstNorm)
                    .reinterpretAsInts()
                    .min(maxNormBits)
                    .reinterpretAsFloats();
            norms.add(1)
                    .mul(frequencies)
                    .mul(weight)
                    .div(norms.add(frequencies))
                    .add(addend)
                    .add(ROUNDING_ADDEND)
                    .reinterpretAsInts()
                    .max(minRoundedBits)
                    .lanewise(VectorOperators.LSHL, Character.SIZE)
                    .or(rows)
                    .intoArray(postings, start + i);
        }
    }
}
