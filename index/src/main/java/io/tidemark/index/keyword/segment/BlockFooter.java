package io.tidemark.index.keyword.segment;

import io.tidemark.index.io.MemoryReader;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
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
        MemoryReader memoryReader = MemoryReader.forMemory(body);
        MemorySegment longs = body.asSlice(offset);
        MemorySegment ints = longs.asSlice(Long.BYTES * LONG_COUNT);
        MemorySegment rangeStarts =
                ints.asSlice(2 * Integer.BYTES, (long) Integer.BYTES * memoryReader.readIntAtIndex(ints, 1));
        int[] starts = new int[(int) (rangeStarts.byteSize() / Integer.BYTES)];
        Arrays.setAll(starts, index -> memoryReader.readIntAtIndex(rangeStarts, index));
        return new BlockFooter(
                memoryReader.readLongAtIndex(longs, 0),
                memoryReader.readLongAtIndex(longs, 1),
                memoryReader.readLongAtIndex(longs, 2),
                memoryReader.readLongAtIndex(longs, 3),
                memoryReader.readLongAtIndex(longs, 4),
                memoryReader.readLongAtIndex(longs, 5),
                memoryReader.readIntAtIndex(ints, 0),
                starts);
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
