package io.tidemark.index.keyword.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.index.KernelTestBase;
import io.tidemark.index.keyword.postings.Gains;
import io.tidemark.index.keyword.postings.Postings;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

public class TileKernelsTest extends KernelTestBase {
    private static final int START_ROW = TileKernels.TILE_ROW_COUNT;
    private static final int ROW_COUNT = 3 * TileKernels.TILE_ROW_COUNT;
    private static final int MAX_SUMMAND = 16_000;

    @Test
    void addsPostingsAndClearsTiles() {
        for (int trial = 0; trial < TRIAL_COUNT; trial++) {
            int count = drawInteger(0, 70);
            int[] expected = new int[1 << 16];
            int[] postings = new int[count + Postings.DECODE_PADDING];
            for (int i = 0; i < count; i++) {
                int row = drawInteger(0, random.nextBoolean() ? ROW_COUNT : Character.MAX_VALUE);
                int summand = drawInteger(0, Short.MAX_VALUE - expected[row]);
                postings[i] = (summand << 16) | row;
                expected[row] += summand;
            }
            int[] addends = new int[postings.length];
            int[] tiles = new int[expected.length / 2];

            TileKernels.splitPostings(postings, count, addends);
            TileKernels.addPostings(postings, addends, count, tiles);
            TileKernels.clearTiles(tiles, START_ROW, 2 * START_ROW);

            Arrays.fill(expected, START_ROW, 2 * START_ROW, 0);
            assertThat(tiles).isEqualTo(convertToTiles(expected));
        }
    }

    @Test
    void addsBitmapsAndListsTheRowsThatReachTheirCutoffs() {
        int wordCount = (ROW_COUNT - START_ROW) / Long.SIZE;
        Chunk chunk = new Chunk();
        for (int trial = 0; trial < TRIAL_COUNT; trial++) {
            int[] sums = drawIntegers(ROW_COUNT, 0, MAX_SUMMAND);
            int[] tiles = convertToTiles(sums);
            chunk.clearBitmaps();
            for (int bitmapCount = drawInteger(0, 9), i = 0; i < bitmapCount; i++) {
                long[] bitmap = random.longs(ROW_COUNT / Long.SIZE).toArray();
                int weight = drawInteger(1, (Short.MAX_VALUE - MAX_SUMMAND) / bitmapCount);
                chunk.addBitmap(copyToNative(MemorySegment.ofArray(bitmap)).address(), weight);
                Arrays.setAll(sums, row -> sums[row] + (hasBit(bitmap, row) ? weight : 0));
            }
            Arrays.setAll(
                    chunk.cutoffs,
                    _ -> random.nextBoolean()
                            ? drawInteger(0, Short.MAX_VALUE)
                            : sums[drawInteger(START_ROW, ROW_COUNT - 1)]);
            long[] masks = random.longs(wordCount).toArray();
            System.arraycopy(masks, 0, chunk.wordMasks, 0, wordCount);
            int[] candidates = new int[ROW_COUNT];

            TileKernels.markRows(tiles, START_ROW, ROW_COUNT, chunk);
            long words = TileKernels.findNonzeroWords(chunk.markedRows, wordCount);
            int count = chunk.listCandidates(tiles, START_ROW, words, candidates, 0);

            assertThat(Arrays.copyOf(candidates, count))
                    .isEqualTo(IntStream.range(START_ROW, ROW_COUNT)
                            .filter(row -> sums[row] >= chunk.cutoffs[(row - START_ROW) / TileKernels.TILE_ROW_COUNT])
                            .filter(row -> hasBit(masks, row - START_ROW))
                            .map(row -> (sums[row] << 16) | row)
                            .toArray());
        }
    }

