package io.tidemark.index.vector;

import java.util.Random;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorShuffle;
import jdk.incubator.vector.VectorSpecies;

/**
 * Encodes a float vector as one sign bit a component, after a fixed rotation that makes the components of any input close to
 * Gaussian. With signs {@code b} of the unit row {@code d}, {@code dot(q, b) / dot(d, b)} is an unbiased estimate of the
 * cosine (the RaBitQ estimator). Nothing is trained on the data, and all arithmetic has a fixed order, so the results are
 * identical on all hardware.
 */
final class SignQuantizer {
    /** The bits of each query component. */
    static final int PLANE_COUNT = 4;
    /** A level is {@code estimate * LEVEL_SCALE + LEVEL_OFFSET}, which covers estimates from -0.2 to 1.07. */
    static final float LEVEL_SCALE = 200;

    static final float LEVEL_OFFSET = -87;

    /** Shorter vectors are padded, which makes their estimates as precise as those of this length. */
    private static final int MIN_BIT_COUNT = 256;

    private static final int MAX_BIT_COUNT = 2048;
    private static final int ROTATION_ROUND_COUNT = 3;
    /** The step of the best uniform 4-bit quantizer of a Gaussian, in standard deviations. */
    private static final double QUERY_STEP = 0.335;

    private static final int MAX_QUERY_VALUE = (1 << PLANE_COUNT) - 1;
    /** Variances of an estimate, times the bit count: from the row's signs at a score of 0, and from the query's bits. */
    private static final double ROW_VARIANCE = Math.PI / 2 - 1;

    private static final double QUERY_VARIANCE = 0.018;
    private static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_PREFERRED;
    private static final VectorShuffle<Float> FIRST_HALF = VectorShuffle.fromOp(FLOATS, lane -> lane / 2);
    private static final VectorShuffle<Float> SECOND_HALF =
            VectorShuffle.fromOp(FLOATS, lane -> (FLOATS.length() + lane) / 2);
    private static final VectorMask<Float> ODD_LANES = VectorMask.fromLong(FLOATS, 0xAAAA_AAAA_AAAA_AAAAL);
    /** Indexed [round][component]. */
    private static final float[][] SIGNS = generateSigns();

    /**
     * A row's estimate is {@code (centre - distance) * scale * rowScale}. The distance sums the Hamming distance of each
     * plane times the plane's bit value.
     *
     * @param planes indexed [word][plane]
     */
    @SuppressWarnings("ArrayRecordComponent")
    record QueryCode(int[] planes, float centre, float scale) {}

    private SignQuantizer() {}

    /** A row's code is its sign words, then the bits of a float32 scale. */
    static int countCodeWords(int dimensionCount) {
        return countBits(dimensionCount) / Integer.SIZE + 1;
    }

    private static int countBits(int dimensionCount) {
        return Math.max(MIN_BIT_COUNT, Math.ceilDiv(dimensionCount, Integer.SIZE) * Integer.SIZE);
    }

    static double computeStandardError(int dimensionCount, double score) {
        return Math.sqrt((ROW_VARIANCE * (1 - score * score) + QUERY_VARIANCE) / countBits(dimensionCount));
    }

    /** The scale of a zero vector is 0. */
    static int[] encodeRow(float[] vector, double squaredNorm) {
        int[] code = new int[countCodeWords(vector.length)];
        if (squaredNorm > 0) {
            float[] direction = computeDirection(vector, squaredNorm);
            float absoluteSum = 0;
            for (int i = 0; i < direction.length; i++) {
                code[i / Integer.SIZE] |= (~Float.floatToRawIntBits(direction[i]) >>> 31) << i;
                absoluteSum += Math.abs(direction[i]);
            }
            code[code.length - 1] = Float.floatToRawIntBits(1 / absoluteSum);
        }
        return code;
    }

