package io.tidemark.index.keyword.segment;

import io.tidemark.index.io.Columns;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import org.apache.lucene.store.IndexOutput;

/**
 * Locates the sections of a {@link SegmentBlock} by their offsets in the file's body. It is stored as its longs, its ints, the
 * length of {@code rangeStarts} and that array.
 *
 * @param rangeStarts the first row of each range, and the block's row count
 */
@SuppressWarnings("ArrayRecordComponent")
record BlockFooter(
        long rowsOffset,
        long ranksOffset,
        long recordsOffset,
        long slotsOffset,
        long samplesOffset,
        long totalLength,
        int slotCount,
        int[] rangeStarts) {
    private static final int LONG_COUNT = 6;

    static BlockFooter readFooter(MemorySegment body, long offset) {
        MemorySegment longs = body.asSlice(offset);
        MemorySegment ints = longs.asSlice(Long.BYTES * LONG_COUNT);
        return new BlockFooter(
                Columns.getLong(longs, 0),
                Columns.getLong(longs, 1),
                Columns.getLong(longs, 2),
                Columns.getLong(longs, 3),
                Columns.getLong(longs, 4),
                Columns.getLong(longs, 5),
                Columns.getInt(ints, 0),
                ints.asSlice(2 * Integer.BYTES, (long) Integer.BYTES * Columns.getInt(ints, 1))
                        .toArray(Columns.INT));
    }

    /** Writes at least {@link MappedPostings#PADDING_BYTES}, so the sections before it need no padding. */
    void writeFooter(IndexOutput output) throws IOException {
        for (long value :
                new long[] {rowsOffset, ranksOffset, recordsOffset, slotsOffset, samplesOffset, totalLength}) {
            output.writeLong(value);
        }
        output.writeInt(slotCount);
        output.writeInt(rangeStarts.length);
        for (int start : rangeStarts) {
            output.writeInt(start);
        }
    }
}
