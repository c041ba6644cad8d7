package io.tidemark.index.vector;

import static io.tidemark.text.Embedding.DIMENSION_COUNT;

import java.util.stream.IntStream;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Encodes a vector's direction as 16 codes of 7 bits, with a fixed codebook. A fixed rotation first makes the components
 * of any input close to Gaussian, so nothing is trained on the data. All arithmetic is integer or correctly rounded, so
 * the results are identical on all hardware.
 */
final class ProductQuantizer {
    static final int SUBSPACE_COUNT = 16;
    static final int ENTRY_COUNT = 128;
    /** Entry {@code AXIS_COUNT + i} is the negation of entry {@code i}, which halves the cost of encoding. */
    static final int AXIS_COUNT = ENTRY_COUNT / 2;

    private static final int SUBSPACE_DIMENSION_COUNT = DIMENSION_COUNT / SUBSPACE_COUNT;
    private static final int AXIS_BITS = 6;
    private static final int UNIT_BITS = 10;
    /** The fixed-point length of a unit vector. */
    static final int UNIT_LENGTH = 1 << UNIT_BITS;
    /** Table units for a cosine of 1. */
    private static final int TABLE_SCALE = 150;
    /** Subtracted from each table entry, so that a signed byte sum covers estimates from -0.53 to 1.16. */
    static final int TABLE_BIAS = 3;

    /** The dot product of a unit vector and its encoding, and thus the expected estimate for a score of 1. */
    static final double ESTIMATE_SLOPE = 0.87;
    /** A third correction would reduce the error of an estimate by under 1%. */
    private static final int CORRECTION_COUNT = 2;
    /** The weight of a squared deviation from {@link #ESTIMATE_SLOPE}, against the squared error of the encoding. */
    private static final int DEVIATION_WEIGHT = 12;

    /** A choice is {@code subspace * AXIS_COUNT + axis}. */
    private static final int CHOICE_BITS = 10;

    private static final int[] CHOICES = IntStream.range(0, 1 << CHOICE_BITS).toArray();
    /** A loss is below 2^24, so it fits above a choice without this many low bits. */
    private static final int LOSS_SHIFT = 3;

    private static final long[] ROTATION_SIGNS = {0x9E3779B97F4A7C15L, 0xBF58476D1CE4E5B9L};
    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;

    /**
     * Indexed [component][axis] and shared by all subspaces: k-means centroids of 4 components of uniformly random
     * vectors of length {@link #UNIT_LENGTH}. The mean squared error of an encoded unit vector is 0.13.
     */
    private static final int[] CODEBOOK = {
        31, -192, 20, -82, 264, -188, 113, -68, 2, -78, 139, -61, -137, 197, 70, -79, -179, 184, -55, -36, -63, 62, -69,
        240, -242, -135, -83, 93, -72, 7, -184, -91, 130, 75, 20, -33, 25, 31, 5, -260, -72, -76, 81, -48, 116, 86, 100,
        -71, -207, -7, 167, 145, -78, -284, 126, 25, -161, -156, -172, -5, -230, 69, 2, -163, -104, -155, 177, -140, -4,
        -82, 29, -84, -46, 295, -28, -122, -265, 140, -42, 137, -91, -181, -120, 190, 29, 50, 228, 76, 75, 10, -246, -9,
        45, -88, 87, 67, -68, -204, 244, 57, 7, -13, 118, -151, -68, -103, -196, 240, -129, 163, 238, 140, 121, -117,
        -55, 15, -28, 18, 26, 34, -112, -92, 114, -101, 191, 35, 128, 44, 105, 95, -21, 163, -31, -106, -106, -132,
        -144, 0, -96, -117, 68, -18, -162, 47, -159, 71, -22, 52, -210, -28, 173, -166, -160, -66, -109, -155, 1, 106,
        199, -216, 221, 214, -110, 18, 85, 13, -45, -74, 257, 2, -109, -68, 72, -173, 85, 73, 146, -268, -43, 80, 286,
        -12, -85, 111, 13, -243, -65, 120, 26, 48, 223, -17, 91, 151, -6, 9, -104, 187, -80, -255, -127, -25, -229, 13,
        -35, 181, 27, -104, -105, 126, -115, -229, 0, 6, -24, 28, 26, -90, -93, 236, 110, -80, 80, 168, 145, -9, -133,
        -36, 24, 167, 250, 19, 126, 129, -186, 133, -16, 154, -105, 54, -117, -73, 5, -52, -73, -87, 109, -129, -8, 52,
        180, 246, 51, -282, -147, -241
    };

