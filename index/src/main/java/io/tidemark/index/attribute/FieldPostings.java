package io.tidemark.index.attribute;

import io.tidemark.index.io.PackedColumn;
import io.tidemark.index.io.ProtectedRead;
import io.tidemark.index.memory.Prefetcher;
import org.apache.lucene.util.FixedBitSet;

/**
 * The rows of each ordinal of one field: an ascending list of offsets, or a bitmap if that is smaller. Lists and bitmaps are each
 * stored by ordinal, so a range of ordinals is a range of both. Immutable.
 */
public final class FieldPostings {
    private static final int MAX_BUFFER_WORD_COUNT = 512;
    private static final int MAX_PREFETCHED_POSTING_COUNT = 128;

    private final FieldShape shape;

    /** By ordinal, the index of its list in {@link #lists}. */
    private final PackedColumn listStarts;

    private final UnsignedColumn lists;
    private final UnsignedColumn bitmapOrdinals;

    /** By bitmap, the number of bits in the earlier ones. */
    private final UnsignedColumn bitmapStarts;

    private final UnsignedColumn bitmaps;
    private final int bitmapWordCount;

    /**
     * The postings of consecutive ordinals.
     *
     * @param isAscending true for one ordinal
     */
    public record Slice(long listStart, long listEnd, int firstBitmap, int endBitmap, boolean isAscending) {
        public long getListLength() {
            return listEnd - listStart;
        }
    }

    FieldPostings(FieldShape shape, PartReader reader) {
        this.shape = shape;
        listStarts = reader.readPackedColumn();
        lists = reader.readColumn(shape.getOffsetWidthBytes());
        bitmapOrdinals = reader.readColumn(Integer.BYTES);
        bitmapStarts = reader.readColumn(Long.BYTES);
        bitmaps = reader.readColumn(Long.BYTES);
        bitmapWordCount = FixedBitSet.bits2words(shape.spanRowCount());
    }

    public Slice slicePostings(int firstOrdinal, int endOrdinal) {
        long listStart = listStarts.getLong(firstOrdinal);
        long listEnd = listStarts.getLong(endOrdinal);
        boolean isAscending = endOrdinal == firstOrdinal + 1;
        return isAscending && listEnd > listStart
                ? new Slice(listStart, listEnd, 0, 0, true)
                : new Slice(listStart, listEnd, findBitmap(firstOrdinal), findBitmap(endOrdinal), isAscending);
    }

    /** Returns the slice of each ordinal. */
    public Slice[] slicePostings(int[] ordinals) {
        // This loop has no branch on what it loads, so its cache misses overlap.
        long sum = 0;
        for (int ordinal : ordinals) {
            sum += listStarts.getLong(ordinal);
        }
        Prefetcher.getForThread().keepResult((int) sum);
        Slice[] slices = new Slice[ordinals.length];
        for (int i = 0; i < slices.length; i++) {
            slices[i] = slicePostings(ordinals[i], ordinals[i] + 1);
        }
        return slices;
    }

    /** Loads the starts of the lists together. Each short list would otherwise wait for its own cache misses. */
    public void prefetchLists(Slice[] slices) {
        Prefetcher prefetcher = Prefetcher.getForThread();
        for (Slice slice : slices) {
            lists.prefetchRange(
                    slice.listStart(),
                    (int) Math.min(MAX_PREFETCHED_POSTING_COUNT, slice.listEnd() - slice.listStart()),
                    prefetcher);
        }
        prefetcher.loadLines();
    }

    private int findBitmap(int ordinal) {
        return (int) bitmapOrdinals.findLowerBound(0, bitmapOrdinals.size(), ordinal);
    }

    /** Removes the listed rows outside [startRow, endRow) if the slice is ascending. */
    public Slice narrowSlice(Slice slice, int startRow, int endRow) {
        int startOffset = shape.clampOffset(startRow);
        int endOffset = shape.clampOffset(endRow);
        if (!slice.isAscending() || endOffset - startOffset == shape.spanRowCount()) {
            return slice;
        }
        long start = lists.findLowerBound(slice.listStart(), slice.listEnd(), startOffset);
        long end = lists.findLowerBound(start, Math.min(slice.listEnd(), start + endOffset - startOffset), endOffset);
        return new Slice(start, end, slice.firstBitmap(), slice.endBitmap(), true);
    }

    public long countBitmapPostings(Slice slice) {
        return bitmapStarts.getLong(slice.endBitmap()) - bitmapStarts.getLong(slice.firstBitmap());
    }

