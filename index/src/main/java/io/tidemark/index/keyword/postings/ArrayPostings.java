package io.tidemark.index.keyword.postings;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** Postings on the heap, all in the counted tier: those of a head, or of a rare term in a segment. */
public final class ArrayPostings extends Postings {

    private final int[] postings;
    private final int rowCount;
    private final IntUnaryOperator largeFrequencies;
    /** The heap that only {@link #largeFrequencies} references. */
    private final int largeFrequencyBytes;

    /** Views {@code postings[start, start + rowCount)} as the list of a block's only range. */
    public ArrayPostings(
            int[] postings,
            int start,
            int rowCount,
            int maxFrequency,
            int counterIndex,
            IntUnaryOperator largeFrequencies) {
        super(1, counterIndex);
        this.postings = postings;
        this.rowCount = rowCount;
        this.largeFrequencies = largeFrequencies;
        largeFrequencyBytes = 0;
        directory[0] = maxFrequency;
        directory[COUNTED_START] = start;
        directory[DIRECTORY_STRIDE + COUNTED_START] = start + rowCount;
    }

    public ArrayPostings(ShortList list, LengthRange[] ranges) {
        super(ranges.length, NO_COUNTER);
        rowCount = list.size();
        postings = new int[rowCount];
        // A short list has no saturated frequency.
        largeFrequencies = _ -> SATURATED_FREQUENCY;
        largeFrequencyBytes = 0;
        int range = 0;
        for (int i = 0; i < rowCount; i++) {
            long entry = list.readEntry(i);
            int row = list.getRow(entry);
            while (row >= ranges[range].getEndRow()) {
                directory[DIRECTORY_STRIDE * ++range + COUNTED_START] = i;
            }
            int frequency = list.getFrequency(entry);
            postings[i] = createPosting(row - ranges[range].startRow(), frequency);
            directory[DIRECTORY_STRIDE * range] = Math.max(directory[DIRECTORY_STRIDE * range], frequency);
        }
        while (range < ranges.length) {
            directory[DIRECTORY_STRIDE * ++range + COUNTED_START] = rowCount;
        }
    }

    /** Copies {@code source}, whose rows ascend. */
    public ArrayPostings(PostingBuffer source, LengthRange[] ranges, int counterIndex) {
        super(ranges.length, counterIndex);
        rowCount = source.count;
        postings = new int[rowCount];
        long[] largeEntries = listLargeEntries(source);
        largeFrequencyBytes = Long.BYTES * largeEntries.length;
        largeFrequencies = row -> findLargeFrequency(largeEntries, 0, largeEntries.length, row);
        int next = 0;
        for (LengthRange range : ranges) {
            int maxFrequency = 0;
            for (; next < rowCount && source.rows[next] < range.getEndRow(); next++) {
                int frequency = Math.min(source.frequencies[next], SATURATED_FREQUENCY);
                postings[next] = createPosting(source.rows[next] - range.startRow(), frequency);
                maxFrequency = Math.max(maxFrequency, frequency);
            }
            directory[DIRECTORY_STRIDE * range.index()] = maxFrequency;
            directory[DIRECTORY_STRIDE * (range.index() + 1) + COUNTED_START] = next;
        }
    }

    private static long[] listLargeEntries(PostingBuffer source) {
        return IntStream.range(0, source.count)
                .filter(index -> source.frequencies[index] > SATURATED_FREQUENCY)
                .mapToLong(index -> createLargeEntry(source.rows[index], source.frequencies[index]))
                .toArray();
    }

    /** Returns a value that sorts by {@code key}, which is not negative. */
    public static long createLargeEntry(int key, int frequency) {
        return ((long) key << Integer.SIZE) | frequency;
    }

    /** Returns the frequency of {@code key} in the ascending {@code entries[start, end)}, or the saturated one if they lack it. */
    public static int findLargeFrequency(long[] entries, int start, int end, int key) {
        // No entry has the frequency 0.
        int index = ~Arrays.binarySearch(entries, start, end, createLargeEntry(key, 0));
        return index < end && entries[index] >>> Integer.SIZE == key ? (int) entries[index] : SATURATED_FREQUENCY;
    }

    long countArrayBytes() {
        return (long) getCountedBytes() + largeFrequencyBytes;
    }