    private static final int[] SQUARED_LENGTHS = computeSquaredLengths();

    private static final ThreadLocal<int[]> SCRATCH_DOTS = ThreadLocal.withInitial(() -> new int[CHOICES.length]);

    private ProductQuantizer() {}

    static byte[] encodeVector(byte[] vector) {
        int[] direction = computeDirection(vector);
        int[] dots = computeDots(direction);
        int[] choices = new int[SUBSPACE_COUNT];
        for (int subspace = 0; subspace < SUBSPACE_COUNT; subspace++) {
            choices[subspace] = findNearestChoice(dots, subspace * AXIS_COUNT);
        }
        for (int i = 0; i < CORRECTION_COUNT; i++) {
            int choice = findCorrection(dots, choices);
            choices[choice / AXIS_COUNT] = choice;
        }
        byte[] codes = new byte[SUBSPACE_COUNT];
        for (int choice : choices) {
            codes[choice / AXIS_COUNT] = (byte) (choice % AXIS_COUNT + (dots[choice] >>> 31) * AXIS_COUNT);
        }
        return codes;
    }

    /**
     * Returns lookup tables indexed [subspace][entry]. The wrapping byte sum of a row's 16 entries estimates its cosine
     * with {@code query}, on the scale of {@link #convertToTableSum}.
     */
    static byte[] buildTables(byte[] query) {
        int[] dots = computeDots(computeDirection(query));
        for (int choice = 0; choice < dots.length; choice++) {
            dots[choice] = (dots[choice] * TABLE_SCALE + UNIT_LENGTH * UNIT_LENGTH / 2) >> (2 * UNIT_BITS);
        }
        byte[] tables = new byte[SUBSPACE_COUNT * ENTRY_COUNT];
        for (int subspace = 0; subspace < SUBSPACE_COUNT; subspace++) {
            for (int axis = 0; axis < AXIS_COUNT; axis++) {
                int dot = dots[subspace * AXIS_COUNT + axis];
                tables[subspace * ENTRY_COUNT + axis] = (byte) (dot - TABLE_BIAS);
                tables[subspace * ENTRY_COUNT + AXIS_COUNT + axis] = (byte) (-dot - TABLE_BIAS);
            }
        }
        return tables;
    }

    /** Returns the lowest table sum that represents at least {@code estimate}. */
    static int convertToTableSum(double estimate) {
        return (int) Math.ceil(estimate * TABLE_SCALE) - SUBSPACE_COUNT * TABLE_BIAS;
    }

    /** Returns the rotated vector with length {@link #UNIT_LENGTH}, or zeros for a zero vector. */
    static int[] computeDirection(byte[] vector) {
        int[] values = new int[DIMENSION_COUNT];
        int squaredNorm = 0;
        for (int i = 0; i < DIMENSION_COUNT; i++) {
            values[i] = vector[i];
            squaredNorm += vector[i] * vector[i];
        }
        for (long signs : ROTATION_SIGNS) {
            for (int i = 0; i < DIMENSION_COUNT; i++) {
                values[i] *= 1 - 2 * (int) ((signs >>> i) & 1);
            }
            applyHadamardTransform(values);
        }
        // Each of the two transforms multiplies the length by sqrt(DIMENSION_COUNT).
        double scale = UNIT_LENGTH / (DIMENSION_COUNT * Math.sqrt(Math.max(1, squaredNorm)));
        for (int i = 0; i < DIMENSION_COUNT; i++) {
            values[i] = (int) Math.rint(values[i] * scale);
        }
        return values;
    }

    private static void applyHadamardTransform(int[] values) {
        for (int stride = 1; stride < DIMENSION_COUNT; stride *= 4) {
            for (int group = 0; group < DIMENSION_COUNT / 4; group++) {
                int first = group + 3 * (group & -stride);
                int lowSum = values[first] + values[first + stride];
                int lowDifference = values[first] - values[first + stride];
                int highSum = values[first + 2 * stride] + values[first + 3 * stride];
                int highDifference = values[first + 2 * stride] - values[first + 3 * stride];
                values[first] = lowSum + highSum;
                values[first + stride] = lowDifference + highDifference;
                values[first + 2 * stride] = lowSum - highSum;
                values[first + 3 * stride] = lowDifference - highDifference;
            }
        }
    }

