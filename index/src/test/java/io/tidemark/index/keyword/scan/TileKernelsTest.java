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
    void addsScaledBytesToTheirRows() {
        for (int trial = 0; trial < TRIAL_COUNT; trial++) {
            int factor = drawInteger(1, MAX_SUMMAND / 255);
            byte[] bytes = drawBytes(ROW_COUNT - START_ROW, Byte.MIN_VALUE, Byte.MAX_VALUE);
            int[] expected = drawIntegers(ROW_COUNT, 0, MAX_SUMMAND);
            int[] sums = convertToTiles(expected);
            short[] pairs = new short[ROW_COUNT / 2];

            TileKernels.transposeBytes(bytes, bytes.length, pairs);
            TileKernels.addBytes(pairs, START_ROW, ROW_COUNT, factor, sums);

            for (int i = 0; i < bytes.length; i++) {
                expected[START_ROW + i] += factor * Byte.toUnsignedInt(bytes[i]);
            }
            assertThat(sums).isEqualTo(convertToTiles(expected));
        }
    }

    @Test
    void columnSummandsBoundTheExactGainWithinOneUnitAtAnyWeight() {
        byte[] table = new byte[ColumnKernels.TABLE_SIZE];
        for (int trial = 0; trial < 5 * TRIAL_COUNT; trial++) {
            int maxFrequency = drawInteger(1, Postings.SATURATED_FREQUENCY);
            float norm = Gains.BASE_NORM + (float) Math.pow(10, random.nextDouble(-6, 5));
            double maxSummand =
                    RangePlan.MAX_COLUMN_UNITS * Math.pow(10, -random.nextDouble(random.nextBoolean() ? 1 : 14));
            float weight = (float) (maxSummand / computeGain(maxFrequency, norm));
            byte[] frequencies = drawBytes(ROW_COUNT, 0, maxFrequency);
            byte[] initialSums = drawBytes(ROW_COUNT, 0, RangePlan.COLUMN_GROUP_SIZE);
            byte[] sums = initialSums.clone();

            ColumnKernels.fillTable(weight, norm, maxFrequency, table);
            ColumnKernels.addColumn(copyToAddress(frequencies), ROW_COUNT, table, sums);

            for (int row = 0; row < ROW_COUNT; row++) {
                int frequency = frequencies[row];
                int boundedFrequency = frequency < table.length - 1 ? frequency : maxFrequency;
                // The factors allow for the rounding of float32.
                assertThat((double) Byte.toUnsignedInt(sums[row]) - initialSums[row])
                        .as("frequency %s, weight %s, norm %s", frequency, weight, norm)
                        .isBetween(
                                weight * computeGain(frequency, norm) * (1 - 1e-6),
                                weight * computeGain(boundedFrequency, norm) * (1 + 1e-6) + Integer.signum(frequency));
            }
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