    @Test
    void findsExactlyTheGroupsAndRowsThatReachACutoff() {
        int groupCount = (ROW_COUNT - START_ROW) / Long.SIZE;
        Chunk chunk = new Chunk();
        for (int trial = 0; trial < TRIAL_COUNT; trial++) {
            int cutoff = drawInteger(1, Short.MAX_VALUE);
            int[] sums = drawIntegers(ROW_COUNT, 0, cutoff - 1);
            random.ints(drawInteger(0, 12), 0, ROW_COUNT)
                    .forEach(row -> sums[row] = drawInteger(cutoff, Short.MAX_VALUE));
            int[] tiles = convertToTiles(sums);
            long[] masks = random.longs(groupCount).toArray();
            System.arraycopy(masks, 0, chunk.wordMasks, 0, groupCount);
            Arrays.fill(chunk.cutoffs, cutoff);
            int[] candidates = new int[ROW_COUNT];

            TileKernels.markRows(tiles, START_ROW, ROW_COUNT, chunk);
            long groups = TileKernels.findNonzeroWords(chunk.markedRows, groupCount);
            int count = chunk.listCandidates(tiles, START_ROW, groups, candidates, 0);

            int[] rows = IntStream.range(START_ROW, ROW_COUNT)
                    .filter(row -> sums[row] >= cutoff)
                    .toArray();
            assertThat(groups)
                    .isEqualTo(Arrays.stream(rows)
                            .mapToLong(row -> 1L << ((row - START_ROW) / Long.SIZE))
                            .distinct()
                            .sum());
            assertThat(Arrays.copyOf(candidates, count))
                    .isEqualTo(Arrays.stream(rows)
                            .filter(row -> hasBit(masks, row - START_ROW))
                            .map(row -> (sums[row] << 16) | row)
                            .toArray());
        }
    }

    @Test
    void columnSummandsEqualTheCurveAndBoundTheExactGainAtAnyWeight() {
        for (int trial = 0; trial < 5 * TRIAL_COUNT; trial++) {
            int maxFrequency = drawInteger(1, Postings.SATURATED_FREQUENCY);
            float norm = Gains.BASE_NORM + (float) Math.pow(10, random.nextDouble(-6, 5));
            double maxSummand = MAX_SUMMAND * Math.pow(10, -random.nextDouble(random.nextBoolean() ? 2 : 14));
            float weight = (float) (maxSummand / computeGain(maxFrequency, norm));
            GainCurve curve = GainCurve.createCurve(weight, norm, maxFrequency);
            byte[] frequencies = drawBytes(ROW_COUNT, 0, maxFrequency);
            int[] expected = drawIntegers(ROW_COUNT, 0, MAX_SUMMAND);
            int[] sums = convertToTiles(expected);

            short[] pairs = new short[ROW_COUNT / 2];
            TileKernels.transposeColumn(copyToAddress(frequencies), ROW_COUNT, START_ROW, ROW_COUNT, pairs);
            TileKernels.addColumn(pairs, START_ROW, ROW_COUNT, curve, sums);

            for (int row = START_ROW; row < ROW_COUNT; row++) {
                int frequency = frequencies[row];
                int summand = Math.min(
                        curve.maximum(),
                        curve.factor1() * Math.min(frequency, 1)
                                + curve.factor2() * Math.min(frequency, 2)
                                + curve.factor4() * Math.min(frequency, 4)
                                + curve.lastFactor() * Math.min(frequency, curve.lastFrequency()));
                // The factor allows for the rounding of float32.
                assertThat((double) summand)
                        .as("%s", curve)
                        .isGreaterThanOrEqualTo(weight * computeGain(frequency, norm) * (1 - 1e-6));
                expected[row] += summand;
            }
            assertThat(sums).isEqualTo(convertToTiles(expected));
        }
    }

    private static double computeGain(int frequency, double norm) {
        return frequency == Postings.SATURATED_FREQUENCY ? 1 + norm : (1 + norm) * frequency / (frequency + norm);
    }

    private static int[] convertToTiles(int[] sums) {
        int[] tiles = new int[sums.length / 2];
        for (int row = 0; row < sums.length; row++) {
            int shortIndex = row / 256 * 256 + row % 8 * 32 + row % 256 / 8;
            tiles[shortIndex / 2] |= sums[row] << (shortIndex % 2 * 16);
        }
        return tiles;
    }
}
