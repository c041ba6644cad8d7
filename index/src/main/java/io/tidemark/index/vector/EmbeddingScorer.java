package io.tidemark.index.vector;

import static io.tidemark.index.vector.NativeMemory.ADDRESS_MASK;
import static io.tidemark.index.vector.NativeMemory.ALL;
import static io.tidemark.text.Embedding.DIMENSION_COUNT;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static jdk.incubator.vector.VectorOperators.ADD;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;

import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import java.util.Objects;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorSpecies;
import org.jspecify.annotations.Nullable;

/** Scores the built-in embedding. A row's level is its table sum, or the level of its list if that is lower. */
final class EmbeddingScorer implements QueryScorer {
    /** Below the leading hits, rows that score at most this are always eligible. */
    static final float ALWAYS_ELIGIBLE_SCORE = 0.25f;

    private static final int EXACT_WINDOW_BLOCK_COUNT = 8;
    private static final int MAX_EXACT_DOCUMENT_COUNT = 50_000;
    /** At most 2% of the generated queries then need a second scan. A wider NARROW_MARGIN needs a larger factor. */
    private static final double CANDIDATE_FACTOR = 2;
    /** Higher scores require no higher level, so that near duplicates of the query are always found. */
    private static final float SCORE_CAP = 0.7f;

    // The standard deviation of an estimate is about 0.039.
    private static final double NARROW_MARGIN = 0.057;
    private static final double WIDE_MARGIN = 0.066;
    private static final double DEEP_MARGIN = 0.09;
    private static final double SINGLE_PASS_MARGIN = 0.1;
    /** A list's level is that of the estimate {@code LIST_SLOPE * cosine + LIST_OFFSET}. */
    private static final double LIST_SLOPE = 2.4;

    private static final double LIST_OFFSET = 0.224;
    /** A lower bound of that estimate under a filter. Few matches have low scores, and then get many more lists. */
    private static final double FILTERED_LIST_SLOPE = 0.4;

    private static final double FILTERED_LIST_OFFSET = 0.334;

    private static final int SQUARED_BOUND_SCALE = 256;
    private static final long LOW_BITS = 0xFFFF_FFFFL;
    private static final int PAIR_COUNT = DIMENSION_COUNT / 2;
    private static final VectorSpecies<Short> SHORTS = ShortVector.SPECIES_PREFERRED.length() > PAIR_COUNT
            ? ShortVector.SPECIES_512
            : ShortVector.SPECIES_PREFERRED;

    private final byte[] vector;
    private final boolean hasFilter;
    private final short[] evenComponents = new short[PAIR_COUNT];
    private final short[] oddComponents = new short[PAIR_COUNT];
    private final double squaredNorm;
    private long tableAddress;
    private byte @Nullable [] listLevels;
    private short @Nullable [] scratchListScores;

    EmbeddingScorer(byte[] vector, boolean hasFilter) {
        if (vector.length != DIMENSION_COUNT) {
            throw new IllegalArgumentException(
                    "vector has " + vector.length + " components; expected " + DIMENSION_COUNT);
        }
        this.vector = vector;
        this.hasFilter = hasFilter;
        int sum = 0;
        for (int pair = 0; pair < PAIR_COUNT; pair++) {
            evenComponents[pair] = vector[2 * pair];
            oddComponents[pair] = vector[2 * pair + 1];
            sum += evenComponents[pair] * evenComponents[pair] + oddComponents[pair] * oddComponents[pair];
        }
        squaredNorm = sum;
    }

    /** Builds the tables on first use, because an exact search needs none. */
    long getTableAddress(RowBuffer buffer) {
        if (tableAddress == 0) {
            tableAddress = buffer.copyToNativeMemory(ProductQuantizer.buildTables(vector));
        }
        return tableAddress;
    }

    byte[] getListLevels() {
        if (listLevels == null) {
            short[] scores = ListQuantizer.computeScores(vector, ListQuantizer.allocateScores());
            listLevels = new byte[ListQuantizer.LIST_COUNT];
            for (int list = 0; list < listLevels.length; list++) {
                double cosine = ListQuantizer.getListScore(scores, list) * (1.0 / ListQuantizer.SCORE_SCALE);
                int level = convertToLevel(LIST_SLOPE * cosine + LIST_OFFSET);
                int filteredLevel =
                        hasFilter ? convertToLevel(FILTERED_LIST_SLOPE * cosine + FILTERED_LIST_OFFSET) : MIN_LEVEL;
                listLevels[list] = (byte) Math.max(level, filteredLevel);
            }
        }
        return listLevels;
    }

    /** Returns the level of the row's list. Most collections never need lists, so a row's is not stored. */
    int computeListLevel(SourceRows source, int row) {
        char[] rowLists = source.getIndex().getRowLists(source.getStorage().getRowCapacity());
        int list = rowLists[row] - 1;
        if (list < 0) {
            byte[] rowVector = new byte[DIMENSION_COUNT];
            source.getStorage().readVector(row, rowVector, 0);
            if (scratchListScores == null) {
                scratchListScores = ListQuantizer.allocateScores();
            }
            list = ListQuantizer.findList(rowVector, scratchListScores);
            rowLists[row] = (char) (list + 1);
        }
        return getListLevels()[list];
    }