    static QueryCode encodeQuery(float[] vector, double squaredNorm) {
        float[] direction = computeDirection(vector, squaredNorm);
        int[] planes = new int[direction.length / Integer.SIZE * PLANE_COUNT];
        double valuesPerUnit = Math.sqrt(direction.length) / QUERY_STEP;
        double dot = 0;
        for (int i = 0; i < direction.length; i++) {
            int value =
                    Math.clamp(Math.round(direction[i] * valuesPerUnit + MAX_QUERY_VALUE / 2.0), 0, MAX_QUERY_VALUE);
            dot += direction[i] * (value - MAX_QUERY_VALUE / 2.0);
            for (int plane = 0; plane < PLANE_COUNT; plane++) {
                planes[i / Integer.SIZE * PLANE_COUNT + plane] |= ((value >> plane) & 1) << i;
            }
        }
        return new QueryCode(planes, MAX_QUERY_VALUE / 2f * direction.length, (float) (1 / dot));
    }

    /** Returns the rotated unit vector. Two overlapping transforms cover a length that is not a power of two. */
    private static float[] computeDirection(float[] vector, double squaredNorm) {
        float[] values = new float[countBits(vector.length)];
        double inverseNorm = 1 / Math.sqrt(squaredNorm);
        for (int i = 0; i < vector.length; i++) {
            values[i] = (float) (vector[i] * inverseNorm);
        }
        int length = Integer.highestOneBit(values.length);
        float[] part = new float[length];
        float[] scratch = new float[length];
        for (int round = 0; round < ROTATION_ROUND_COUNT; round++) {
            transformPart(values, 0, SIGNS[2 * round], part, scratch);
            if (length < values.length) {
                transformPart(values, values.length - length, SIGNS[2 * round + 1], part, scratch);
                // Mixes the two parts even if they barely overlap.
                combineHalves(values);
            }
        }
        return values;
    }

    /** Flips signs and applies an orthonormal Hadamard transform, each stage of which interleaves sums and differences. */
    private static void transformPart(float[] values, int offset, float[] signs, float[] part, float[] scratch) {
        float scale = (float) (1 / Math.sqrt(part.length));
        for (int i = 0; i < part.length; i++) {
            part[i] = values[offset + i] * signs[i] * scale;
        }
        float[] input = part;
        float[] output = scratch;
        int half = part.length / 2;
        for (int stride = 1; stride < part.length; stride *= 2) {
            for (int i = 0; i < half; i += FLOATS.length()) {
                FloatVector low = FloatVector.fromArray(FLOATS, input, i);
                FloatVector high = FloatVector.fromArray(FLOATS, input, half + i);
                FloatVector sums = low.add(high);
                FloatVector differences = low.sub(high);
                sums.rearrange(FIRST_HALF)
                        .blend(differences.rearrange(FIRST_HALF), ODD_LANES)
                        .intoArray(output, 2 * i);
                sums.rearrange(SECOND_HALF)
                        .blend(differences.rearrange(SECOND_HALF), ODD_LANES)
                        .intoArray(output, 2 * i + FLOATS.length());
            }
            float[] previous = input;
            input = output;
            output = previous;
        }
        System.arraycopy(input, 0, values, offset, part.length);
    }

    private static void combineHalves(float[] values) {
        float scale = (float) Math.sqrt(0.5);
        int half = values.length / 2;
        for (int i = 0; i < half; i++) {
            float sum = values[i] + values[half + i];
            values[half + i] = (values[i] - values[half + i]) * scale;
            values[i] = sum * scale;
        }
    }

    /** The Java specification fixes the sequence of {@link Random}. */
    private static float[][] generateSigns() {
        Random random = new Random(2);
        float[][] signs = new float[2 * ROTATION_ROUND_COUNT][MAX_BIT_COUNT];
        for (float[] round : signs) {
            for (int i = 0; i < MAX_BIT_COUNT; i++) {
                round[i] = random.nextBoolean() ? 1 : -1;
            }
        }
        return signs;
    }
}