    /** Returns each choice's dot product with its subspace of {@code direction}, valid until the thread's next call. */
    private static int[] computeDots(int[] direction) {
        int[] dots = SCRATCH_DOTS.get();
        for (int axis = 0; axis < AXIS_COUNT; axis += INTS.length()) {
            IntVector component0 = IntVector.fromArray(INTS, CODEBOOK, axis);
            IntVector component1 = IntVector.fromArray(INTS, CODEBOOK, AXIS_COUNT + axis);
            IntVector component2 = IntVector.fromArray(INTS, CODEBOOK, 2 * AXIS_COUNT + axis);
            IntVector component3 = IntVector.fromArray(INTS, CODEBOOK, 3 * AXIS_COUNT + axis);
            for (int subspace = 0; subspace < SUBSPACE_COUNT; subspace++) {
                int offset = subspace * SUBSPACE_DIMENSION_COUNT;
                component0
                        .mul(direction[offset])
                        .add(component1.mul(direction[offset + 1]))
                        .add(component2.mul(direction[offset + 2]))
                        .add(component3.mul(direction[offset + 3]))
                        .intoArray(dots, subspace * AXIS_COUNT + axis);
            }
        }
        return dots;
    }

    /** Minimizes |entry|^2 - 2 * dot(direction, entry) in one subspace, which orders the entries by distance. */
    private static int findNearestChoice(int[] dots, int firstChoice) {
        IntVector minimum = IntVector.broadcast(INTS, Integer.MAX_VALUE);
        for (int axis = 0; axis < AXIS_COUNT; axis += INTS.length()) {
            IntVector dot = IntVector.fromArray(INTS, dots, firstChoice + axis).abs();
            minimum = minimum.min(IntVector.fromArray(INTS, SQUARED_LENGTHS, axis)
                    .sub(dot.add(dot))
                    .lanewise(VectorOperators.LSHL, AXIS_BITS)
                    .or(IntVector.fromArray(INTS, CHOICES, axis)));
        }
        return firstChoice + (minimum.reduceLanes(VectorOperators.MIN) & (AXIS_COUNT - 1));
    }

    /**
     * Returns the best replacement for one of {@code choices}, which may be that choice. An error along the vector biases
     * its estimate for every similar query, so it weighs more than an error in another direction.
     */
    private static int findCorrection(int[] dots, int[] choices) {
        int deviation = (int) (-ESTIMATE_SLOPE * UNIT_LENGTH * UNIT_LENGTH);
        for (int choice : choices) {
            deviation += Math.abs(dots[choice]);
        }
        IntVector minimum = IntVector.broadcast(INTS, Integer.MAX_VALUE);
        for (int choice = 0; choice < CHOICES.length; choice += INTS.length()) {
            int replaced = choices[choice >> AXIS_BITS];
            int replacedDot = Math.abs(dots[replaced]);
            IntVector dot = IntVector.fromArray(INTS, dots, choice).abs();
            IntVector deviations = dot.add(deviation - replacedDot).lanewise(VectorOperators.ASHR, UNIT_BITS);
            IntVector loss = IntVector.fromArray(INTS, SQUARED_LENGTHS, choice & (AXIS_COUNT - 1))
                    .sub(dot.add(dot))
                    .sub(SQUARED_LENGTHS[replaced & (AXIS_COUNT - 1)] - 2 * replacedDot)
                    .add(deviations.mul(deviations).mul(DEVIATION_WEIGHT));
            minimum = minimum.min(loss.lanewise(VectorOperators.ASHR, LOSS_SHIFT)
                    .lanewise(VectorOperators.LSHL, CHOICE_BITS)
                    .or(IntVector.fromArray(INTS, CHOICES, choice)));
        }
        return minimum.reduceLanes(VectorOperators.MIN) & (CHOICES.length - 1);
    }

    private static int[] computeSquaredLengths() {
        int[] squaredLengths = new int[AXIS_COUNT];
        for (int i = 0; i < CODEBOOK.length; i++) {
            squaredLengths[i % AXIS_COUNT] += CODEBOOK[i] * CODEBOOK[i];
        }
        return squaredLengths;
    }
}
