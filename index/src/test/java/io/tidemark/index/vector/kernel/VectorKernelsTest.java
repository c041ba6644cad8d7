package io.tidemark.index.vector.kernel;

import static io.tidemark.index.vector.kernel.CodeScanKernels.AXIS_COUNT;
import static io.tidemark.index.vector.kernel.CodeScanKernels.ENTRY_COUNT;
import static io.tidemark.index.vector.kernel.CodeScanKernels.SUBSPACE_COUNT;
import static io.tidemark.text.Embedding.DIMENSION_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tidemark.index.KernelTestBase;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

public class VectorKernelsTest extends KernelTestBase {
    private static final int BLOCK_COUNT = 2;
    private static final long BLOCKS = (1L << BLOCK_COUNT) - 1;
    private static final int ROW_COUNT = BLOCK_COUNT * Long.SIZE;
    private static final int BLOCK_BYTES = SUBSPACE_COUNT * Long.SIZE;

    @Test
    void selectsRanges() {
        for (int trial = 0; trial < TRIAL_COUNT; trial++) {
            byte[] bytes = drawBytes(ROW_COUNT, Byte.MIN_VALUE, Byte.MAX_VALUE);
            short[] shorts = drawShorts(ROW_COUNT, Short.MIN_VALUE, Short.MAX_VALUE);
            long[] words = random.longs(BLOCK_COUNT).toArray();

            SelectionKernels.selectBytes(bytes, bytes[0], bytes[1], words, BLOCK_COUNT);
            assertThat(words)
                    .isEqualTo(createBitmap(ROW_COUNT, row -> bytes[row] >= bytes[0] && bytes[row] <= bytes[1]));
            SelectionKernels.selectShorts(shorts, shorts[0], shorts[1], words);
            assertThat(words)
                    .isEqualTo(createBitmap(ROW_COUNT, row -> shorts[row] >= shorts[0] && shorts[row] <= shorts[1]));
        }
    }

    @Test
    void computesEmbeddingProducts() {
        for (int trial = 0; trial < TRIAL_COUNT; trial++) {
            byte[] vectors = drawBytes(2 * DIMENSION_COUNT, -127, drawInteger(-127, 127));
            short[] query = drawShorts(DIMENSION_COUNT, drawInteger(-127, 127), 127);
            int[] dots = new int[1];
            int[] squaredNorms = new int[1];

            DotProductKernels.computeEmbeddingProducts(
                    copyToAddress(vectors), new int[] {1}, 1, query, dots, squaredNorms);

            int expectedDot = 0;
            int expectedSquaredNorm = 0;
            for (int i = 0; i < DIMENSION_COUNT; i++) {
                int component = vectors[DIMENSION_COUNT + i];
                expectedDot += component * query[i % 2 * DotProductKernels.PAIR_COUNT + i / 2];
                expectedSquaredNorm += component * component;
            }
            assertThat(dots).containsExactly(expectedDot);
            assertThat(squaredNorms).containsExactly(expectedSquaredNorm);
        }
    }

    @Test
    void computesShortProductsUpToTheLimitOfTheQuery() {
        for (int trial = 0; trial < TRIAL_COUNT; trial++) {
            boolean isExtreme = trial % 2 == 0;
            byte[] vectors = drawBytes(2 * DIMENSION_COUNT, -127, isExtreme ? -127 : 127);
            short[] query = new short[DIMENSION_COUNT];
            for (int unit = 0; unit < DotProductKernels.MAX_SHORT_QUERY_SUM; unit++) {
                int index = drawInteger(0, 2 + trial % (DIMENSION_COUNT - 2));
                query[index] += (short) ((isExtreme ? trial / 2 : index) % 2 == 0 ? 1 : -1);
            }
            int[] expected = new int[2];
            for (int i = 0; i < vectors.length; i++) {
                expected[i / DIMENSION_COUNT] +=
                        vectors[i] * query[i % 2 * DotProductKernels.PAIR_COUNT + i % DIMENSION_COUNT / 2];
            }
            int[] dots = new int[2];

            DotProductKernels.computeShortProducts(
                    copyToAddress(vectors),
                    2,
                    Objects.requireNonNull(DotProductKernels.createShortWeights(query)),
                    dots);

            assertThat(dots).isEqualTo(expected);
            query[DIMENSION_COUNT - 1] += (short) (query[DIMENSION_COUNT - 1] < 0 ? -1 : 1);
            assertThat(DotProductKernels.createShortWeights(query)).isNull();
        }
    }

