package io.tidemark.index.vector;

import static io.tidemark.index.vector.NativeMemory.ADDRESS_MASK;
import static io.tidemark.index.vector.NativeMemory.ALL;

import java.lang.foreign.MemorySegment;
import java.lang.ref.Reference;
import java.nio.ByteOrder;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;
import org.jspecify.annotations.Nullable;

/**
 * Scores client vectors. The defined score sums in component order, which is slow. A vectorized float64 sum differs from
 * it by less than {@link #MAX_SCORE_ERROR}, which nearly always proves that both round to the same float32.
 */
final class FloatScorer implements QueryScorer {
    /** Products of float32 values are exact in float64, so each sum of n errs by at most n * 2^-53 of the norms' product. */
    private static final double MAX_SCORE_ERROR = 1e-12;

    private static final int MAX_EXACT_COMPONENT_COUNT = 4_000_000;
    private static final int MAX_EXACT_DOCUMENT_COUNT = 50_000;

    // In standard errors of an estimate.
    private static final double NARROW_MARGIN = 1.0;
    private static final double WIDE_MARGIN = 2.2;
    private static final double DEEP_MARGIN = 3;

    private static final VectorSpecies<Double> DOUBLES = DoubleVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Float> FLOATS =
            VectorSpecies.of(float.class, VectorShape.forBitSize(DOUBLES.vectorBitSize() / 2));
    private static final int LANE_COUNT = DOUBLES.length();

    private final float[] vector;
    private final double[] components;
    private final int vectorizedCount;
    private final double squaredNorm;
    private SignQuantizer.@Nullable QueryCode code;

    FloatScorer(float[] vector) {
        this.vector = vector;
        squaredNorm = FloatTable.computeSquaredNorm(vector);
        vectorizedCount = vector.length - vector.length % (2 * LANE_COUNT);
        components = new double[vector.length];
        for (int i = 0; i < vector.length; i++) {
            components[i] = vector[i];
        }
    }

    @Override
    public int getMaxExactDocumentCount() {
        return Math.min(MAX_EXACT_DOCUMENT_COUNT, MAX_EXACT_COMPONENT_COUNT / vector.length);
    }

    @Override
    public int getExactWindowBlockCount() {
        return 1;
    }

    /** How many are required depends on the data, and a candidate that is never scored costs little. */
    @Override
    public double getCandidateFactor() {
        return 16;
    }

    @Override
    public int computeMinimumLevel(float score, Margin margin) {
        // A level cannot tell such scores apart, and the formula below would not rise with them.
        if (score <= 0) {
            return MIN_LEVEL;
        }
        double errorCount = switch (margin) {
            case NARROW -> NARROW_MARGIN;
            case WIDE -> WIDE_MARGIN;
            case DEEP -> DEEP_MARGIN;
        };
        double estimate = score - errorCount * SignQuantizer.computeStandardError(vector.length, score);
        return Math.clamp(
                (long) Math.floor(estimate * SignQuantizer.LEVEL_SCALE + SignQuantizer.LEVEL_OFFSET),
                MIN_LEVEL,
                END_LEVEL - 1);
    }

    @Override
    public BlockLayout createLayout(SourceRows source, boolean usesLists) {
        if (code == null) {
            code = SignQuantizer.encodeQuery(vector, squaredNorm);
        }
        FloatTable table = getTable(source);
        return new FloatLayout(source, table, table.findSlot(source.getRange().endRow()), code);
    }

    @Override
    public void scoreRows(SourceRows source, float minimumScore, RowBuffer buffer) {
        FloatTable table = getTable(source);
        int rowCount = buffer.count;
        buffer.count = 0;
        try {
            for (int i = 0; i < rowCount; i++) {
                int row = buffer.rows[i];
                buffer.appendScoredRow(row, computeScore(table, table.findSlot(row)), minimumScore);
            }
        } finally {
            // A head can replace its table, whose memory is read by address.
            Reference.reachabilityFence(table);
        }
    }

    private FloatTable getTable(SourceRows source) {
        FloatTable table = source.getIndex().findFloatTable(source.getCollectionId());
        if (table == null || table.dimensionCount() != vector.length) {
            throw new IllegalArgumentException("float_vector has " + vector.length + " components; the collection has "
                    + (table == null ? "no client vectors" : String.valueOf(table.dimensionCount())));
        }
        return table;
    }

    private float computeScore(FloatTable table, int slot) {
        double norms = Math.sqrt(squaredNorm * table.getSquaredNorm(slot));
        if (norms == 0) {
            return Float.NaN;
        }
        long offset = table.getComponentOffset(slot);
        long address = NativeMemory.getAddress(table.vectors(), offset, (long) vector.length * Float.BYTES);
        double score =
                (computeVectorizedDot(address) + computeOrderedDot(table.vectors(), offset, vectorizedCount)) / norms;
        float lowerBound = (float) (score - MAX_SCORE_ERROR);
        return lowerBound == (float) (score + MAX_SCORE_ERROR)
                ? lowerBound
                : (float) (computeOrderedDot(table.vectors(), offset, 0) / norms);
    }

    /** Sums the first {@code vectorizedCount} products. */
    private double computeVectorizedDot(long address) {
        DoubleVector evenSums = DoubleVector.zero(DOUBLES);
        DoubleVector oddSums = evenSums;
        for (int i = 0; i < vectorizedCount; i += 2 * LANE_COUNT) {
            long offset = (address + (long) i * Float.BYTES) & ADDRESS_MASK;
            evenSums = evenSums.add(DoubleVector.fromArray(DOUBLES, components, i)
                    .mul(FloatVector.fromMemorySegment(FLOATS, ALL, offset, ByteOrder.LITTLE_ENDIAN)
                            .convertShape(VectorOperators.F2D, DOUBLES, 0)));
            oddSums = oddSums.add(DoubleVector.fromArray(DOUBLES, components, i + LANE_COUNT)
                    .mul(FloatVector.fromMemorySegment(
                                    FLOATS, ALL, offset + FLOATS.vectorByteSize(), ByteOrder.LITTLE_ENDIAN)
                            .convertShape(VectorOperators.F2D, DOUBLES, 0)));
        }
        return evenSums.add(oddSums).reduceLanes(VectorOperators.ADD);
    }

    private double computeOrderedDot(MemorySegment vectors, long offset, int firstComponent) {
        double sum = 0;
        for (int i = firstComponent; i < components.length; i++) {
            sum += components[i] * vectors.get(FloatTable.FLOAT, offset + (long) i * Float.BYTES);
        }
        return sum;
    }
}
