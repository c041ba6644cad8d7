package io.tidemark.index.vector.code;

/**
 * Rounds each component of a direction to -3, -1, 1 or 3. With a set bit as 1 and a clear bit as -1, that value is twice the bit
 * of a chunk's first word minus the bit of its second word.
 */
public final class ScalarQuantizer {
    /** The mean product of a standardized component and its first bit: the mean absolute value of a Gaussian. */
    static final double FIRST_BIT_GAIN = 0.8;

    /** The mean product of a standardized component and its value. It puts the boundary of 1 and 3 near one standard deviation. */
    private static final double VALUE_GAIN = 1.775;

    static final double SECOND_BIT_GAIN = 2 * FIRST_BIT_GAIN - VALUE_GAIN;

    /** The fixed-point magnitude of one standard deviation. */
    private static final int UNIT = 128;

    private ScalarQuantizer() {}

    public static long[] encodeDirection(float[] direction) {
        int[] magnitudes = new int[direction.length];
        float scale = (float) (UNIT * Math.sqrt(direction.length));
        for (int i = 0; i < direction.length; i++) {
            magnitudes[i] = (int) (Math.abs(direction[i]) * scale + 0.5f);
        }
        int boundary = findBoundary(magnitudes);
        long[] code = new long[2 * direction.length / Long.SIZE];
        for (int chunk = 0; chunk < code.length / 2; chunk++) {
            long signs = 0;
            long largeBits = 0;
            for (int i = chunk * Long.SIZE; i < (chunk + 1) * Long.SIZE; i++) {
                signs |= (long) (~Float.floatToRawIntBits(direction[i]) >>> 31) << i;
                largeBits |= (long) ((boundary - magnitudes[i]) >>> 31) << i;
            }
            code[2 * chunk] = signs;
            code[2 * chunk + 1] = signs ^ largeBits;
        }
        return code;
    }

    /**
     * Returns the magnitude above which a value is 3. It gives every row nearly the same dot product with its own code, because an
     * error along the row biases its estimate for every similar query.
     */
    private static int findBoundary(int[] magnitudes) {
        // Half of one component less, because the sum below exceeds this by up to one component.
        int targetSum = ((int) (VALUE_GAIN * UNIT * magnitudes.length) - sumAbove(magnitudes, 0) - UNIT) / 2;
        int boundary = 0;
        for (int step = UNIT; step > 0; step /= 2) {
            boundary += step & ((targetSum - sumAbove(magnitudes, boundary + step)) >> 31);
        }
        return boundary;
    }

    private static int sumAbove(int[] magnitudes, int boundary) {
        int sum = 0;
        for (int magnitude : magnitudes) {
            sum += magnitude & ((boundary - magnitude) >> 31);
        }
        return sum;
    }
}
