package io.tidemark.index.vector.code;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import io.tidemark.index.vector.kernel.PlaneKernels;
import io.tidemark.index.memory.Prefetcher;

/**
 * A query as weights on the bits of a code. The ideal weights of a component's two bits are 2 and -1 times the query's component.
 * In each chunk, the 44 highest and the 44 lowest of them are rounded by rank to the powers of two that {@link PlaneKernels} adds,
 * and the other 40 to zero. A row's level is the weighted sum of its bits, without the lowest bits if that has more than {@link
 * #MAX_LEVEL_BIT_COUNT}. Not thread-safe.
 */
public final class QueryCode {
    public static final int CHUNK_PLANE_COUNT = 2 * VectorSpace.CHUNK_COMPONENT_COUNT;
    public static final int MAX_LEVEL_BIT_COUNT = 10;
    public static final int MAX_SUM_BIT_COUNT = countSumBits(VectorSpace.MAX_COMPONENT_COUNT / VectorSpace.CHUNK_COMPONENT_COUNT);

    // For a score s, the estimate has the mean s + CUBIC_BIAS * s^3 and the variance (ORTHOGONAL_VARIANCE * (1 - s^2) +
    // PARALLEL_VARIANCE * s^6) / componentCount. These describe the quantizer on random directions; QuantizationTest checks them.
    private static final double CUBIC_BIAS = 0.038;
    public static final double ORTHOGONAL_VARIANCE = 0.25;
    private static final double PARALLEL_VARIANCE = 0.07;

    private final int chunkCount;
    /** Indexed [chunk][input]. */
    private final byte[][] inputPlanes;
    /** Indexed [log2(plane bytes)][chunk][input]. */
    private final char[] @Nullable [][] planeOffsets = new char[Integer.numberOfTrailingZeros(Prefetcher.LINE_BYTES) + 1][][];

    private final int sumBitCount;
    private final double zeroSum;
    private final double sumPerEstimate;
    private final int ownLevel;

    public QueryCode(float[] direction) {
        chunkCount = direction.length / VectorSpace.CHUNK_COMPONENT_COUNT;
        sumBitCount = countSumBits(chunkCount);
        inputPlanes = new byte[chunkCount][];
        long[] ownCode = ScalarQuantizer.encodeDirection(direction);
        int weightSum = 0;
        int ownSum = 0;
        double gain = 0;
        for (int chunk = 0; chunk < chunkCount; chunk++) {
            inputPlanes[chunk] = selectPlanes(direction, chunk * Long.SIZE);
            for (int input = 0; input < PlaneKernels.INPUT_COUNT; input++) {
                int plane = inputPlanes[chunk][input];
                int weight = getWeight(input);
                weightSum += weight;
                ownSum += weight * (((int) (ownCode[2 * chunk + plane / Long.SIZE] >>> plane) ^ input) & 1);
                double bitGain = plane < Long.SIZE ? ScalarQuantizer.FIRST_BIT_GAIN : ScalarQuantizer.SECOND_BIT_GAIN;
                gain += bitGain * (input % 2 == 0 ? weight : -weight) * direction[chunk * Long.SIZE + plane % Long.SIZE];
            }
        }
        zeroSum = weightSum / 2.0;
        sumPerEstimate = gain * Math.sqrt(direction.length) / 2;
        ownLevel = ownSum >> getLevelShift();
    }

    private static int countSumBits(int chunkCount) {
        return PlaneKernels.SUM_BIT_COUNT + Integer.SIZE - Integer.numberOfLeadingZeros(chunkCount - 1);
    }

    public static int getWeight(int input) {
        return input < PlaneKernels.WEIGHT_2_START ? 1 : input < PlaneKernels.WEIGHT_4_START ? 2 : input < PlaneKernels.WEIGHT_8_START ? 4 : 8;
    }

    private static byte[] selectPlanes(float[] direction, int firstComponent) {
        int[] keys = new int[CHUNK_PLANE_COUNT];
        for (int i = 0; i < Long.SIZE; i++) {
            int component = (int) (direction[firstComponent + i] * (1 << 20));
            keys[i] = 2 * component * CHUNK_PLANE_COUNT + i;
            keys[Long.SIZE + i] = -component * CHUNK_PLANE_COUNT + Long.SIZE + i;
        }
        Arrays.sort(keys);
        byte[] planes = new byte[PlaneKernels.INPUT_COUNT];
        for (int rank = 0; rank < planes.length / 2; rank++) {
            planes[planes.length - 2 - 2 * rank] = (byte) (keys[keys.length - 1 - rank] & (CHUNK_PLANE_COUNT - 1));
            planes[planes.length - 1 - 2 * rank] = (byte) (keys[rank] & (CHUNK_PLANE_COUNT - 1));
        }
        return planes;
    }

    /** Returns each input's offset in its chunk, indexed [chunk][input]. {@code planeBytes} is a power of two. */
    public char[][] getPlaneOffsets(int planeBytes) {
        int shift = Integer.numberOfTrailingZeros(planeBytes);
        char[][] offsets = planeOffsets[shift];
        if (offsets == null) {
            offsets = new char[chunkCount][PlaneKernels.INPUT_COUNT];
            for (int chunk = 0; chunk < chunkCount; chunk++) {
                for (int input = 0; input < PlaneKernels.INPUT_COUNT; input++) {
                    offsets[chunk][input] = (char) (inputPlanes[chunk][input] << shift);
                }
            }
            planeOffsets[shift] = offsets;
        }
        return offsets;
    }

    public int getSumBitCount() {
        return sumBitCount;
    }

    /** Returns the number of low bits of a sum that its level omits. */
    public int getLevelShift() {
        return Math.max(0, sumBitCount - MAX_LEVEL_BIT_COUNT);
    }

    /** Returns a number above every level. */
    public int getEndLevel() {
        return 1 << (sumBitCount - getLevelShift());
    }

    /**
     * Returns the level that a row with {@code score} reaches unless its estimate is too low by more than {@code margin} standard
     * deviations. It never falls as the score rises, and a row with the query's own direction always reaches it.
     */
    public int computeMinimumLevel(double score, double margin) {
        if (score <= 0) {
            return 0;
        }
        double cube = score * score * score;
        double variance = (ORTHOGONAL_VARIANCE * (1 - score * score) + PARALLEL_VARIANCE * cube * cube)
                / (chunkCount * VectorSpace.CHUNK_COMPONENT_COUNT);
        return Math.min(ownLevel, convertToLevel(score + CUBIC_BIAS * cube - margin * Math.sqrt(variance)));
    }

    public int convertToLevel(double estimate) {
        return Math.max(0, (int) Math.ceil(zeroSum + estimate * sumPerEstimate)) >> getLevelShift();
    }
}
