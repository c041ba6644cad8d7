package io.tidemark.index.attribute;

import io.tidemark.index.io.Columns;
import io.tidemark.index.io.MemoryReader;
import io.tidemark.index.io.ProtectedRead;
import io.tidemark.index.memory.Prefetcher;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Objects;
import org.apache.lucene.store.IndexOutput;

/**
 * Unsigned numbers of 1 to 4 or of 8 bytes in native memory. An access checks its index and its block, but not that the memory is
 * still open. A query's snapshot or a writer's arena keeps it open.
 */
public final class UnsignedColumn {
    /** A whole word can be read at any number and at the end, so this many bytes must follow the column. */
    static final int PADDING_BYTES = Long.BYTES;

    /** A constant, so that its checks are removed for an address that is ANDed with {@link #ADDRESS_MASK}. */
    @SuppressWarnings("restricted")
    static final MemorySegment MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    static final long ADDRESS_MASK = -1L >>> 2;

    private static final int COPY_BUFFER_BYTES = 1 << 14;

    private final MemorySegment data;
    private final MemoryReader memoryReader;
    private final long address;
    private final long size;
    private final int widthBytes;
    private final long mask;

    /** Opens the column at the start of {@code memory}. */
    UnsignedColumn(MemorySegment memory, long size, int widthBytes) {
        if (!memory.isNative() || size < 0) {
            throw new IllegalArgumentException("Cannot open a column of " + size + " numbers in " + memory);
        }
        data = memory.asSlice(0, Math.multiplyExact(size, widthBytes) + PADDING_BYTES);
        memoryReader = MemoryReader.forMemory(data);
        address = data.address();
        this.size = size;
        this.widthBytes = widthBytes;
        mask = -1L >>> (Long.SIZE - Byte.SIZE * widthBytes);
    }

    /** Returns a column of zeros. */
    static UnsignedColumn allocateColumn(Arena arena, long size, int widthBytes) {
        return new UnsignedColumn(arena.allocate(size * widthBytes + PADDING_BYTES), size, widthBytes);
    }

    /** {@code maxValue} must have at most 32 bits. */
    static int computeWidthBytes(long maxValue) {
        Objects.checkIndex(maxValue, 1L << Integer.SIZE);
        return Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(maxValue | 1), Byte.SIZE);
    }

    long size() {
        return size;
    }

    public int getWidthBytes() {
        return widthBytes;
    }

    /** {@code wordAddress} must be in or at the end of a range that {@link #getRangeAddress} has checked. */
    public static long readWord(long wordAddress) {
        return MEMORY.get(Columns.LONG, wordAddress & ADDRESS_MASK);
    }

    /** Returns a number with the following bytes above it. */
    public long getWord(long index) {
        return memoryReader.readLong(data, Objects.checkIndex(index, size) * widthBytes);
    }

    long getLong(long index) {
        return getWord(index) & mask;
    }

    public int getInt(long index) {
        return (int) getLong(index);
    }

    /** Reads the numbers at {@code indexes[0, count)}. The loop is short, so that many cache misses overlap. */
    void gatherValues(long[] indexes, long[] values, int count) {
        gatherWords(indexes, values, count, mask);
    }

    /** As {@link #gatherValues}, with the following bytes above each number. */
    void gatherWords(long[] indexes, long[] words, int count) {
        gatherWords(indexes, words, count, -1L);
    }

    private void gatherWords(long[] indexes, long[] words, int count, long wordMask) {
        // A checked read has so many instructions that few of its misses overlap.
        int checksum = 0;
        for (int i = 0; i < count; i++) {
            checksum += MEMORY.get(ValueLayout.JAVA_BYTE, getAddress(indexes[i]));
        }
        Prefetcher.getForThread().keepResult(checksum);
        for (int i = 0; i < count; i++) {
            words[i] = getWord(indexes[i]) & wordMask;
        }
    }

    void setValue(long index, long value) {
        long target = getAddress(index);
        if (widthBytes == Long.BYTES) {
            MEMORY.set(Columns.LONG, target, value);
        } else if (widthBytes == 1) {
            MEMORY.set(ValueLayout.JAVA_BYTE, target, (byte) value);
        } else {
            // The two stores overlap unless the width is 4.
            int offset = widthBytes - Short.BYTES;
            MEMORY.set(Columns.SHORT, target, (short) value);
            MEMORY.set(Columns.SHORT, (target + offset) & ADDRESS_MASK, (short) (value >>> (Byte.SIZE * offset)));
        }
    }

    /** Adds {@code increment} to a number of 8 bytes, and returns its previous value. */
    long getAndAdd(long index, long increment) {
        long target = getAddress(index);
        long value = MEMORY.get(Columns.LONG, target);
        MEMORY.set(Columns.LONG, target, value + increment);
        return value;
    }

    private long getAddress(long index) {
        return (address + Objects.checkIndex(index, size) * widthBytes) & ADDRESS_MASK;
    }

    /** Returns the address in {@link #MEMORY} of {@code count} numbers from {@code index}, for the thread's {@link ProtectedRead}. */
    public long getRangeAddress(long index, long count) {
        long offset = Objects.checkFromIndexSize(index, count, size) * widthBytes;
        memoryReader.loadRange(data, offset, count * widthBytes + PADDING_BYTES);
        return address + offset;
    }

    /** Returns number {@code index} of a range that {@link #getRangeAddress} has checked. */
    public int getUncheckedInt(long rangeAddress, int index) {
        return MEMORY.get(Columns.INT, (rangeAddress + (long) index * widthBytes) & ADDRESS_MASK) & (int) mask;
    }

    /** Returns the index of the first number that is at least {@code value} in the ascending [start, end), or {@code end}. */
    long findLowerBound(long start, long end, long value) {
        long low = start;
        for (long count = end - start; count > 0; count >>>= 1) {
            low += ((getLong(low + (count >>> 1)) - value) >> 63) & ((count + 1) >>> 1);
        }
        return low;
    }

    void prefetchRange(long index, int count, Prefetcher prefetcher) {
        prefetcher.addRange(data, index * widthBytes, count * widthBytes);
    }

    /** Copies {@code count} numbers of 8 bytes from {@code index}. */
    void copyLongs(long index, long[] destination, int count) {
        try (var _ = ProtectedRead.beginRead()) {
            memoryReader.loadRange(data, index * Long.BYTES, (long) count * Long.BYTES);
            MemorySegment.copy(data, Columns.LONG, index * Long.BYTES, destination, 0, count);
        }
    }

    void writeTo(IndexOutput output) throws IOException {
        long sizeBytes = size * widthBytes;
        byte[] buffer = new byte[(int) Math.min(COPY_BUFFER_BYTES, sizeBytes)];
        for (long offset = 0; offset < sizeBytes; offset += buffer.length) {
            int length = (int) Math.min(buffer.length, sizeBytes - offset);
            memoryReader.copyBytes(data, offset, buffer, length);
            output.writeBytes(buffer, length);
        }
    }
}