    @Override
    public int getMaxExactDocumentCount() {
        return MAX_EXACT_DOCUMENT_COUNT;
    }

    @Override
    public int getExactWindowBlockCount() {
        return EXACT_WINDOW_BLOCK_COUNT;
    }

    @Override
    public double getCandidateFactor() {
        return CANDIDATE_FACTOR;
    }

    @Override
    public int computeMinimumLevel(float score, Margin margin) {
        if (margin == Margin.DEEP && score <= ALWAYS_ELIGIBLE_SCORE) {
            return MIN_LEVEL;
        }
        double error = switch (margin) {
            case NARROW -> NARROW_MARGIN;
            case WIDE -> WIDE_MARGIN;
            case DEEP -> DEEP_MARGIN;
        };
        return computeLevel(score, error);
    }

    /** Returns the level that a row with {@code score} needs in a {@link SinglePassSearch}. */
    int computeSinglePassLevel(float score) {
        return score <= ALWAYS_ELIGIBLE_SCORE ? MIN_LEVEL : computeLevel(score, SINGLE_PASS_MARGIN);
    }

    private static int computeLevel(float score, double error) {
        return convertToLevel(ProductQuantizer.ESTIMATE_SLOPE * Math.min(score, SCORE_CAP) - error);
    }

    private static int convertToLevel(double estimate) {
        return Math.clamp(ProductQuantizer.convertToTableSum(estimate), MIN_LEVEL, END_LEVEL - 1);
    }

    @Override
    public BlockLayout createLayout(SourceRows source, boolean usesLists) {
        InvertedLists lists = usesLists ? source.getIndex().findLists(source.getRange()) : null;
        return lists == null
                ? new RowLayout(source, this, usesLists)
                : new ListLayout(source, lists, this, SlotFilter.findFilter(source, lists));
    }

    @Override
    public void scoreRows(SourceRows source, float minimumScore, RowBuffer buffer) {
        MemorySegment vectors = source.getStorage().vectors();
        long address = NativeMemory.getAddress(vectors, 0, vectors.byteSize());
        int rowCapacity = source.getStorage().getRowCapacity();
        int[] rows = buffer.rows;
        int rowCount = buffer.count;
        // Java has no prefetch instruction; a short loop of independent loads overlaps the cache misses.
        int checksum = 0;
        for (int i = 0; i < rowCount; i++) {
            long offset = (long) Objects.checkIndex(rows[i], rowCapacity) * DIMENSION_COUNT;
            checksum += ALL.get(JAVA_BYTE, (address + offset) & ADDRESS_MASK);
        }
        buffer.selection.prefetchChecksum = checksum;
        computeProducts(address, rows, rowCount, buffer.products);
        long squaredBound = computeSquaredBound(minimumScore);
        buffer.count = 0;
        for (int i = 0; i < rowCount; i++) {
            long products = buffer.products[i];
            if (canReachScore(products, squaredBound)) {
                buffer.appendScoredRow(rows[i], computeScore(products), minimumScore);
            }
        }
    }

    private void computeProducts(long address, int[] rows, int rowCount, long[] products) {
        for (int i = 0; i < rowCount; i++) {
            products[i] = computeProducts(address + (long) rows[i] * DIMENSION_COUNT);
        }
    }

    /**
     * Returns the row's dot product with the query in the high 32 bits and its squared norm in the low 32 bits, so that
     * one reduction yields both. Row components are at least -127, so the sum of two products fits a short.
     */
    private long computeProducts(long address) {
        IntVector dots = ShortVector.zero(SHORTS).reinterpretAsInts();
        IntVector squares = dots;
        for (int pair = 0; pair < PAIR_COUNT; pair += SHORTS.length()) {
            ShortVector pairs = ShortVector.fromMemorySegment(
                    SHORTS, ALL, (address + 2L * pair) & ADDRESS_MASK, ByteOrder.LITTLE_ENDIAN);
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
    private float computeScore(long products) {
        return (float) ((products >> Integer.SIZE) / Math.sqrt(squaredNorm * (int) products));
    }

    /** Converts {@code minimumScore} for {@link #canReachScore}, rounding down by more than a score's rounding error. */
    private long computeSquaredBound(float minimumScore) {
        double score = Math.max(minimumScore, -2);
        return (long) Math.floor((score * Math.abs(score) - 1e-6) * squaredNorm * SQUARED_BOUND_SCALE);
    }

    /** Compares signed squares, which avoids a square root and a division for most rows. It has no false negatives. */
    private static boolean canReachScore(long products, long squaredBound) {
        long dot = products >> Integer.SIZE;
        return dot * Math.abs(dot) * SQUARED_BOUND_SCALE >= squaredBound * (int) products;
    }
}
