package io.tidemark.index.keyword.postings;

import io.tidemark.index.io.Columns;
import io.tidemark.index.io.MemoryReader;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/**
 * The postings of a frequent term in a segment's file. {@link PostingsEncoder} writes them, little-endian. Each section has all
 * ranges in order, so a scan reads it sequentially.
 *
 * <pre>
 * directory            int[rangeCount]: the counted list's size (13 bits), the single tier's code (12), the maximum frequency (7)
 * counted frequencies  byte for each posting of a counted list
 * counted rows         char for each, relative to its range
 * single tiers         for each range, a list of chars, a bitmap or a column; the last two are padded to 64 rows
 * large frequencies    only if a maximum is saturated: int count, then (int block row, int frequency)[count] by row
 * </pre>
 *
 * At least {@link #PADDING_BYTES} readable bytes must follow, whose values affect no result. An instance on a file is valid only
 * within the {@link io.tidemark.index.io.ProtectedRead} that has loaded it, so no cache may hold one.
 */
public final class MappedPostings extends Postings {
    public static final int PADDING_BYTES = Character.BYTES * ListKernels.WINDOW_SIZE;

    private final MemorySegment data;
    private final int rowCount;
    private final int columnBytes;
    private final long frequenciesAddress;
    private final long countedRowsAddress;
    private final long singlesAddress;
    private final int singleBytes;
    private final long largeOffset;
    private final boolean hasLargeFrequencies;

    public MappedPostings(MemorySegment data, long offset, int rowCount, int counterIndex, LengthRange[] ranges) {
        super(ranges.length, counterIndex);
        this.data = data;
        this.rowCount = rowCount;
        // The loop reads each copied entry before it overwrites it.
        int copyStart = directory.length - ranges.length;
        MemorySegment.copy(data, Columns.INT, offset, directory, copyStart, ranges.length);
        int countedEnd = 0;
        int singleEnd = 0;
        int columnSum = 0;
        int maxFrequency = 0;
        for (int range = 0; range < ranges.length; range++) {
            int entry = directory[copyStart + range];
            int descriptor = entry & ~(-1 << DESCRIPTOR_BITS);
            directory[DIRECTORY_STRIDE * range] = descriptor;
            directory[DIRECTORY_STRIDE * range + COUNTED_START] = countedEnd;
            directory[DIRECTORY_STRIDE * range + SINGLE_START] = singleEnd;
            countedEnd = Math.addExact(countedEnd, entry >>> DESCRIPTOR_BITS);
            maxFrequency = Math.max(maxFrequency, entry & SATURATED_FREQUENCY);
            int code = descriptor >>> FREQUENCY_BITS;
            if (code < BITMAP_CODE) {
                singleEnd = Math.addExact(singleEnd, Character.BYTES * code);
            } else {
                int columnBit = code - BITMAP_CODE;
                int byteCount = (Long.BYTES * ranges[range].getWordCount()) << (3 * columnBit);
                singleEnd = Math.addExact(singleEnd, byteCount);
                columnSum += byteCount * columnBit;
            }
        }
        directory[DIRECTORY_STRIDE * ranges.length + COUNTED_START] = countedEnd;
        columnBytes = columnSum;
        hasLargeFrequencies = maxFrequency == SATURATED_FREQUENCY;
        singleBytes = singleEnd - columnSum;
        long tiersOffset = offset + (long) Integer.BYTES * ranges.length;
        long tierBytes = (1L + Character.BYTES) * countedEnd + singleEnd;
        frequenciesAddress = UncheckedMemory.getAddress(data, tiersOffset, tierBytes + PADDING_BYTES);
        countedRowsAddress = frequenciesAddress + countedEnd;
        singlesAddress = countedRowsAddress + (long) Character.BYTES * countedEnd;
        largeOffset = tiersOffset + tierBytes;
    }

    /** Requires only the directory to be loaded. */
    public long readEndOffset(MemoryReader memoryReader) {
        return hasLargeFrequencies ? getLargeEntryOffset(memoryReader.readInt(data, largeOffset)) : largeOffset;
    }

    /** Returns the address of the range's single list, bitmap or column. */
    public long getSingleAddress(LengthRange range) {
        return singlesAddress + directory[DIRECTORY_STRIDE * range.index() + SINGLE_START];
    }

    private long getCountedRowsAddress(LengthRange range) {
        return countedRowsAddress + (long) Character.BYTES * getCountedStart(range);
    }