    /** Sets the bit of each of the slice's rows that {@code bits} covers. Bit 0 is {@code startRow}. */
    public void addRows(Slice slice, int startRow, FixedBitSet bits) {
        long[] words = bits.getBits();
        int bitCount = bits.length();
        int firstBit = shape.firstRow() - startRow;
        int length = Math.toIntExact(slice.getListLength());
        try (var _ = ProtectedRead.beginRead()) {
            long address = lists.getRangeAddress(slice.listStart(), length);
            for (int i = 0; i < length; i++) {
                int bit = firstBit + lists.getUncheckedInt(address, i);
                if (Integer.compareUnsigned(bit, bitCount) < 0) {
                    words[bit >>> 6] |= 1L << bit;
                }
            }
        }
        int startOffset = shape.clampOffset(startRow);
        int endOffset = shape.clampOffset(startRow + bitCount);
        if (slice.firstBitmap() < slice.endBitmap() && startOffset < endOffset) {
            addBitmaps(slice, startOffset, endOffset, words, firstBit);
        }
    }

    private void addBitmaps(Slice slice, int startOffset, int endOffset, long[] words, int firstBit) {
        int endIndex = FixedBitSet.bits2words(endOffset);
        long[] buffer = new long[Math.min(MAX_BUFFER_WORD_COUNT, endIndex - (startOffset >>> 6))];
        for (int index = startOffset >>> 6; index < endIndex; index += buffer.length) {
            int count = Math.min(buffer.length, endIndex - index);
            for (int bitmap = slice.firstBitmap(); bitmap < slice.endBitmap(); bitmap++) {
                bitmaps.copyLongs((long) bitmap * bitmapWordCount + index, buffer, count);
                buffer[0] &= BitWords.computeRangeMask(index, startOffset, endOffset);
                buffer[count - 1] &= BitWords.computeRangeMask(index + count - 1, startOffset, endOffset);
                BitWords.orWords(words, firstBit + Long.SIZE * index, buffer, count);
            }
        }
    }

    /** Adds the slice's rows in [startRow, endRow) to {@code batch}, until its consumer stops. */
    public void listRows(Slice slice, int startRow, int endRow, RowBatch batch) {
        int firstRow = shape.firstRow();
        for (long index = slice.listStart(); index < slice.listEnd() && batch.reserveSpace(); ) {
            int length = (int) Math.min(slice.listEnd() - index, RowBatch.CAPACITY - batch.count);
            try (var _ = ProtectedRead.beginRead()) {
                long address = lists.getRangeAddress(index, length);
                int count = batch.count;
                for (int i = 0; i < length; i++) {
                    int row = firstRow + lists.getUncheckedInt(address, i);
                    batch.rows[count] = row;
                    count += (~(row - startRow) & (row - endRow)) >>> 31;
                }
                batch.count = count;
            }
            index += length;
        }
        int startOffset = shape.clampOffset(startRow);
        int endOffset = shape.clampOffset(endRow);
        for (int bitmap = slice.firstBitmap(); bitmap < slice.endBitmap() && startOffset < endOffset; bitmap++) {
            for (int index = startOffset >>> 6; Long.SIZE * index < endOffset && batch.reserveSpace(); index++) {
                batch.addWord(firstRow + Long.SIZE * index, readWord(bitmap, index, startOffset, endOffset));
            }
        }
    }

    /** Counts one ordinal's rows that are set in {@code words}, whose bit 0 is offset {@code 64 * firstWord}. */
    public int countRows(Slice slice, int firstWord, long[] words) {
        int startRow = shape.firstRow() + Long.SIZE * firstWord;
        Slice window = narrowSlice(slice, startRow, startRow + Long.SIZE * words.length);
        int length = (int) window.getListLength();
        int count = 0;
        try (var _ = ProtectedRead.beginRead()) {
            long address = lists.getRangeAddress(window.listStart(), length);
            for (int i = 0; i < length; i++) {
                int offset = lists.getUncheckedInt(address, i);
                count += (int) (words[(offset >>> 6) - firstWord] >>> offset) & 1;
            }
        }
        for (long bitmap = slice.firstBitmap(); bitmap < slice.endBitmap(); bitmap++) {
            for (int index = 0; index < words.length; index++) {
                count += Long.bitCount(words[index] & bitmaps.getLong(bitmap * bitmapWordCount + firstWord + index));
            }
        }
        return count;
    }

    /** Returns the time to count the rows of all ordinals, in that of one bitmap word. */
    public long estimateCountCost() {
        return 2 * lists.size() + bitmaps.size();
    }

    /** Returns the first row of one ordinal's slice. */
    public int getFirstRow(Slice slice) {
        if (slice.listStart() < slice.listEnd()) {
            return shape.firstRow() + lists.getInt(slice.listStart());
        }
        for (int index = 0; ; index++) {
            long word = bitmaps.getLong((long) slice.firstBitmap() * bitmapWordCount + index);
            if (word != 0) {
                return shape.firstRow() + Long.SIZE * index + Long.numberOfTrailingZeros(word);
            }
        }
    }

    private long readWord(int bitmap, int wordIndex, int startOffset, int endOffset) {
        return bitmaps.getLong((long) bitmap * bitmapWordCount + wordIndex)
                & BitWords.computeRangeMask(wordIndex, startOffset, endOffset);
    }
}