    @Test
    void selectsProductsAboveAFactorOfTheirNorms() {
        for (int trial = 0; trial < TRIAL_COUNT; trial++) {
            int maximum = trial % 2 == 0 ? 2 : DIMENSION_COUNT * 127 * 127;
            int[] dots = drawIntegers(2 * Long.SIZE, -maximum, maximum);
            int[] squaredNorms = drawIntegers(2 * Long.SIZE, 0, maximum);
            float factor = drawInteger(0, maximum);

            assertThat(SelectionKernels.selectProducts(dots, squaredNorms, Long.SIZE, factor))
                    .isEqualTo(createBitmap(
                            dots.length, i -> (float) dots[i] * Math.abs(dots[i]) > factor * squaredNorms[i])[1]);
        }
    }

    @Test
    void computesFloatProductsAtAnyMagnitude() {
        for (int trial = 0; trial < TRIAL_COUNT; trial++) {
            int count = DotProductKernels.FLOAT_STEP * drawInteger(1, 20);
            double magnitude = Math.pow(10, drawInteger(-40, 38));
            double[] query = random.doubles(count, -magnitude, magnitude).toArray();
            float[] vector = new float[count];
            double expected = 0;
            for (int i = 0; i < count; i++) {
                vector[i] = (float) random.nextDouble(-magnitude, magnitude);
                expected += vector[i] * query[i];
            }

            assertThat(DotProductKernels.computeFloatDot(
                            copyToNative(MemorySegment.ofArray(vector)).address(), query, count))
                    .isCloseTo(expected, within(1e-12 * magnitude * magnitude));
        }
    }

    @Test
    void projectsOnHadamardBases() {
        int count = ProjectionKernels.AXIS_COUNT;
        for (int trial = 0; trial < 12; trial++) {
            int firstComponent = trial % 2 * ProjectionKernels.BASIS_AXIS_COUNT;
            int stride = ProjectionKernels.BASIS_COUNT << (trial % 3 * 2);
            short[] components = drawShorts(2 * ProjectionKernels.BASIS_AXIS_COUNT, -4000, 4000);
            short[] signs = drawShorts(2 * count, -1, 1);
            short[] scores = drawShorts(count, -4000, 4000);
            int[] sums = IntStream.range(0, count)
                    .map(i -> scores[i]
                            + signs[firstComponent * ProjectionKernels.BASIS_COUNT + i]
                                    * components[firstComponent + i / ProjectionKernels.BASIS_COUNT])
                    .toArray();
            short[] expected = new short[count];
            int expectedAxis = 0;
            for (int i = 0; i < count; i++) {
                int position = i / stride % 4;
                int sum = 0;
                for (int other = 0; other < 4; other++) {
                    sum += (Integer.bitCount(position & other) == 1 ? -1 : 1) * sums[i + (other - position) * stride];
                }
                expected[i] = (short) sum;
                expectedAxis = Math.abs(sum) > Math.abs(expected[expectedAxis]) ? i : expectedAxis;
            }

            ProjectionKernels.addComponents(components, firstComponent, signs, scores);
            ProjectionKernels.applyButterflies(scores, stride);

            assertThat(scores).isEqualTo(expected);
            assertThat(ProjectionKernels.findLargestAxis(scores)).isEqualTo(expectedAxis);
        }
    }

    @Test
    void selectsTheEntriesWithTheLowestLoss() {
        for (int trial = 0; trial < TRIAL_COUNT; trial++) {
            int[] chunk = drawIntegers(4 * SUBSPACE_COUNT, -400, 400);
            int[] codebook = drawIntegers(4 * AXIS_COUNT, -400, 400);
            int[] offsets = drawIntegers(SUBSPACE_COUNT, -600_000, 0);
            int deviationWeight = drawInteger(0, 40);
            int[] expected = new int[SUBSPACE_COUNT];
            Arrays.fill(expected, Integer.MAX_VALUE);
            for (int subspace = 0; subspace < SUBSPACE_COUNT; subspace++) {
                for (int axis = 0; axis < AXIS_COUNT; axis++) {
                    int dot = 0;
                    int squaredNorm = 0;
                    for (int component = 0; component < 4; component++) {
                        int value = codebook[component * AXIS_COUNT + axis];
                        dot += value * chunk[component * SUBSPACE_COUNT + subspace];
                        squaredNorm += value * value;
                    }
                    int deviation = (Math.abs(dot) + offsets[subspace]) >> EncodingKernels.UNIT_BITS;
                    int loss = squaredNorm - 2 * Math.abs(dot) + deviationWeight * deviation * deviation;
                    expected[subspace] =
                            Math.min(expected[subspace], loss * ENTRY_COUNT + axis + (dot < 0 ? AXIS_COUNT : 0));
                }
            }
            int[] choices = new int[SUBSPACE_COUNT];

            EncodingKernels.selectEntries(chunk, codebook, offsets, deviationWeight, choices);

            assertThat(choices).isEqualTo(expected);
        }
    }