    private long getFrequenciesAddress(LengthRange range) {
        return frequenciesAddress + getCountedStart(range);
    }

    private long getLargeEntryOffset(int index) {
        return largeOffset + Integer.BYTES + Long.BYTES * Integer.toUnsignedLong(index);
    }

    @Override
    public int getRowCount() {
        return rowCount;
    }

    @Override
    public int getCountedBytes() {
        return (int) (singlesAddress - frequenciesAddress) + columnBytes;
    }

    @Override
    public int getSingleBytes() {
        return singleBytes;
    }

    /** Loads the start of the list into the CPU cache, and returns an arbitrary value. */
    public int prefetchCountedList(LengthRange range) {
        return UncheckedMemory.readByte(getCountedRowsAddress(range))
                + UncheckedMemory.readByte(getFrequenciesAddress(range));
    }

    /** As {@link #prefetchCountedList}. */
    public int prefetchSingleList(LengthRange range) {
        return UncheckedMemory.readByte(getSingleAddress(range));
    }

    @Override
    public void decodeCountedList(LengthRange range, int summand, float weight, DecodedPostings output) {
        DecodeKernels.decodeCountedList(
                getCountedRowsAddress(range),
                getFrequenciesAddress(range),
                getCountedListSize(range),
                summand,
                weight,
                output);
    }

    /** Appends the range's single list. */
    public void decodeSingleList(LengthRange range, int summand, DecodedPostings output) {
        DecodeKernels.decodeSingleList(getSingleAddress(range), getSingleListSize(range), summand, output);
    }

    @Override
    public void findFrequencies(LengthRange range, int[] rows, int count, int[] frequencies, int start) {
        if (hasColumn(range)) {
            ListKernels.probeColumn(getSingleAddress(range), range, rows, count, frequencies, start);
            return;
        }
        long singleRows = searchSingleTier(range, rows, count, frequencies, start);
        long countedRows = searchCountedList(
                range, rows, hasBitmap(range) ? singleRows : singleRows ^ (-1L >>> -count), frequencies, start);
        for (int i = 0; i < count; i++) {
            int countedMask = (int) (countedRows << ~i >> 63);
            frequencies[start + i] =
                    (frequencies[start + i] & countedMask) | ((int) (singleRows >>> i) & 1 & ~countedMask);
        }
        for (long address = getFrequenciesAddress(range); countedRows != 0; countedRows &= countedRows - 1) {
            int i = start + Long.numberOfTrailingZeros(countedRows);
            frequencies[i] = UncheckedMemory.readByte(address + frequencies[i]) & SATURATED_FREQUENCY;
        }
    }

    @Override
    public long findRows(LengthRange range, int[] rows, int count, int[] scratch) {
        if (hasColumn(range)) {
            return super.findRows(range, rows, count, scratch);
        }
        long found = searchSingleTier(range, rows, count, scratch, 0);
        return hasBitmap(range) ? found : found | searchCountedList(range, rows, found ^ (-1L >>> -count), scratch, 0);
    }

    private long searchSingleTier(LengthRange range, int[] rows, int count, int[] scratch, int start) {
        if (hasBitmap(range)) {
            return ListKernels.probeBitmap(getSingleAddress(range), range, rows, count);
        }
        int size = getSingleListSize(range);
        if (size > 2 * ListKernels.WINDOW_SIZE) {
            scratch[start] = ListKernels.prefetchList(getSingleAddress(range), size, range, rows, -1L >>> -count);
        }
        return size == 0
                ? 0
                : ListKernels.searchList(getSingleAddress(range), size, range, rows, -1L >>> -count, scratch, start);
    }

    private long searchCountedList(LengthRange range, int[] rows, long candidates, int[] indexes, int start) {
        int size = getCountedListSize(range);
        return size == 0 || candidates == 0
                ? 0
                : ListKernels.searchList(getCountedRowsAddress(range), size, range, rows, candidates, indexes, start);
    }

    @Override
    public int findLargeFrequency(int row) {
        int index = Columns.findFirst(
                0,
                data.get(Columns.INT, largeOffset),
                entry -> data.get(Columns.INT, getLargeEntryOffset(entry)) >= row);
        return data.get(Columns.INT, getLargeEntryOffset(index) + Integer.BYTES);
    }

