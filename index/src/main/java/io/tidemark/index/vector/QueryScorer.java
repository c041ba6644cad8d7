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
import java.util.Arrays;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorSpecies;
import org.jspecify.annotations.Nullable;

/** Computes the exact scores of rows for one query vector, and the estimates that {@link Eligibility} tests. */
final class QueryScorer {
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
    private short @Nullable [] listScores;
    private byte @Nullable [] lastListVector;
    private int lastList;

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

    /** Builds the tables on first use, because an exact search needs none. */
    byte[] getTables() {
        if (tables == null) {
            tables = ProductQuantizer.buildTables(vector);
        }
        return tables;
    }

    short[] getListScores() {
        if (listScores == null) {
            listScores = ListQuantizer.computeScores(vector, ListQuantizer.allocateScores());
        }
        return listScores;
    }

    byte computeTableSum(VectorStorage storage, int row) {
        byte[] queryTables = getTables();
        int sum = 0;
        for (int subspace = 0; subspace < SUBSPACE_COUNT; subspace++) {
            sum += queryTables[subspace * ENTRY_COUNT + storage.getCode(row, subspace)];
        }
        return (byte) sum;
    }

    /** Returns the query's score for the row's list. Few rows need it, so their lists are not stored. */
    int computeListScore(VectorStorage storage, int row) {
        byte[] rowVector = new byte[DIMENSION_COUNT];
        storage.readVector(row, rowVector, 0);
        // A hit can have thousands of duplicates, which come one after another.
        if (!Arrays.equals(rowVector, lastListVector)) {
            lastListVector = rowVector;
            lastList = ListQuantizer.findList(rowVector, ListQuantizer.allocateScores());
        }
        return ListQuantizer.getListScore(getListScores(), lastList);
    }

    void computeProducts(MemorySegment vectors, int[] rows, int rowCount, long[] products) {
        for (int i = 0; i < rowCount; i++) {
            products[i] = computeProducts(vectors, rows[i]);
        }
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
