package io.tidemark.index.keyword.postings;

import static io.tidemark.index.keyword.postings.UncheckedMemory.ALL;
import static io.tidemark.index.keyword.postings.UncheckedMemory.toOffset;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;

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

    /** A saturated frequency becomes 2 to this power, which exceeds every exact one. */
    private static final int SATURATION_SHIFT = 30;
    /** C2 does not split a loop that advances with this mask into three, whose exits a short list would mispredict. */
    private static final int LAST_LANE = INTS.length() - 1;

    private DecodeKernels() {}

    static void decodeSingleList(long address, int size, int summand, DecodedPostings output) {
        int[] values = output.values;
        int start = output.count;
        for (int i = 0; i < size; i = (i | LAST_LANE) + 1) {
            ((IntVector) ShortVector.fromMemorySegment(
                                    SHORTS, ALL, toOffset(address + (long) Character.BYTES * i), LITTLE_ENDIAN)
                            .convertShape(VectorOperators.S2I, INTS, 0))
                    .and(Character.MAX_VALUE)
                    .or(summand << Character.SIZE)
                    .intoArray(values, start + i);
        }
        output.count = start + size;
    }

    static void decodeCountedList(
            long rowsAddress, long frequenciesAddress, int size, int summand, float weight, DecodedPostings output) {
        int[] values = output.values;
        float[] frequencies = output.frequencies;
        float[] excesses = output.excesses;
        int start = output.count;
        for (int i = 0; i < size; i = (i | LAST_LANE) + 1) {
            ((IntVector) ShortVector.fromMemorySegment(
                                    SHORTS, ALL, toOffset(rowsAddress + (long) Character.BYTES * i), LITTLE_ENDIAN)
                            .convertShape(VectorOperators.S2I, INTS, 0))
                    .and(Character.MAX_VALUE)
                    .or(summand << Character.SIZE)
                    .intoArray(values, start + i);
            IntVector stored = (IntVector)
                    ByteVector.fromMemorySegment(BYTES, ALL, toOffset(frequenciesAddress + i), LITTLE_ENDIAN)
                            .convertShape(VectorOperators.B2I, INTS, 0);
            FloatVector group = (FloatVector) stored.or(stored.add(1)
                            .lanewise(LSHR, Postings.FREQUENCY_BITS)
                            .lanewise(LSHL, SATURATION_SHIFT))
                    .convert(VectorOperators.I2F, 0);
            group.intoArray(frequencies, start + i);
            group.sub(1).mul(weight).intoArray(excesses, start + i);
        }
        output.count = start + size;
    }

    /** Decodes elements [first, first + size) of an {@link ArrayPostings}. */
    static void decodeArray(int[] elements, int first, int size, int summand, float weight, DecodedPostings output) {
        int[] values = output.values;
        float[] frequencies = output.frequencies;
        float[] excesses = output.excesses;
        int start = output.count;
        // The elements have no padding.
        System.arraycopy(elements, first, values, start, size);
        for (int i = 0; i < size; i = (i | LAST_LANE) + 1) {
            IntVector postings = IntVector.fromArray(INTS, values, start + i);
            postings.lanewise(LSHR, Byte.SIZE).or(summand << Character.SIZE).intoArray(values, start + i);
            IntVector stored = postings.and(Postings.SATURATED_FREQUENCY);
            FloatVector group = (FloatVector) stored.or(stored.add(1)
                            .lanewise(LSHR, Postings.FREQUENCY_BITS)
                            .lanewise(LSHL, SATURATION_SHIFT))
                    .convert(VectorOperators.I2F, 0);
            group.intoArray(frequencies, start + i);
            group.sub(1).mul(weight).intoArray(excesses, start + i);
        }
        output.count = start + size;
    }

    /** Writes the maximum length of each posting's step. */
    static void gatherLengths(int[] postings, int count, LengthRange range, float[] lengths) {
        float[] maxLengths = range.maxLengths();
        int shift = range.stepShift();
        for (int i = 0; i < count; i++) {
            lengths[i] = maxLengths[(char) postings[i] >>> shift];
        }
    }

    /** Writes the value of the range's line for each posting. */
    static void interpolateLengths(int[] postings, int count, LengthRange range, float[] lengths) {
        float slope = range.lineSlope();
        float intercept = range.lineIntercept();
        // Positive floats compare as their bits do, and an integer minimum needs no test for NaN.
        int maxLengthBits = Float.floatToRawIntBits((float) range.maxLength());
        for (int i = 0; i < count; i += INTS.length()) {
            ((FloatVector) IntVector.fromArray(INTS, postings, i)
                            .and(Character.MAX_VALUE)
                            .convert(VectorOperators.I2F, 0))
                    .mul(slope)
                    .add(intercept)
                    .reinterpretAsInts()
                    .min(maxLengthBits)
                    .reinterpretAsFloats()
                    .intoArray(lengths, i);
        }
    }

    /** As {@link DecodedPostings#weighPostings}. */
    static void weighPostings(
            int[] postings, int count, float[] frequencies, float[] excesses, float[] lengths, float normPerToken) {
        for (int i = 0; i < count; i += INTS.length()) {
            FloatVector norms =
                    FloatVector.fromArray(FLOATS, lengths, i).mul(normPerToken).add(Gains.BASE_NORM);
            norms.mul(FloatVector.fromArray(FLOATS, excesses, i))
                    .div(norms.add(FloatVector.fromArray(FLOATS, frequencies, i)))
                    .add(0.5f)
                    .add(ROUNDING_ADDEND)
                    .reinterpretAsInts()
                    .lanewise(LSHL, Character.SIZE)
                    .add(IntVector.fromArray(INTS, postings, i))
                    .intoArray(postings, i);
        }
    }
}