    @Override
    void addFrequencyRows(LengthRange range, int frequency, long[] rangeWords) {
        if (hasColumn(range)) {
            BitmapKernels.addColumnFrequency(getSingleAddress(range), frequency, rangeWords, range.getWordCount());
            return;
        }
        if (frequency == 1) {
            addRows(range, rangeWords, 0);
        }
        for (int i = 0; i < getCountedListSize(range); i++) {
            int row = UncheckedMemory.readChar(getCountedRowsAddress(range), i);
            rangeWords[row >>> 6] ^=
                    frequency == 1 || UncheckedMemory.readByte(getFrequenciesAddress(range) + i) == frequency
                            ? 1L << row
                            : 0;
        }
    }

    @Override
    void addRows(LengthRange range, long[] words, int startWord) {
        long address = getSingleAddress(range);
        if (hasColumn(range)) {
            BitmapKernels.addColumn(address, words, startWord, range.getWordCount());
        } else if (hasBitmap(range)) {
            BitmapKernels.addBitmap(address, words, startWord, range.getWordCount());
        } else {
            BitmapKernels.addList(address, getSingleListSize(range), words, startWord);
            BitmapKernels.addList(getCountedRowsAddress(range), getCountedListSize(range), words, startWord);
        }
    }

    @Override
    public int countRows(LengthRange range, long[] rangeWords) {
        long address = getSingleAddress(range);
        if (hasColumn(range)) {
            return BitmapKernels.countColumn(address, rangeWords, range.getWordCount());
        }
        if (hasBitmap(range)) {
            return BitmapKernels.countBitmap(address, rangeWords, range.getWordCount());
        }
        return BitmapKernels.countList(address, getSingleListSize(range), rangeWords)
                + BitmapKernels.countList(getCountedRowsAddress(range), getCountedListSize(range), rangeWords);
    }

    @Override
    public void readPostings(LengthRange range, PostingBuffer buffer) {
        if (hasColumn(range)) {
            readColumn(range, buffer);
        } else {
            readCountedList(range, buffer);
            if (hasBitmap(range)) {
                appendBitmap(range, buffer);
            } else {
                appendSingleList(range, buffer);
            }
        }
        resolveLargeFrequencies(range, buffer.rows, buffer.count, buffer.frequencies, 0);
    }

    private void readColumn(LengthRange range, PostingBuffer buffer) {
        buffer.resize(range.rowCount());
        long address = getSingleAddress(range);
        int count = 0;
        for (int i = 0; i < range.rowCount(); i++) {
            int frequency = UncheckedMemory.readByte(address + i);
            buffer.rows[count] = range.startRow() + i;
            buffer.frequencies[count] = frequency;
            count += -frequency >>> 31;
        }
        buffer.count = count;
    }

    private void readCountedList(LengthRange range, PostingBuffer buffer) {
        int size = getCountedListSize(range);
        buffer.resize(size);
        long rowsAddress = getCountedRowsAddress(range);
        long address = getFrequenciesAddress(range);
        for (int i = 0; i < size; i++) {
            buffer.rows[i] = range.startRow() + UncheckedMemory.readChar(rowsAddress, i);
            buffer.frequencies[i] = UncheckedMemory.readByte(address + i);
        }
    }

    private void appendSingleList(LengthRange range, PostingBuffer buffer) {
        int start = buffer.count;
        int size = getSingleListSize(range);
        buffer.resize(start + size);
        long address = getSingleAddress(range);
        for (int i = 0; i < size; i++) {
            buffer.rows[start + i] = range.startRow() + UncheckedMemory.readChar(address, i);
            buffer.frequencies[start + i] = 1;
        }
    }

    /** Omits the rows of the counted list, which {@code buffer} has. */
    private void appendBitmap(LengthRange range, PostingBuffer buffer) {
        int countedSize = buffer.count;
        buffer.resize(range.rowCount());
        int[] rows = buffer.rows;
        long address = getSingleAddress(range);
        int count = countedSize;
        for (int word = 0, counted = 0; word < range.getWordCount(); word++) {
            int firstRow = range.startRow() + Long.SIZE * word;
            long bits = UncheckedMemory.readLong(address, word);
            for (; counted < countedSize && rows[counted] < firstRow + Long.SIZE; counted++) {
                bits &= ~(1L << rows[counted]);
            }
            for (; bits != 0; bits &= bits - 1) {
                rows[count++] = firstRow + Long.numberOfTrailingZeros(bits);
            }
        }
        Arrays.fill(buffer.frequencies, countedSize, count, 1);
        buffer.count = count;
    }
}