    /** Returns postings with the sum of each row's frequencies, for a block with only {@code range}. */
    public static ArrayPostings sumPostings(
            ArrayPostings left, ArrayPostings right, LengthRange range, int counterIndex) {
        int[] sums = new int[left.rowCount + right.rowCount];
        int count = 0;
        int leftIndex = left.getCountedStart(range);
        int rightIndex = right.getCountedStart(range);
        int leftEnd = leftIndex + left.rowCount;
        int rightEnd = rightIndex + right.rowCount;
        while (leftIndex < leftEnd && rightIndex < rightEnd) {
            int leftPosting = left.postings[leftIndex];
            int rightPosting = right.postings[rightIndex];
            // Each mask is -1 if its side has the lower row or the same one. A branch would be mispredicted half of the
            // time.
            int leftMask = ~(getRow(rightPosting) - getRow(leftPosting)) >> 31;
            int rightMask = ~(getRow(leftPosting) - getRow(rightPosting)) >> 31;
            int frequency = getFrequency(leftPosting & leftMask) + getFrequency(rightPosting & rightMask);
            sums[count++] = createPosting(
                    getRow((leftPosting & leftMask) | (rightPosting & rightMask)),
                    Math.min(frequency, SATURATED_FREQUENCY));
            leftIndex -= leftMask;
            rightIndex -= rightMask;
        }
        System.arraycopy(left.postings, leftIndex, sums, count, leftEnd - leftIndex);
        count += leftEnd - leftIndex;
        System.arraycopy(right.postings, rightIndex, sums, count, rightEnd - rightIndex);
        count += rightEnd - rightIndex;
        int maxFrequency = Math.min(left.getMaxFrequency(range) + right.getMaxFrequency(range), SATURATED_FREQUENCY);
        return new ArrayPostings(
                sums,
                0,
                count,
                maxFrequency,
                counterIndex,
                row -> left.findExactFrequency(range, row) + right.findExactFrequency(range, row));
    }

    private int findExactFrequency(LengthRange range, int row) {
        int[] frequency = {0};
        findExactFrequencies(range, new int[] {row}, 1, frequency, 0);
        return frequency[0];
    }

    /** {@code row} is relative to its range. */
    public static int createPosting(int row, int saturatedFrequency) {
        return (row << Byte.SIZE) | saturatedFrequency;
    }

    public static int getRow(int posting) {
        return posting >>> Byte.SIZE;
    }

    public static int getFrequency(int posting) {
        return posting & SATURATED_FREQUENCY;
    }

    @Override
    public int getRowCount() {
        return rowCount;
    }

    @Override
    public int getCountedBytes() {
        return Integer.BYTES * rowCount;
    }

    @Override
    public int getSingleBytes() {
        return 0;
    }

    @Override
    public void decodeCountedList(LengthRange range, int summand, float weight, DecodedPostings output) {
        DecodeKernels.decodeArray(postings, getCountedStart(range), getCountedListSize(range), summand, weight, output);
    }

    @Override
    public void findFrequencies(LengthRange range, int[] rows, int count, int[] frequencies, int start) {
        int size = getCountedListSize(range);
        if (size == 0) {
            Arrays.fill(frequencies, start, start + count, 0);
            return;
        }
        int first = getCountedStart(range);
        for (int i = 0; i < count; i++) {
            int key = createPosting(rows[i] - range.startRow(), 0xFF);
            int index = first;
            // Without a branch on the data, consecutive searches overlap.
            for (int width = size; width > 1; width -= width >>> 1) {
                index += (width >>> 1) & ~((key - postings[index + (width >>> 1)]) >> 31);
            }
            int posting = postings[index];
            frequencies[start + i] = getFrequency(posting) & ((getRow(posting ^ key) - 1) >> 31);
        }
    }

    @Override
    public int findLargeFrequency(int row) {
        return largeFrequencies.applyAsInt(row);
    }

    @Override
    void addFrequencyRows(LengthRange range, int frequency, long[] rangeWords) {
        for (int i = getCountedStart(range), end = i + getCountedListSize(range); i < end; i++) {
            int row = getRow(postings[i]);
            rangeWords[row >>> 6] |= getFrequency(postings[i]) == frequency ? 1L << row : 0;
        }
    }

    @Override
    void addRows(LengthRange range, long[] words, int startWord) {
        for (int i = getCountedStart(range), end = i + getCountedListSize(range); i < end; i++) {
            int row = getRow(postings[i]);
            words[startWord + (row >>> 6)] |= 1L << row;
        }
    }

    @Override
    public int countRows(LengthRange range, long[] rangeWords) {
        int count = 0;
        for (int i = getCountedStart(range), end = i + getCountedListSize(range); i < end; i++) {
            int row = getRow(postings[i]);
            count += (int) (rangeWords[row >>> 6] >>> row) & 1;
        }
        return count;
    }

    @Override
    public void readPostings(LengthRange range, PostingBuffer buffer) {
        int first = getCountedStart(range);
        buffer.resize(getCountedListSize(range));
        for (int i = 0; i < buffer.count; i++) {
            buffer.rows[i] = range.startRow() + getRow(postings[first + i]);
            buffer.frequencies[i] = getFrequency(postings[first + i]);
        }
        resolveLargeFrequencies(range, buffer.rows, buffer.count, buffer.frequencies, 0);
    }
}
