package io.tidemark.index.vector.code;

import static io.tidemark.index.vector.kernel.CodeScanKernels.ENTRY_COUNT;
import static io.tidemark.index.vector.kernel.CodeScanKernels.SUBSPACE_COUNT;

import io.tidemark.index.vector.kernel.CodeScanKernels;
import java.util.Arrays;

/**
 * A query as lookup tables. A row's level is the byte sum of its codes' entries, plus 128. With several chunks it is their sums' total,
 * scaled to a byte.
 */
public final class QueryCode {
    public static final int END_LEVEL = 256;

    // For a score s, the estimate has the variance (ORTHOGONAL_VARIANCE * (1 - s^2) + PARALLEL_VARIANCE * s^2) /
    // componentCount.
    // These describe the quantizer on random directions; QuantizationTest checks them.
    public static final double ORTHOGONAL_VARIANCE = 0.24;
    private static final double PARALLEL_VARIANCE = 0.055;

    /** Chunks of unequal length fit the codebook slightly worse. */
    private static final double CHUNKED_SLOPE = 0.812;

    /** A byte sum then covers the scores from -0.65 to 1.4. A lower one wraps to a high level, which only costs time. */
    private static final int TABLE_SCALE = 150;
    /** One of several chunks can have twice its share of a vector's squared length. */
    private static final int CHUNK_TABLE_SCALE = 100;

    /** Indexed [chunk][subspace][entry]. */
    private final byte[][] tables;

    private final double zeroLevel;
    private final double levelsPerScore;
    private final int ownLevel;

    public QueryCode(float[] direction) {
        tables = new byte[direction.length / VectorSpace.CHUNK_COMPONENT_COUNT][];
        int tableScale = tables.length == 1 ? TABLE_SCALE : CHUNK_TABLE_SCALE;
        Arrays.setAll(tables, chunk -> ProductQuantizer.buildTables(direction, chunk, tableScale));
        double totalScale =
                tables.length == 1 ? 1 : (double) tables.length * getTotalFactor() / (1 << CodeScanKernels.TOTAL_SHIFT);
        zeroLevel = -totalScale * SUBSPACE_COUNT * CodeScanKernels.TABLE_BIAS - Byte.MIN_VALUE;
        levelsPerScore = totalScale * tableScale * (tables.length == 1 ? ProductQuantizer.SLOPE : CHUNKED_SLOPE);
        ownLevel = computeLevel(ProductQuantizer.encodeDirection(direction));
    }

    public int getChunkCount() {
        return tables.length;
    }

    public byte[] getTables(int chunk) {
        return tables[chunk];
    }

    /** Returns the largest factor for {@link CodeScanKernels#scaleTotals} that cannot overflow 16 bits. */
    public short getTotalFactor() {
        return (short) (END_LEVEL / tables.length);
    }

    /** Computes for one row what the kernels compute for blocks. */
    public int computeLevel(byte[] codes) {
        int total = 0;
        for (int chunk = 0; chunk < tables.length; chunk++) {
            int sum = 0;
            for (int subspace = 0; subspace < SUBSPACE_COUNT; subspace++) {
                sum += tables[chunk][subspace * ENTRY_COUNT + codes[chunk * SUBSPACE_COUNT + subspace]];
            }
            total += (byte) sum;
        }
        int scaled = tables.length == 1 ? total : (total * getTotalFactor()) >> CodeScanKernels.TOTAL_SHIFT;
        return Math.clamp(scaled - Byte.MIN_VALUE, 0, END_LEVEL - 1);
    }

    /**
     * Returns the level that a row with {@code score} reaches unless its estimate is too low by more than {@code margin} standard
     * deviations. It never falls as the score rises, and a row with the query's own direction always reaches it.
     */
    public int computeMinimumLevel(double score, double margin) {
        if (score <= 0) {
            return 0;
        }
        double variance = (ORTHOGONAL_VARIANCE * (1 - score * score) + PARALLEL_VARIANCE * score * score)
                / (tables.length * VectorSpace.CHUNK_COMPONENT_COUNT);
        return Math.min(ownLevel, convertToLevel(score - margin * Math.sqrt(variance)));
    }

    public int convertToLevel(double estimate) {
        // A sum is rounded to the nearest level, and a scaled total is rounded down.
        return Math.max(0, (int) (zeroLevel + estimate * levelsPerScore + (tables.length == 1 ? 1 : 0)));
    }
}
