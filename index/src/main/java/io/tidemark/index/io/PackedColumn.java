package io.tidemark.index.io;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.function.IntToLongFunction;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.BitUtil;

/**
 * Longs stored as their distances from a straight line, in 0 to 8 bytes each. The identity and a constant take no space,
 * and a read is one load through a {@link MemoryReader}.
 */
public final class PackedColumn {
    /** The base and the slope as longs, then the size and the width as ints. */
    private static final int HEADER_BYTES = 24;

    private static final int SLOPE_FRACTION_BITS = 16;
    private static final int BUFFER_BYTES = 4096;

    private final MemorySegment data;
    private final MemoryReader memoryReader;
    private final long base;
    private final long slope;
    private final int size;
    private final int widthBytes;
    private final long mask;

    private PackedColumn(MemorySegment column) {
        memoryReader = MemoryReader.forMemory(column);
        data = column.asSlice(HEADER_BYTES);
        base = memoryReader.readLong(column, 0);
        slope = memoryReader.readLong(column, Long.BYTES);
        size = memoryReader.readInt(column, 2 * Long.BYTES);
        widthBytes = memoryReader.readInt(column, 2 * Long.BYTES + Integer.BYTES);
        if (size < 0 || widthBytes < 0 || widthBytes > Long.BYTES || (long) size * widthBytes > data.byteSize()) {
            throw new IllegalArgumentException("A column of " + size + " values of " + widthBytes
                    + " bytes does not fit into " + data.byteSize() + " bytes");
        }
        mask = widthBytes == 0 ? 0 : -1L >>> (Long.SIZE - Byte.SIZE * widthBytes);
    }

    /** Opens the column at the start of {@code data}. */
    public static PackedColumn openColumn(MemorySegment data) {
        return new PackedColumn(data);
    }

    /** @param isAscending true to fit a line through the first and the last value; the result is exact either way */
    public static void writeColumn(int size, IntToLongFunction values, boolean isAscending, IndexOutput output)
            throws IOException {
        long slope = isAscending && size > 1
                ? ((values.applyAsLong(size - 1) - values.applyAsLong(0)) << SLOPE_FRACTION_BITS) / (size - 1)
                : 0;
        long minimum = size == 0 ? 0 : values.applyAsLong(0);
        long maximum = minimum;
        for (int index = 1; index < size; index++) {
            long distance = values.applyAsLong(index) - computeRise(slope, index);
            minimum = Math.min(minimum, distance);
            maximum = Math.max(maximum, distance);
        }
        int widthBytes = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum), Byte.SIZE);
        output.writeLong(minimum);
        output.writeLong(slope);
        output.writeInt(size);
        output.writeInt(widthBytes);
        byte[] buffer = new byte[BUFFER_BYTES + Long.BYTES];
        int length = 0;
        for (int index = 0; widthBytes > 0 && index < size; index++) {
            BitUtil.VH_LE_LONG.set(buffer, length, values.applyAsLong(index) - computeRise(slope, index) - minimum);
            length += widthBytes;
            if (length >= BUFFER_BYTES) {
                output.writeBytes(buffer, length);
                length = 0;
            }
        }
        output.writeBytes(buffer, length);
        // The last value is read as a long too.
        output.writeLong(0);
    }

    private static long computeRise(long slope, int index) {
        return (slope * index) >> SLOPE_FRACTION_BITS;
    }

    public int size() {
        return size;
    }

    public long getLong(int index) {
        return base + computeRise(slope, index) + (readWord((long) index * widthBytes) & mask);
    }

    private long readWord(long offset) {
        return widthBytes == 0 ? 0 : memoryReader.readLong(data, offset);
    }

    public int getInt(int index) {
        return (int) getLong(index);
    }
}
