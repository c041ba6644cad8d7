package io.tidemark.index.attribute;

import java.io.IOException;
import java.lang.foreign.Arena;
import org.apache.lucene.util.FixedBitSet;

/** Inverts a field's values into {@link FieldPostings} by a counting sort in native memory. */
final class FieldPostingsWriter {
    /** A bitmap's ordinal and count. */
    private static final int BITMAP_OVERHEAD_BYTES = Integer.BYTES + Long.BYTES;

    private final int ordinalCount;
    private final UnsignedColumn listStarts;
    private final UnsignedColumn lists;
    private final UnsignedColumn bitmapOrdinals;
    private final UnsignedColumn bitmapStarts;
    private final UnsignedColumn bitmaps;

    /** By ordinal, its next index in {@link #lists}, or the complement of its first index in {@link #bitmaps}. */
    private final UnsignedColumn cursors;

    /** @param rowCounts the number of rows of each ordinal, in 8 bytes; it is overwritten */
    FieldPostingsWriter(FieldShape shape, int ordinalCount, UnsignedColumn rowCounts, Arena arena) {
        this.ordinalCount = ordinalCount;
        cursors = rowCounts;
        long wordCount = FixedBitSet.bits2words(shape.spanRowCount());
        long maxListLength = (Long.BYTES * wordCount + BITMAP_OVERHEAD_BYTES) / shape.getOffsetWidthBytes();
        long bitmapCount = 0;
        for (int ordinal = 0; ordinal < ordinalCount; ordinal++) {
            bitmapCount += rowCounts.getLong(ordinal) > maxListLength ? 1 : 0;
        }
        listStarts = UnsignedColumn.allocateColumn(arena, ordinalCount + 1L, Long.BYTES);
        bitmapOrdinals = UnsignedColumn.allocateColumn(arena, bitmapCount, Integer.BYTES);
        bitmapStarts = UnsignedColumn.allocateColumn(arena, bitmapCount + 1, Long.BYTES);
        bitmaps = UnsignedColumn.allocateColumn(arena, bitmapCount * wordCount, Long.BYTES);
        long listEnd = 0;
        for (int ordinal = 0, bitmap = 0; ordinal < ordinalCount; ordinal++) {
            long rowCount = rowCounts.getLong(ordinal);
            if (rowCount > maxListLength) {
                cursors.setValue(ordinal, ~(bitmap * wordCount));
                bitmapOrdinals.setValue(bitmap, ordinal);
                bitmapStarts.setValue(bitmap + 1L, bitmapStarts.getLong(bitmap) + rowCount);
                bitmap++;
            } else {
                cursors.setValue(ordinal, listEnd);
                listEnd += rowCount;
            }
            listStarts.setValue(ordinal + 1L, listEnd);
        }
        lists = UnsignedColumn.allocateColumn(arena, listEnd, shape.getOffsetWidthBytes());
    }

    /** Takes distinct pairs, by ascending offset. */
    void appendValues(int[] offsets, int[] ordinals, int count) {
        for (int i = 0; i < count; i++) {
            long cursor = cursors.getLong(ordinals[i]);
            if (cursor < 0) {
                bitmaps.getAndAdd(~cursor + (offsets[i] >>> 6), 1L << offsets[i]);
            } else {
                lists.setValue(cursors.getAndAdd(ordinals[i], 1), offsets[i]);
            }
        }
    }

    void writePostings(PartWriter writer) throws IOException {
        writer.writePackedColumn(listStarts, ordinalCount + 1);
        writer.writeColumn(lists);
        writer.writeColumn(bitmapOrdinals);
        writer.writeColumn(bitmapStarts);
        writer.writeColumn(bitmaps);
    }
}
