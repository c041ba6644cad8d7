package io.tidemark.index.vector.kernel;

import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** Projects a vector on the axes of {@link #BASIS_COUNT} randomly signed Hadamard bases at once, with one basis in each lane. */
public final class ProjectionKernels {
    public static final int BASIS_COUNT = 128;
    public static final int BASIS_AXIS_COUNT = 64;
    public static final int AXIS_COUNT = BASIS_COUNT * BASIS_AXIS_COUNT;

    private static final VectorSpecies<Short> SHORTS = VectorSpecies.of(short.class, CpuFeatures.SHAPE);

    private ProjectionKernels() {}

    /**
     * Adds {@link #BASIS_AXIS_COUNT} signed components from {@code firstComponent} on to {@code scores}.
     *
     * @param signs indexed [component][basis]
     */
    public static void addComponents(short[] components, int firstComponent, short[] signs, short[] scores) {
        for (int i = 0; i < AXIS_COUNT; i += SHORTS.length()) {
            ShortVector.fromArray(SHORTS, signs, firstComponent * BASIS_COUNT + i)
                    .mul(components[firstComponent + i / BASIS_COUNT])
                    .add(ShortVector.fromArray(SHORTS, scores, i))
                    .intoArray(scores, i);
        }
    }

    /** Applies the two stages of a Hadamard transform that combine elements {@code stride} and {@code 2 * stride} apart. */
    public static void applyButterflies(short[] scores, int stride) {
        for (int group = 0; group < AXIS_COUNT / 4; group += SHORTS.length()) {
            int index = group + 3 * (group & -stride);
            ShortVector first = ShortVector.fromArray(SHORTS, scores, index);
            ShortVector second = ShortVector.fromArray(SHORTS, scores, index + stride);
            ShortVector third = ShortVector.fromArray(SHORTS, scores, index + 2 * stride);
            ShortVector fourth = ShortVector.fromArray(SHORTS, scores, index + 3 * stride);
            ShortVector lowSum = first.add(second);
            ShortVector lowDifference = first.sub(second);
            ShortVector highSum = third.add(fourth);
            ShortVector highDifference = third.sub(fourth);
            lowSum.add(highSum).intoArray(scores, index);
            lowDifference.add(highDifference).intoArray(scores, index + stride);
            lowSum.sub(highSum).intoArray(scores, index + 2 * stride);
            lowDifference.sub(highDifference).intoArray(scores, index + 3 * stride);
        }
    }

    /** Returns the first index of the highest absolute value. */
    public static int findLargestAxis(short[] scores) {
        ShortVector maximums = ShortVector.zero(SHORTS);
        for (int i = 0; i < AXIS_COUNT; i += SHORTS.length()) {
            maximums = maximums.max(ShortVector.fromArray(SHORTS, scores, i).abs());
        }
        short maximum = maximums.reduceLanes(VectorOperators.MAX);
        int axis = 0;
        while (!ShortVector.fromArray(SHORTS, scores, axis).abs().eq(maximum).anyTrue()) {
            axis += SHORTS.length();
        }
        while (Math.abs(scores[axis]) != maximum) {
            axis++;
        }
        return axis;
    }
}
