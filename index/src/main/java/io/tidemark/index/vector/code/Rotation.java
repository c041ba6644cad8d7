package io.tidemark.index.vector.code;

import java.util.Random;

/** A fixed pseudo-random rotation: rounds of sign flips and Hadamard transforms. Every operation is correctly rounded. */
final class Rotation {
    private static final int ROUND_COUNT = 3;

    /** Indexed [transform][component]. */
    private static final float[][] SIGNS = generateSigns();

    private Rotation() {}

    /** Two overlapping transforms cover a length that is not a power of two. */
    static void rotateVector(float[] values) {
        int length = Integer.highestOneBit(values.length);
        for (int round = 0; round < ROUND_COUNT; round++) {
            transformRange(values, 0, length, SIGNS[2 * round]);
            if (length < values.length) {
                transformRange(values, values.length - length, length, SIGNS[2 * round + 1]);
                // Mixes the two ranges even if they barely overlap.
                combineHalves(values, 0, values.length / 2, (float) Math.sqrt(0.5));
            }
        }
    }

    private static void transformRange(float[] values, int start, int length, float[] signs) {
        float scale = (float) (1 / Math.sqrt(length));
        for (int i = 0; i < length; i++) {
            values[start + i] *= signs[i] * scale;
        }
        int stride = 1;
        for (; 4 * stride <= length; stride *= 4) {
            for (int group = 0; group < length / 4; group++) {
                int first = start + group + 3 * (group & -stride);
                float lowSum = values[first] + values[first + stride];
                float lowDifference = values[first] - values[first + stride];
                float highSum = values[first + 2 * stride] + values[first + 3 * stride];
                float highDifference = values[first + 2 * stride] - values[first + 3 * stride];
                values[first] = lowSum + highSum;
                values[first + stride] = lowDifference + highDifference;
                values[first + 2 * stride] = lowSum - highSum;
                values[first + 3 * stride] = lowDifference - highDifference;
            }
        }
        if (stride < length) {
            combineHalves(values, start, stride, 1);
        }
    }

    private static void combineHalves(float[] values, int start, int halfLength, float scale) {
        for (int i = start; i < start + halfLength; i++) {
            float sum = values[i] + values[i + halfLength];
            values[i + halfLength] = (values[i] - values[i + halfLength]) * scale;
            values[i] = sum * scale;
        }
    }

    /** The Java specification fixes the sequence of {@link Random}. */
    private static float[][] generateSigns() {
        Random random = new Random(2);
        float[][] signs = new float[2 * ROUND_COUNT][VectorSpace.MAX_COMPONENT_COUNT];
        for (float[] transformSigns : signs) {
            for (int i = 0; i < transformSigns.length; i++) {
                transformSigns[i] = random.nextBoolean() ? 1 : -1;
            }
        }
        return signs;
    }
}
