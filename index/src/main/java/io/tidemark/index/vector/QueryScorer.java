package io.tidemark.index.vector;

import static io.tidemark.index.vector.ProductQuantizer.ENTRY_COUNT;
import static io.tidemark.index.vector.ProductQuantizer.SUBSPACE_COUNT;
import static io.tidemark.text.Embedding.DIMENSION_COUNT;
import static jdk.incubator.vector.VectorOperators.ADD;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;

import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorSpecies;
import org.jspecify.annotations.Nullable;

/**
 * The exact score and the eligibility of rows for one query vector.
 *
 * <p>A row is eligible unless its table sum underestimates its exact score by more than a margin. The required sum rises
 * with the score, so a scan at the sum that one score requires finds every eligible row with at least that score. The
 * constants determine results: all replicas must use the same values. See journal/vector-lane.md for their tuning.
 */
final class QueryScorer {
    /** Rows that score at most this are always eligible. */
    static final float ALWAYS_ELIGIBLE_SCORE = 0.25f;

    /** Higher scores require no higher sum, so that near duplicates of the query are always found. */
    private static final float SCORE_CAP = 0.7f;

    private static final double ESTIMATE_SLOPE = 0.82;
    private static final double ESTIMATE_MARGIN = 0.09;

    private static final int SQUARED_BOUND_SCALE = 256;
    private static final long LOW_BITS = 0xFFFF_FFFFL;
    private static final int PAIR_COUNT = DIMENSION_COUNT / 2;
    private static final VectorSpecies<Short> SHORTS = ShortVector.SPECIES_PREFERRED.length() > PAIR_COUNT
            ? ShortVector.SPECIES_512
            : ShortVector.SPECIES_PREFERRED;

    private final byte[] vector;
    private final short[] evenComponents = new short[PAIR_COUNT];
    private final short[] oddComponents = new short[PAIR_COUNT];
    private final double squaredNorm;
    private byte @Nullable [] tables;

    QueryScorer(byte[] vector) {
        if (vector.length != DIMENSION_COUNT) {
            throw new IllegalArgumentException(
                    "vector has " + vector.length + " components; expected " + DIMENSION_COUNT);
        }
        this.vector = vector;
        int sum = 0;
        for (int pair = 0; pair < PAIR_COUNT; pair++) {
            evenComponents[pair] = vector[2 * pair];
            oddComponents[pair] = vector[2 * pair + 1];
            sum += evenComponents[pair] * evenComponents[pair] + oddComponents[pair] * oddComponents[pair];
        }
        squaredNorm = sum;
    }

    /** Returns the table sum that an eligible row needs at {@code score}, above {@link #ALWAYS_ELIGIBLE_SCORE}. */
    static byte computeMinimumSum(float score) {
        return (byte) ProductQuantizer.convertToTableSum(ESTIMATE_SLOPE * Math.min(score, SCORE_CAP) - ESTIMATE_MARGIN);
    }

    /** Builds the tables on first use, because an exact search needs none. */
    byte[] getTables() {
        if (tables == null) {
            tables = ProductQuantizer.buildTables(vector);
        }
        return tables;
    }

    boolean isEligible(VectorStorage storage, int row, float score) {
        if (score <= ALWAYS_ELIGIBLE_SCORE) {
            return true;
        }
        byte[] queryTables = getTables();
        int sum = 0;
        for (int subspace = 0; subspace < SUBSPACE_COUNT; subspace++) {
            sum += queryTables[subspace * ENTRY_COUNT + storage.getCode(row, subspace)];
        }
        return (byte) sum >= computeMinimumSum(score);
    }

    /**
     * Returns the row's dot product with the query in the high 32 bits and its squared norm in the low 32 bits, so that
     * one reduction yields both. Row components are at least -127, so the sum of two products fits a short.
     */
    long computeProducts(MemorySegment vectors, int row) {
        IntVector dots = ShortVector.zero(SHORTS).reinterpretAsInts();
        IntVector squares = dots;
        for (int pair = 0; pair < PAIR_COUNT; pair += SHORTS.length()) {
            ShortVector pairs = ShortVector.fromMemorySegment(
                    SHORTS, vectors, (long) row * DIMENSION_COUNT + 2L * pair, ByteOrder.LITTLE_ENDIAN);
            ShortVector even = pairs.lanewise(LSHL, 8).lanewise(ASHR, 8);
            ShortVector odd = pairs.lanewise(ASHR, 8);
            IntVector pairDots = even.mul(ShortVector.fromArray(SHORTS, evenComponents, pair))
                    .add(odd.mul(ShortVector.fromArray(SHORTS, oddComponents, pair)))
                    .reinterpretAsInts();
            IntVector pairSquares = even.mul(even).add(odd.mul(odd)).reinterpretAsInts();
            dots = dots.add(pairDots.lanewise(ASHR, 16))
                    .add(pairDots.lanewise(LSHL, 16).lanewise(ASHR, 16));
            squares = squares.add(pairSquares.lanewise(LSHR, 16)).add(pairSquares.and(0xFFFF));
        }
        LongVector dotPairs = dots.reinterpretAsLongs();
        LongVector squarePairs = squares.reinterpretAsLongs();
        return dotPairs.lanewise(LSHL, Integer.SIZE)
                .add(dotPairs.and(~LOW_BITS))
                .add(squarePairs.lanewise(LSHR, Integer.SIZE))
                .add(squarePairs.and(LOW_BITS))
                .reduceLanes(ADD);
    }

    /** Returns the cosine for a result of {@link #computeProducts}, or NaN if either vector is zero. */
    float computeScore(long products) {
        return (float) ((products >> Integer.SIZE) / Math.sqrt(squaredNorm * (int) products));
    }

    /** Converts {@code minimumScore} for {@link #canReachScore}, rounding down by more than a score's rounding error. */
    long computeSquaredBound(float minimumScore) {
        double score = Math.max(minimumScore, -2);
        return (long) Math.floor((score * Math.abs(score) - 1e-6) * squaredNorm * SQUARED_BOUND_SCALE);
    }

    /** Compares signed squares, which avoids a square root and a division for most rows. It has no false negatives. */
    static boolean canReachScore(long products, long squaredBound) {
        long dot = products >> Integer.SIZE;
        return dot * Math.abs(dot) * SQUARED_BOUND_SCALE >= squaredBound * (int) products;
    }
}
