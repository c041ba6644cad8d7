package io.tidemark.index.vector.code;

import static io.tidemark.index.vector.kernel.CodeScanKernels.AXIS_COUNT;
import static io.tidemark.index.vector.kernel.CodeScanKernels.ENTRY_COUNT;
import static io.tidemark.index.vector.kernel.CodeScanKernels.SUBSPACE_COUNT;
import static io.tidemark.index.vector.kernel.EncodingKernels.UNIT_BITS;

import io.tidemark.index.vector.kernel.CodeScanKernels;
import io.tidemark.index.vector.kernel.EncodingKernels;

/** Encodes each chunk of a direction as 16 codes of 6 bits. Subspace {@code i} has the chunk's components i, i + 16, i + 32 and i + 48. */
public final class ProductQuantizer {
    /** The dot product of a unit vector and its encoding. */
    static final double SLOPE = 0.82;

    private static final int SUBSPACE_COMPONENT_COUNT = VectorSpace.CHUNK_COMPONENT_COUNT / SUBSPACE_COUNT;
    /** A third correction would reduce the error of an estimate by under 1%. */
    private static final int CORRECTION_COUNT = 2;
    /** The weight of a squared deviation from {@link #SLOPE}, against the squared error of the encoding. */
    private static final int DEVIATION_WEIGHT = 12;

    /**
     * Indexed [component][axis] and shared by all subspaces: k-means centroids, in both signs, of 4 components of random 64-component vectors of
     * length 1,024. The mean squared error of an encoded unit vector is 0.18.
     */
    private static final int[] CODEBOOK = {
        -42, 52, 83, -182, 44, 97, -177, 70, -38, -37, -207, 63, 88, 171, 188, 3, 83, -161, -144, -18, 83, 69, 78, -17,
        -32, -77, 170, 238, -12, -214, 88, 196, 132, 126, 68, -88, -16, -105, -209, 41, 273, -237, -40, -19, 205, -102,
        85, -39, -36, 43, 132, -201, 21, 98, 129, -20, 44, 174, 81, -13, 115, 57, -142, -178, -3, -166, -16, -92, -118,
        180, 13, 173, 52, 138, -69, 14, 89, 52, -186, -112, 67, 109, 120, -24, -229, -69, 189, 48, -259, -105, -49, -40,
        47, -173, -217, 5, -190, 149, 89, 43, 18, 152, -49, -162, -4, 73, -174, -91, -130, -189, 13, -200, 47, -162,
        101, -172, -132, -52, 69, -271, 20, 56, -192, -9, -15, 21, 69, 60
    };

    private ProductQuantizer() {}

    /** Returns one code in each byte, indexed [chunk][subspace]. */
    public static byte[] encodeDirection(float[] direction) {
        byte[] codes = new byte[direction.length / SUBSPACE_COMPONENT_COUNT];
        for (int chunk = 0; chunk < codes.length / SUBSPACE_COUNT; chunk++) {
            int[] choices = encodeChunk(scaleChunk(direction, chunk));
            for (int subspace = 0; subspace < SUBSPACE_COUNT; subspace++) {
                codes[chunk * SUBSPACE_COUNT + subspace] = (byte) (choices[subspace] & (ENTRY_COUNT - 1));
            }
        }
        return codes;
    }

    /**
     * Takes the nearest entries, and then replaces some to bring the dot product with the chunk close to its mean. An error along the
     * vector biases its estimate for every similar query, so it weighs more than an error in another direction.
     */
    private static int[] encodeChunk(int[] chunk) {
        int[] choices = new int[SUBSPACE_COUNT];
        int[] replacements = new int[SUBSPACE_COUNT];
        int[] offsets = new int[SUBSPACE_COUNT];
        int[] dots = new int[SUBSPACE_COUNT];
        EncodingKernels.selectEntries(chunk, CODEBOOK, offsets, 0, choices);
        int squaredLength = 0;
        for (int component : chunk) {
            squaredLength += component * component;
        }
        int deviation = (int) (-SLOPE * squaredLength);
        for (int subspace = 0; subspace < SUBSPACE_COUNT; subspace++) {
            dots[subspace] = Math.abs(computeDot(chunk, subspace, choices[subspace] & (AXIS_COUNT - 1)));
            deviation += dots[subspace];
        }
        for (int correction = 0; correction < CORRECTION_COUNT; correction++) {
            for (int subspace = 0; subspace < SUBSPACE_COUNT; subspace++) {
                offsets[subspace] = deviation - dots[subspace];
            }
            EncodingKernels.selectEntries(chunk, CODEBOOK, offsets, DEVIATION_WEIGHT, replacements);
            int bestChange = Integer.MAX_VALUE;
            for (int subspace = 0; subspace < SUBSPACE_COUNT; subspace++) {
                bestChange = Math.min(
                        bestChange, ((replacements[subspace] - choices[subspace]) & -SUBSPACE_COUNT) | subspace);
            }
            int best = bestChange & (SUBSPACE_COUNT - 1);
            dots[best] = Math.abs(computeDot(chunk, best, replacements[best] & (AXIS_COUNT - 1)));
            deviation = offsets[best] + dots[best];
            // The loss of a choice is only its squared error.
            int deviationLoss = DEVIATION_WEIGHT * (deviation >> UNIT_BITS) * (deviation >> UNIT_BITS);
            choices[best] = replacements[best] - (deviationLoss << EncodingKernels.CODE_BITS);
        }
        return choices;
    }

    /** Returns the tables of a chunk's dot product with each entry, in units of {@code 1 / scale} of its mean squared length. */
    static byte[] buildTables(float[] direction, int chunkIndex, int scale) {
        int[] chunk = scaleChunk(direction, chunkIndex);
        int[] products = new int[SUBSPACE_COUNT * AXIS_COUNT];
        for (int subspace = 0; subspace < SUBSPACE_COUNT; subspace++) {
            for (int axis = 0; axis < AXIS_COUNT; axis++) {
                products[subspace * AXIS_COUNT + axis] =
                        (computeDot(chunk, subspace, axis) * scale + (1 << (2 * UNIT_BITS - 1))) >> (2 * UNIT_BITS);
            }
        }
        return CodeScanKernels.createTables(products);
    }

    private static int[] scaleChunk(float[] direction, int chunkIndex) {
        int[] chunk = new int[VectorSpace.CHUNK_COMPONENT_COUNT];
        float scale = (float) ((1 << UNIT_BITS) * Math.sqrt((double) direction.length / chunk.length));
        for (int i = 0; i < chunk.length; i++) {
            chunk[i] = Math.round(direction[chunkIndex * chunk.length + i] * scale);
        }
        return chunk;
    }

    private static int computeDot(int[] chunk, int subspace, int axis) {
        int dot = 0;
        for (int i = 0; i < SUBSPACE_COMPONENT_COUNT; i++) {
            dot += chunk[i * SUBSPACE_COUNT + subspace] * CODEBOOK[i * AXIS_COUNT + axis];
        }
        return dot;
    }
}
