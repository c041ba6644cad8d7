package io.tidemark.index.vector.code;

import io.tidemark.index.vector.kernel.ProjectionKernels;
import io.tidemark.index.vector.kernel.SelectionKernels;
import java.util.Arrays;
import java.util.Random;

/**
 * The cosines of one direction with those of all lists, as 16-bit integers. The lists are the axes of 128 randomly signed Hadamard
 * bases, in both signs, so 49,152 additions replace 1,048,576 multiplications. Opposite lists are adjacent, which makes any run of
 * lists an unbiased sample for any query.
 */
public final class ListScores {
    public static final int LIST_COUNT = 2 * ProjectionKernels.AXIS_COUNT;
    public static final int MIN_SCORE = Short.MIN_VALUE;
    public static final int END_SCORE = Short.MAX_VALUE;

    /** The score of a cosine of 1. */
    private static final int SCALE = 1 << 14;

    // The mean and the standard deviation of a row's cosine with its own list, times sqrt(componentCount): those of the
    // largest of 16,384 nearly Gaussian values. QuantizationTest checks them.
    private static final double OWN_MEAN = 3.78;
    private static final double OWN_DEVIATION = 0.26;

    private static final long EVEN_BITS = 0x5555_5555_5555_5555L;

    /** Indexed [component][basis]. */
    private static final short[] SIGNS = generateSigns();

    private final short[] axisScores = new short[ProjectionKernels.AXIS_COUNT];

    /** Replaces the scores with those of {@code direction}. */
    public void computeScores(float[] direction) {
        short[] components = new short[direction.length];
        float scale = (float) (SCALE / Math.sqrt(direction.length));
        for (int i = 0; i < direction.length; i++) {
            components[i] = (short) Math.round(direction[i] * scale);
        }
        Arrays.fill(axisScores, (short) 0);
        for (int i = 0; i < components.length; i += ProjectionKernels.BASIS_AXIS_COUNT) {
            ProjectionKernels.addComponents(components, i, SIGNS, axisScores);
        }
        for (int stride = ProjectionKernels.BASIS_COUNT; stride < ProjectionKernels.AXIS_COUNT; stride *= 4) {
            ProjectionKernels.applyButterflies(axisScores, stride);
        }
    }

    public int getScore(int list) {
        return axisScores[list >> 1] * (1 - 2 * (list & 1));
    }

    public int findNearestList() {
        int axis = ProjectionKernels.findLargestAxis(axisScores);
        return 2 * axis + (axisScores[axis] < 0 ? 1 : 0);
    }

    /** Returns a bit for each list whose score is in [minimumScore, endScore). */
    public long[] selectLists(int minimumScore, int endScore) {
        long[] positiveAxes = new long[axisScores.length / Long.SIZE];
        long[] negativeAxes = new long[positiveAxes.length];
        SelectionKernels.selectShorts(axisScores, (short) minimumScore, (short) (endScore - 1), positiveAxes);
        SelectionKernels.selectShorts(
                axisScores, (short) (1 - endScore), (short) Math.min(Short.MAX_VALUE, -minimumScore), negativeAxes);
        long[] lists = new long[LIST_COUNT / Long.SIZE];
        for (int i = 0; i < lists.length; i++) {
            int shift = i % 2 * Integer.SIZE;
            lists[i] = Long.expand(positiveAxes[i / 2] >>> shift, EVEN_BITS)
                    | Long.expand(negativeAxes[i / 2] >>> shift, ~EVEN_BITS);
        }
        return lists;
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
        double variance = (1 - square) * (1 - OWN_MEAN * OWN_MEAN / space.getComponentCount())
                + square * OWN_DEVIATION * OWN_DEVIATION;
        return (int) Math.floor(
                (OWN_MEAN * rowScore - margin * Math.sqrt(variance)) * SCALE / Math.sqrt(space.getComponentCount()));
    }

    /** The Java specification fixes the sequence of {@link Random}. */
    private static short[] generateSigns() {
        Random random = new Random(1);
        short[] signs = new short[VectorSpace.MAX_COMPONENT_COUNT * ProjectionKernels.BASIS_COUNT];
        for (int start = 0; start < signs.length; start += Integer.SIZE) {
            int bits = random.nextInt();
            for (int bit = 0; bit < Integer.SIZE; bit++) {
                signs[start + bit] = (short) (1 - 2 * ((bits >>> bit) & 1));
            }
        }
        return signs;
    }
}
