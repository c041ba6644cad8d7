package io.tidemark.index.vector;

import static io.tidemark.text.Embedding.DIMENSION_COUNT;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Encodes a vector's direction as 16 codes of 6 bits, with a fixed codebook. A fixed rotation first makes the components
 * of any input close to Gaussian, so nothing is trained on the data. All arithmetic is integer or correctly rounded, so
 * the results are identical on all hardware.
 */
final class ProductQuantizer {
    static final int SUBSPACE_COUNT = 16;
    static final int ENTRY_COUNT = 64;

    private static final int SUBSPACE_DIMENSION_COUNT = DIMENSION_COUNT / SUBSPACE_COUNT;
    private static final int ENTRY_BITS = 6;
    /** The fixed-point length of a unit vector. */
    static final int UNIT_LENGTH = 1024;
    /** Table units for a cosine of 1. */
    private static final int TABLE_SCALE = 150;
    /** Subtracted from each table entry, so that a signed byte sum covers estimates from -0.53 to 1.16. */
    private static final int TABLE_BIAS = 3;

    private static final long[] ROTATION_SIGNS = {0x9E3779B97F4A7C15L, 0xBF58476D1CE4E5B9L};
    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;

    /**
     * Indexed [component][entry] and shared by all subspaces: k-means centroids of 4 components of uniformly random
     * vectors of length {@link #UNIT_LENGTH}. The mean squared error of an encoded unit vector is 0.18.
     */
    private static final int[] CODEBOOK = {
        220, -173, -86, -27, -71, -97, 3, -37, 214, -214, 41, 113, 47, 40, -76, -230, 181, -222, 218, -74, 92, -14,
        -110, -108, 120, -225, -60, 144, 149, 56, -36, 93, -159, 54, -34, -170, -26, 18, 125, 152, -57, 65, 48, 88,
        -108, 228, 70, 30, 204, -72, -208, 90, 75, 152, -56, 144, -24, -73, 33, -147, -54, -181, 11, -67, -17, -125,
        -10, -94, -45, 191, -188, -89, 67, -60, 0, -180, -95, 53, 76, -90, 9, 61, -113, 31, 95, 120, -232, 3, 205, 27,
        -209, 110, 225, 100, 20, -104, -145, -98, 224, 123, 16, -229, -56, 25, -24, -42, -20, -232, -158, 51, 102, 137,
        -162, -160, 163, -73, 17, -104, -2, 160, 249, 183, 119, 13, 78, 22, -88, 139, -28, -160, -11, 6, 85, 83, -170,
        -45, -134, -89, 97, -84, 77, 74, 63, 46, 11, 32, -65, 172, -156, 224, -8, -66, 87, -100, -94, 174, -31, -15,
        -56, -133, 112, 68, 115, -164, 237, 96, -241, 189, -214, -142, -101, 11, -60, 51, 38, -207, 102, 162, 30, 38,
        -73, 176, -234, -100, -52, -92, 67, 89, -42, 197, 235, -124, -150, 24, -223, 84, -41, -125, 36, -70, 33, -126,
        80, -88, 243, -74, 50, 48, 168, -97, 50, -191, 186, -34, 11, 35, -77, 141, -171, 87, 92, 47, 196, 190, -136,
        -203, 85, -24, 137, -68, -33, -114, -99, -226, 46, 97, 202, 2, -234, -6, -80, 99, 56, -16, -92, 87, 108, -125,
        -39, 138, 231, 199, -66, 6, -56, -196
    };

    /** Each entry's squared length above its index, so that one integer minimum yields the nearest entry. */
    private static final int[] ENTRY_KEYS = computeEntryKeys();

    private ProductQuantizer() {}

    static byte[] encodeVector(byte[] vector) {
        int[] direction = computeDirection(vector);
        byte[] codes = new byte[SUBSPACE_COUNT];
        for (int subspace = 0; subspace < SUBSPACE_COUNT; subspace++) {
            codes[subspace] = (byte) findNearestEntry(direction, subspace * SUBSPACE_DIMENSION_COUNT);
        }
        return codes;
    }

    /**
     * Returns lookup tables indexed [subspace][entry]. The wrapping byte sum of a row's 16 entries estimates its cosine
     * with {@code query}, on the scale of {@link #convertToTableSum}.
     */
    static byte[] buildTables(byte[] query) {
        int[] direction = computeDirection(query);
        int[] entries = new int[SUBSPACE_COUNT * ENTRY_COUNT];
        for (int subspace = 0; subspace < SUBSPACE_COUNT; subspace++) {
            for (int entry = 0; entry < ENTRY_COUNT; entry += INTS.length()) {
                computeDots(direction, subspace * SUBSPACE_DIMENSION_COUNT, entry)
                        .mul(TABLE_SCALE)
                        .add(UNIT_LENGTH * UNIT_LENGTH / 2)
                        .lanewise(VectorOperators.ASHR, 2 * Integer.numberOfTrailingZeros(UNIT_LENGTH))
                        .intoArray(entries, subspace * ENTRY_COUNT + entry);
            }
        }
        byte[] tables = new byte[entries.length];
        for (int i = 0; i < tables.length; i++) {
            tables[i] = (byte) (entries[i] - TABLE_BIAS);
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
        for (int stride = 1; stride < DIMENSION_COUNT; stride *= 2) {
            for (int pair = 0; pair < DIMENSION_COUNT / 2; pair++) {
                int low = pair + (pair & -stride);
                int sum = values[low] + values[low + stride];
                values[low + stride] = values[low] - values[low + stride];
                values[low] = sum;
            }
        }
    }

    /** Minimizes |entry|^2 - 2 * dot(direction, entry), which orders the entries by distance. */
    private static int findNearestEntry(int[] direction, int offset) {
        IntVector minimum = IntVector.broadcast(INTS, Integer.MAX_VALUE);
        for (int entry = 0; entry < ENTRY_COUNT; entry += INTS.length()) {
            IntVector dot = computeDots(direction, offset, entry);
            minimum = minimum.min(IntVector.fromArray(INTS, ENTRY_KEYS, entry)
                    .sub(dot.lanewise(VectorOperators.LSHL, ENTRY_BITS + 1)));
        }
        return minimum.reduceLanes(VectorOperators.MIN) & (ENTRY_COUNT - 1);
    }

    /** Returns the dot products of one subspace with the entries from {@code entry} on. */
    private static IntVector computeDots(int[] direction, int offset, int entry) {
        return IntVector.fromArray(INTS, CODEBOOK, entry)
                .mul(direction[offset])
                .add(IntVector.fromArray(INTS, CODEBOOK, ENTRY_COUNT + entry).mul(direction[offset + 1]))
                .add(IntVector.fromArray(INTS, CODEBOOK, 2 * ENTRY_COUNT + entry)
                        .mul(direction[offset + 2]))
                .add(IntVector.fromArray(INTS, CODEBOOK, 3 * ENTRY_COUNT + entry)
                        .mul(direction[offset + 3]));
    }

    private static int[] computeEntryKeys() {
        int[] keys = new int[ENTRY_COUNT];
        for (int i = 0; i < CODEBOOK.length; i++) {
            keys[i % ENTRY_COUNT] += CODEBOOK[i] * CODEBOOK[i];
        }
        for (int entry = 0; entry < ENTRY_COUNT; entry++) {
            keys[entry] = (keys[entry] << ENTRY_BITS) | entry;
        }
        return keys;
    }
}
