package io.tidemark.index.vector.code;

import java.util.Arrays;
import io.tidemark.index.vector.kernel.ListKernels;
import java.util.Random;

/**
 * The cosines of one direction with those of all lists, as 16-bit integers. The lists are the axes of 32 randomly signed Hadamard
 * bases, in both signs, so 12,288 additions replace 262,144 multiplications. Opposite lists are adjacent, which makes any run of
 * lists an unbiased sample for any query.
 */
public final class ListScores {
    public static final int LIST_COUNT = 2 * ListKernels.AXIS_COUNT;
    public static final int MIN_SCORE = Short.MIN_VALUE;
    public static final int END_SCORE = Short.MAX_VALUE;

    /** The score of a cosine of 1. */
    private static final int SCALE = 1 << 14;

    // The mean and the standard deviation of a row's cosine with its own list, times sqrt(componentCount): those of the
    // largest of 4,096 nearly Gaussian values. QuantizationTest checks them.
    private static final double OWN_MEAN = 3.5;
    private static final double OWN_DEVIATION = 0.28;

    /** Indexed [component][basis]. */
    private static final short[] SIGNS = generateSigns();

    private final short[] axisScores = new short[ListKernels.AXIS_COUNT];

    /** Replaces the scores with those of {@code direction}. */
    public void computeScores(float[] direction) {
        short[] components = new short[direction.length];
        float scale = (float) (SCALE / Math.sqrt(direction.length));
        for (int i = 0; i < direction.length; i++) {
            components[i] = (short) Math.round(direction[i] * scale);
        }
        Arrays.fill(axisScores, (short) 0);
        for (int i = 0; i < components.length; i += ListKernels.BASIS_AXIS_COUNT) {
            ListKernels.addComponents(components, i, SIGNS, axisScores);
        }
        for (int stride = ListKernels.BASIS_COUNT; stride < ListKernels.AXIS_COUNT; stride *= 4) {
            ListKernels.applyButterflies(axisScores, stride);
        }
    }

    public int getScore(int list) {
        return axisScores[list >> 1] * (1 - 2 * (list & 1));
    }

    public int findNearestList() {
        int axis = ListKernels.findLargestAxis(axisScores);
        return 2 * axis + (axisScores[axis] < 0 ? 1 : 0);
    }

    /** Writes the lists with a score in [minimumScore, endScore) to {@code lists}, ascending, and returns their number. */
    public int selectLists(int minimumScore, int endScore, int[] lists) {
        int count = 0;
        for (int axis = 0; axis < axisScores.length; axis++) {
            int score = axisScores[axis];
            lists[count] = 2 * axis;
            count += (~(score - minimumScore) & (score - endScore)) >>> 31;
            lists[count] = 2 * axis + 1;
            count += (~(-score - minimumScore) & (-score - endScore)) >>> 31;
        }
        return count;
    }

    /**
     * Returns the score that the list of a row with {@code rowScore} reaches, unless it is more than {@code margin} standard deviations
     * below its mean. It never falls as {@code rowScore} rises.
     */
    public static int computeMinimumScore(VectorSpace space, double rowScore, double margin) {
        if (rowScore <= 0) {
            return MIN_SCORE;
        }
        double square = rowScore * rowScore;
        double variance = (1 - square) * (1 - OWN_MEAN * OWN_MEAN / space.getComponentCount()) + square * OWN_DEVIATION * OWN_DEVIATION;
        return (int) Math.floor((OWN_MEAN * rowScore - margin * Math.sqrt(variance)) * SCALE / Math.sqrt(space.getComponentCount()));
    }

    /** The Java specification fixes the sequence of {@link Random}. */
    private static short[] generateSigns() {
        Random random = new Random(1);
        short[] signs = new short[VectorSpace.MAX_COMPONENT_COUNT * ListKernels.BASIS_COUNT];
        for (int start = 0; start < signs.length; start += Integer.SIZE) {
            int bits = random.nextInt();
            for (int bit = 0; bit < Integer.SIZE; bit++) {
                signs[start + bit] = (short) (1 - 2 * ((bits >>> bit) & 1));
            }
        }
        return signs;
    }
}
