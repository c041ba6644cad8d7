package io.tidemark.index.keyword.postings;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.index.KernelTestBase;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

public class PostingKernelsTest extends KernelTestBase {
    private static final int WORD_COUNT = 3;
    private static final int ROW_COUNT = WORD_COUNT * Long.SIZE;

    @Test
    void selectsAndCountsTheRowsOfAColumn() {
        for (int trial = 0; trial < TRIAL_COUNT; trial++) {
            byte[] frequencies = drawBytes(ROW_COUNT, 0, Postings.SATURATED_FREQUENCY);
            long address = copyToAddress(frequencies);
            long[] previous = random.longs(WORD_COUNT).toArray();
            long[] present = previous.clone();
            long[] equal = previous.clone();

            BitmapKernels.addColumn(address, present, 0, WORD_COUNT);
            BitmapKernels.addColumnFrequency(address, frequencies[0], equal, WORD_COUNT);

            assertThat(present)
                    .isEqualTo(createBitmap(ROW_COUNT, row -> hasBit(previous, row) || frequencies[row] > 0));
            assertThat(equal)
                    .isEqualTo(createBitmap(
                            ROW_COUNT, row -> hasBit(previous, row) || frequencies[row] == frequencies[0]));
            assertThat(BitmapKernels.countColumn(address, previous, WORD_COUNT))
                    .isEqualTo(IntStream.range(0, ROW_COUNT)
                            .filter(row -> hasBit(previous, row) && frequencies[row] > 0)
                            .count());
        }
    }

    @Test
    void decodesAndSearchesUniformAndClusteredLists() {
        DecodedPostings postings = new DecodedPostings();
        for (int trial = 0; trial < TRIAL_COUNT; trial++) {
            int rowCount = drawInteger(1, LengthRange.MAX_ROW_COUNT);
            int firstRow = random.nextBoolean() ? 0 : drawInteger(0, rowCount - 1);
            int[] list = random.ints(
                            drawInteger(1, 1 << random.nextInt(12)), firstRow, drawInteger(firstRow + 1, rowCount))
                    .distinct()
                    .sorted()
                    .toArray();
            short[] stored = drawShorts(list.length + ListKernels.WINDOW_SIZE, 0, rowCount - 1);
            IntStream.range(0, list.length).forEach(i -> stored[i] = (short) list[i]);
            long address = copyToNative(MemorySegment.ofArray(stored)).address();
            int[] rows = IntStream.range(0, Long.SIZE)
                    .map(_ ->
                            random.nextBoolean() ? list[drawInteger(0, list.length - 1)] : drawInteger(0, rowCount - 1))
                    .toArray();
            long[] candidates = {random.nextLong()};
            int[] indexes = new int[Long.SIZE];
            postings.count = 0;
            int summand = drawInteger(0, Short.MAX_VALUE);

            DecodeKernels.decodeSingleList(address, list.length, summand, postings);
            long[] found = {
                ListKernels.searchList(
                        address,
                        list.length,
                        LengthRange.createUnsorted(rowCount, 1, 1, new float[0]),
                        rows,
                        candidates[0],
                        indexes,
                        0)
            };

            assertThat(Arrays.copyOf(postings.values, list.length))
                    .isEqualTo(Arrays.stream(list)
                            .map(row -> (summand << 16) | row)
                            .toArray());
            assertThat(found)
                    .isEqualTo(createBitmap(
                            Long.SIZE, i -> hasBit(candidates, i) && Arrays.binarySearch(list, rows[i]) >= 0));
            assertThat(IntStream.range(0, Long.SIZE).filter(i -> hasBit(found, i)))
                    .allMatch(i -> list[indexes[i]] == rows[i]);
        }
    }
}
