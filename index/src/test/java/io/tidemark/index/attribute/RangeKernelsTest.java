package io.tidemark.index.attribute;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.index.KernelTestBase;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

public class RangeKernelsTest extends KernelTestBase {
    private static final int WORD_COUNT = 3;
    private static final int ROW_COUNT = WORD_COUNT * Long.SIZE;

    @Test
    void selectsBytesAndTheirEdges() {
        for (int trial = 0; trial < TRIAL_COUNT; trial++) {
            byte[] values = drawBytes(ROW_COUNT, 0, 255);
            // A range has at most 255 values.
            int[] bounds = drawIntegers(4, trial % 2, 255 + trial % 2);
            Arrays.sort(bounds);
            long[] words = new long[WORD_COUNT];
            long[] edges = new long[2 * WORD_COUNT];

            int edgeEnd = RangeKernels.addBytes(
                    copyToAddress(values),
                    new RangeKernels.ByteRange(bounds[1], bounds[2]),
                    new RangeKernels.ByteRange(bounds[0], bounds[3]),
                    words,
                    0,
                    WORD_COUNT,
                    edges);

            long[] edgeWords = new long[WORD_COUNT];
            for (int i = 0; i < edgeEnd; i += 2) {
                edgeWords[(int) edges[i + 1]] = edges[i];
            }
            assertThat(words).isEqualTo(createBitmap(ROW_COUNT, row -> isInRange(values[row], bounds[1], bounds[2])));
            assertThat(edgeWords)
                    .isEqualTo(createBitmap(
                            ROW_COUNT, row -> !hasBit(words, row) && isInRange(values[row], bounds[0], bounds[3])));
        }
    }

    @Test
    void selectsLongs() {
        long[] extremes = {Long.MIN_VALUE, -1, 0, 1, Long.MAX_VALUE};
        for (int trial = 0; trial < TRIAL_COUNT; trial++) {
            long[] values = random.longs(ROW_COUNT)
                    .map(value -> random.nextBoolean() ? value : extremes[random.nextInt(extremes.length)])
                    .toArray();
            long[] present = random.longs(WORD_COUNT).toArray();
            long[] words = new long[WORD_COUNT];

            RangeKernels.addLongs(values, present, values[0], values[1], words, WORD_COUNT);

            assertThat(words)
                    .isEqualTo(createBitmap(
                            ROW_COUNT,
                            row -> hasBit(present, row) && values[row] >= values[0] && values[row] <= values[1]));
        }
    }

    private static boolean isInRange(byte value, int first, int end) {
        return Byte.toUnsignedInt(value) >= first && Byte.toUnsignedInt(value) < end;
    }
}