    @Test
    void sumsTableEntries() {
        for (int trial = 0; trial < TRIAL_COUNT; trial++) {
            byte[] codes = drawBytes(BLOCK_COUNT * BLOCK_BYTES, 0, ENTRY_COUNT - 1);
            int maxProduct = trial % 2 == 0 ? CodeScanKernels.MIRROR_PRODUCT : 2 * Byte.MAX_VALUE;
            int[] products = drawIntegers(SUBSPACE_COUNT * AXIS_COUNT, -maxProduct, maxProduct);
            byte[] tables = CodeScanKernels.createTables(products);
            byte[] expected = new byte[ROW_COUNT];
            for (int i = 0; i < codes.length; i++) {
                int row = i / BLOCK_BYTES * Long.SIZE + i % Long.SIZE;
                int product = Math.clamp(
                        (codes[i] < AXIS_COUNT ? 1L : -1L)
                                * products[i % BLOCK_BYTES / Long.SIZE * AXIS_COUNT + codes[i] % AXIS_COUNT],
                        -CodeScanKernels.MAX_PRODUCT,
                        CodeScanKernels.MAX_PRODUCT);
                int entry = Math.max(product, -2 * CodeScanKernels.MIRROR_PRODUCT - product);
                expected[row] = (byte) (expected[row] + entry - CodeScanKernels.TABLE_BIAS);
            }
            byte minimum = (byte) drawInteger(Byte.MIN_VALUE, Byte.MAX_VALUE);
            long[] masks = random.longs(BLOCK_COUNT).toArray();
            long[] keptMasks = new long[BLOCK_COUNT];
            long address = copyToAddress(codes);
            MemorySegment sums = copyToNative(MemorySegment.ofArray(new byte[ROW_COUNT]));

            long keptBlocks = CodeScanKernels.HAS_WHOLE_TABLES
                    ? CodeScanKernels.scanWithWholeTables(
                            address, BLOCK_BYTES, BLOCKS, tables, minimum, masks, keptMasks, sums.address())
                    : CodeScanKernels.scanWithHalfTables(
                            address, BLOCK_BYTES, BLOCKS, tables, minimum, masks, keptMasks, sums.address());

            assertThat(sums.toArray(ValueLayout.JAVA_BYTE)).isEqualTo(expected);
            assertSelection(expected, minimum, masks, keptMasks, keptBlocks);

            sums.fill((byte) 0);
            Arrays.fill(keptMasks, -1L);
            keptBlocks = CodeScanKernels.scanSlots(
                    address, BLOCK_BYTES, BLOCKS, tables, minimum, masks, keptMasks, sums.address());

            assertSelection(expected, minimum, masks, keptMasks, keptBlocks);
            IntStream.range(0, ROW_COUNT).filter(row -> !hasBit(masks, row)).forEach(row -> expected[row] = 0);
            assertThat(sums.toArray(ValueLayout.JAVA_BYTE)).isEqualTo(expected);
        }
    }

