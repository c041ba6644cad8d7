package io.tidemark.index.keyword.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.index.KernelTestBase;
import io.tidemark.index.keyword.postings.GainWeights;
import io.tidemark.index.keyword.postings.Postings;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

public class SumKernelsTest extends KernelTestBase {
    private static final int ROW_COUNT = 256;
    private static final int START_ROW = 64;
    private static final int MAX_SUMMAND = 16_000;

    @Test
    void retainsAndSplitsPostings() {
        for (int trial = 0; trial < TRIAL_COUNT; trial++) {
            int count = drawInteger(0, 70);
            int start = drawInteger(0, count);
            int cutoff = drawInteger(1, Short.MAX_VALUE);
            int[] postings = IntStream.range(0, count + Postings.DECODE_PADDING)
                    .map(_ -> (drawInteger(0, Short.MAX_VALUE) << 16) | drawInteger(0, Character.MAX_VALUE))
                    .toArray();
            int[] retained = postings.clone();
            int[] indexes = postings.clone();
            int[] addends = new int[postings.length];

            int end = SumKernels.retainSums(retained, start, count, cutoff);
            SumKernels.splitPostings(indexes, count, addends);

            assertThat(Arrays.copyOfRange(retained, start, end))
                    .isEqualTo(Arrays.stream(postings, start, count)
                            .filter(posting -> posting >> 16 >= cutoff)
                            .toArray());
            for (int i = 0; i < count; i++) {
                int row = postings[i] & Character.MAX_VALUE;
                assertThat(indexes[i]).isEqualTo(row / 2);
                assertThat(addends[i]).isEqualTo((postings[i] >> 16) << (row % 2 * 16));
            }
        }
    }

    @Test
    void addsABitmapAndClearsSums() {
        for (int trial = 0; trial < TRIAL_COUNT; trial++) {
            long[] bitmap = random.longs(ROW_COUNT / Long.SIZE + 1).toArray();
            int weight = drawInteger(1, MAX_SUMMAND);
            int[] expected = drawIntegers(ROW_COUNT, 0, MAX_SUMMAND);
            int[] sums = packSums(expected);

            SumKernels.addBitmap(
                    copyToNative(MemorySegment.ofArray(bitmap)).address(), START_ROW, ROW_COUNT, weight, sums);
            IntStream.range(START_ROW, ROW_COUNT)
                    .filter(row -> hasBit(bitmap, row))
                    .forEach(row -> expected[row] += weight);
            assertThat(sums).isEqualTo(packSums(expected));

            SumKernels.clearPacked(sums, START_ROW, 2 * START_ROW);
            Arrays.fill(expected, START_ROW, 2 * START_ROW, 0);
            assertThat(sums).isEqualTo(packSums(expected));
        }
    }

    @Test
    void columnSummandsEqualTheCurveAndBoundTheExactGainAtAnyWeight() {
        for (int trial = 0; trial < 5 * TRIAL_COUNT; trial++) {
            int maxFrequency = drawInteger(1, Postings.SATURATED_FREQUENCY);
            float norm = GainWeights.BASE_NORM + (float) Math.pow(10, random.nextDouble(-6, 5));
            double maxSummand = MAX_SUMMAND * Math.pow(10, -random.nextDouble(random.nextBoolean() ? 2 : 14));
            float weight = (float) (maxSummand / computeGain(maxFrequency, norm));
            GainCurve curve = GainCurve.createCurve(weight, norm, maxFrequency);
            byte[] frequencies = drawBytes(ROW_COUNT, 0, maxFrequency);
            int[] expected = drawIntegers(ROW_COUNT, 0, MAX_SUMMAND);
            int[] sums = packSums(expected);

            SumKernels.addColumn(copyToAddress(frequencies), START_ROW, ROW_COUNT, curve, sums);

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
            assertThat(sums).isEqualTo(packSums(expected));
        }
    }

    @Test
    void findsTheGroupsAndRowsThatReachACutoff() {
        int groupCount = (ROW_COUNT - START_ROW) / Long.SIZE;
        for (int trial = 0; trial < TRIAL_COUNT; trial++) {
            int cutoff = drawInteger(1, Short.MAX_VALUE);
            int[] sums = drawIntegers(ROW_COUNT, 0, cutoff - 1);
            random.ints(drawInteger(0, 12), 0, ROW_COUNT)
                    .forEach(row -> sums[row] = drawInteger(cutoff, Short.MAX_VALUE));
            long[] masks = random.longs(groupCount).toArray();
            int[] candidates = new int[ROW_COUNT];

            long groups = SumKernels.findGroups(packSums(sums), START_ROW, groupCount, cutoff);
            int count = SumKernels.listCandidates(packSums(sums), START_ROW, groups, masks, cutoff, candidates, 0);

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

    private static double computeGain(int frequency, double norm) {
        return frequency == Postings.SATURATED_FREQUENCY ? 1 + norm : (1 + norm) * frequency / (frequency + norm);
    }

    private static int[] packSums(int[] sums) {
        return IntStream.range(0, sums.length / 2)
                .map(i -> sums[2 * i] | (sums[2 * i + 1] << 16))
                .toArray();
    }
}
