package io.tidemark.index.vector.kernel;

import static io.tidemark.index.vector.kernel.NativeMemory.ADDRESS_MASK;
import static io.tidemark.index.vector.kernel.NativeMemory.ALL;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;

import io.tidemark.text.Embedding;
import java.nio.ByteOrder;
import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;
import org.jspecify.annotations.Nullable;

/** Dot products of a query with stored vectors. */
public final class DotProductKernels {
    public static final int PAIR_COUNT = Embedding.DIMENSION_COUNT / 2;

    /** If the absolute values of a query's components sum to at most this, each of its dot products fits a short. */
    public static final int MAX_SHORT_QUERY_SUM = Short.MAX_VALUE / Byte.MAX_VALUE;

    private static final VectorShape SHAPE = CpuFeatures.SHAPE;
    private static final VectorSpecies<Short> SHORTS = VectorSpecies.of(short.class, SHAPE);
    private static final VectorSpecies<Integer> INTS = VectorSpecies.of(int.class, SHAPE);
    private static final VectorSpecies<Double> DOUBLES = VectorSpecies.of(double.class, SHAPE);
    private static final VectorSpecies<Float> FLOATS =
            VectorSpecies.of(float.class, VectorShape.forBitSize(SHAPE.vectorBitSize() / 2));

    /** {@link #computeFloatDot} takes a multiple of this many components. */
    public static final int FLOAT_STEP = 2 * DOUBLES.length();

    private static final long LOW_BITS = 0xFFFF_FFFFL;
    private static final ByteOrder ORDER = ByteOrder.LITTLE_ENDIAN;

    private DotProductKernels() {}

    /**
     * Computes the dot product and the squared norm of the embeddings at {@code indexes[0, count)}. One reduction yields both.
     * Components are at least -127, so the sum of two products fits a short.
     *
     * @param query the even components, then the odd ones
     */
    public static void computeEmbeddingProducts(
            long vectorAddress, int[] indexes, int count, short[] query, int[] dots, int[] squaredNorms) {
        IntVector zero = IntVector.zero(INTS);
        for (int i = 0; i < count; i++) {
            long address = (vectorAddress + (long) indexes[i] * Embedding.DIMENSION_COUNT) & ADDRESS_MASK;
            IntVector products = zero;
            IntVector squares = zero;
            for (int pair = 0; pair < PAIR_COUNT; pair += SHORTS.length()) {
                ShortVector pairs = ShortVector.fromMemorySegment(SHORTS, ALL, address + 2L * pair, ORDER);
                ShortVector even = pairs.lanewise(LSHL, 8).lanewise(ASHR, 8);
                ShortVector odd = pairs.lanewise(ASHR, 8);
                IntVector pairProducts = even.mul(ShortVector.fromArray(SHORTS, query, pair))
                        .add(odd.mul(ShortVector.fromArray(SHORTS, query, PAIR_COUNT + pair)))
                        .reinterpretAsInts();
                IntVector pairSquares = even.mul(even).add(odd.mul(odd)).reinterpretAsInts();
                products = products.add(pairProducts.lanewise(ASHR, 16))
                        .add(pairProducts.lanewise(LSHL, 16).lanewise(ASHR, 16));
                squares = squares.add(pairSquares.lanewise(LSHR, 16)).add(pairSquares.and(0xFFFF));
            }
            LongVector productPairs = products.reinterpretAsLongs();
            LongVector squarePairs = squares.reinterpretAsLongs();
            long sums = productPairs
                    .lanewise(LSHL, Integer.SIZE)
                    .add(productPairs.and(~LOW_BITS))
                    .add(squarePairs.lanewise(LSHR, Integer.SIZE))
                    .add(squarePairs.and(LOW_BITS))
                    .reduceLanes(VectorOperators.ADD);
            dots[i] = (int) (sums >> Integer.SIZE);
            squaredNorms[i] = (int) sums;
        }
    }

    /**
     * Returns the weights for {@link #computeShortProducts}, or null unless the query is within {@link #MAX_SHORT_QUERY_SUM}. That kernel adds
     * 128 to each component and multiplies whole pairs by the even weights. The odd weights and a last value cancel both, modulo 2^16.
     *
     * @param query the even components, then the odd ones
     */
    public static short @Nullable [] createShortWeights(short[] query) {
        short[] weights = Arrays.copyOf(query, 2 * PAIR_COUNT + 1);
        int sum = 0;
        int absoluteSum = 0;
        for (int even = 0, odd = PAIR_COUNT; even < PAIR_COUNT; even++, odd++) {
            weights[odd] = (short) (query[odd] - (query[even] << Byte.SIZE));
            sum += query[even] + query[odd];
            absoluteSum += Math.abs(query[even]) + Math.abs(query[odd]);
        }
        weights[2 * PAIR_COUNT] = (short) (sum * Byte.MIN_VALUE);
        return absoluteSum <= MAX_SHORT_QUERY_SUM ? weights : null;
    }

    /** Computes the dot products of {@code count} consecutive embeddings in 16-bit lanes, which takes half the time of also computing the norms. */
    public static void computeShortProducts(long vectorAddress, int count, short[] weights, int[] dots) {
        int offset = weights[2 * PAIR_COUNT];
        for (int i = 0; i < count; i++) {
            long address = (vectorAddress + (long) i * Embedding.DIMENSION_COUNT) & ADDRESS_MASK;
            ShortVector products = ShortVector.zero(SHORTS);
            for (int pair = 0; pair < PAIR_COUNT; pair += SHORTS.length()) {
                IntVector unsigned = IntVector.fromMemorySegment(INTS, ALL, address + 2L * pair, ORDER)
                        .lanewise(VectorOperators.XOR, 0x8080_8080);
                ShortVector odd = unsigned.lanewise(LSHR, 8).and(0x00FF_00FF).reinterpretAsShorts();
                products = products.add(
                                unsigned.reinterpretAsShorts().mul(ShortVector.fromArray(SHORTS, weights, pair)))
                        .add(odd.mul(ShortVector.fromArray(SHORTS, weights, PAIR_COUNT + pair)));
            }
            // The compiler's reduction of shorts is slower.
            IntVector pairs = products.reinterpretAsInts();
            long sums = pairs.add(pairs.lanewise(LSHL, 16))
                    .lanewise(LSHR, 16)
                    .reinterpretAsLongs()
                    .reduceLanes(VectorOperators.ADD);
            dots[i] = (short) (sums + (sums >>> Integer.SIZE) + offset);
        }
    }

    /** Sums the first {@code count} products in an order that depends on the vector width. */
    public static double computeFloatDot(long address, double[] query, int count) {
        DoubleVector evenSums = DoubleVector.zero(DOUBLES);
        DoubleVector oddSums = evenSums;
        for (int i = 0; i < count; i += FLOAT_STEP) {
            long offset = (address + (long) i * Float.BYTES) & ADDRESS_MASK;
            evenSums = evenSums.add(DoubleVector.fromArray(DOUBLES, query, i)
                    .mul(FloatVector.fromMemorySegment(FLOATS, ALL, offset, ORDER)
                            .convertShape(VectorOperators.F2D, DOUBLES, 0)));
            oddSums = oddSums.add(DoubleVector.fromArray(DOUBLES, query, i + DOUBLES.length())
                    .mul(FloatVector.fromMemorySegment(FLOATS, ALL, offset + FLOATS.vectorByteSize(), ORDER)
                            .convertShape(VectorOperators.F2D, DOUBLES, 0)));
        }
        return evenSums.add(oddSums).reduceLanes(VectorOperators.ADD);
    }
}