    @Test
    void sumsAndSelectsWithAQueryInEachLane() {
        for (int trial = 0; trial < 10; trial++) {
            int laneCount = Math.min(Long.SIZE, QueryLaneKernels.VECTOR_LANE_COUNT << (trial % 2));
            int block = drawInteger(0, CodeScanKernels.MAX_BLOCK_COUNT - 1);
            byte[] codes = drawBytes(BLOCK_BYTES, 0, ENTRY_COUNT - 1);
            byte[] tables = drawBytes(SUBSPACE_COUNT * ENTRY_COUNT * laneCount, Byte.MIN_VALUE, Byte.MAX_VALUE);
            byte[] minimums = drawBytes(Long.SIZE, Byte.MIN_VALUE, Byte.MAX_VALUE);
            for (int index = laneCount; index < minimums.length; index++) {
                minimums[index] = minimums[index - laneCount];
            }
            long[] masks = new long[Long.SIZE * QueryLaneKernels.MASK_STRIDE];
            byte[] expectedSums = new byte[Long.SIZE * Long.SIZE];
            long[] expectedWords = new long[Long.SIZE];
            for (int lane = 0; lane < laneCount; lane++) {
                long mask = random.nextLong();
                masks[lane * QueryLaneKernels.MASK_STRIDE + block] = mask;
                for (int slot = 0; slot < Long.SIZE; slot++) {
                    int sum = 0;
                    for (int offset = 0; offset < BLOCK_BYTES; offset += ENTRY_COUNT) {
                        sum += tables[(offset + codes[offset + slot]) * laneCount + lane];
                    }
                    int bit = slot / laneCount * laneCount + lane;
                    expectedSums[slot % laneCount * Long.SIZE + bit] = (byte) sum;
                    expectedWords[slot % laneCount] |= (byte) sum >= minimums[lane] ? ((mask >>> slot) & 1) << bit : 0;
                }
            }
            MemorySegment sums = copyToNative(MemorySegment.ofArray(new byte[expectedSums.length]));
            long[] words = new long[Long.SIZE];

            if (laneCount == QueryLaneKernels.VECTOR_LANE_COUNT) {
                QueryLaneKernels.sumVectors(copyToAddress(codes), copyToAddress(tables), sums.address());
            } else {
                QueryLaneKernels.sumVectorPairs(copyToAddress(codes), copyToAddress(tables), sums.address());
            }
            QueryLaneKernels.transposeMasks(masks, laneCount, block, block + 1);
            long keptWords = QueryLaneKernels.selectSums(sums.address(), minimums, masks, block, words, laneCount);

            assertThat(sums.toArray(ValueLayout.JAVA_BYTE)).isEqualTo(expectedSums);
            assertThat(words).isEqualTo(expectedWords);
            assertThat(keptWords).isEqualTo(createBitmap(Long.SIZE, index -> expectedWords[index] != 0)[0]);
        }
    }

    @Test
    void addsAndScalesTotals() {
        MemorySegment totals = copyToNative(MemorySegment.ofArray(new short[ROW_COUNT]));
        MemorySegment sums = copyToNative(MemorySegment.ofArray(new byte[ROW_COUNT]));
        for (int trial = 0; trial < TRIAL_COUNT; trial++) {
            byte[] first = drawBytes(ROW_COUNT, Byte.MIN_VALUE, Byte.MAX_VALUE);
            byte[] second = drawBytes(ROW_COUNT, Byte.MIN_VALUE, Byte.MAX_VALUE);
            short factor = (short) drawInteger(1, 1 << CodeScanKernels.TOTAL_SHIFT);
            byte[] expected = new byte[ROW_COUNT];
            for (int row = 0; row < ROW_COUNT; row++) {
                int scaled = ((first[row] + second[row]) * factor) >> CodeScanKernels.TOTAL_SHIFT;
                expected[row] = (byte) Math.clamp(scaled, Byte.MIN_VALUE, Byte.MAX_VALUE);
            }
            byte minimum = (byte) drawInteger(Byte.MIN_VALUE, Byte.MAX_VALUE);
            long[] masks = random.longs(BLOCK_COUNT).toArray();
            long[] keptMasks = new long[BLOCK_COUNT];

            CodeScanKernels.addToTotals(copyToAddress(first), BLOCKS, (short) 0, totals.address());
            CodeScanKernels.addToTotals(copyToAddress(second), BLOCKS, (short) -1, totals.address());
            long keptBlocks = CodeScanKernels.scaleTotals(
                    totals.address(), BLOCKS, factor, minimum, masks, keptMasks, sums.address());

            assertThat(sums.toArray(ValueLayout.JAVA_BYTE)).isEqualTo(expected);
            assertSelection(expected, minimum, masks, keptMasks, keptBlocks);
        }
    }

    private static void assertSelection(byte[] sums, byte minimum, long[] masks, long[] keptMasks, long keptBlocks) {
        assertThat(keptMasks).isEqualTo(createBitmap(ROW_COUNT, row -> hasBit(masks, row) && sums[row] >= minimum));
        assertThat(keptBlocks).isEqualTo(createBitmap(BLOCK_COUNT, block -> keptMasks[block] != 0)[0]);
    }
}
