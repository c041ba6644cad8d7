package io.tidemark.index.keyword.postings;

import io.tidemark.index.io.Columns;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.Objects;

/**
 * Reads native memory by address. A checked read of a {@link MemorySegment} takes about ten instructions unless the compiler can
 * move its checks out of a loop, so a kernel checks its whole tier once, in {@link #getAddress}, and then stays within it.
 */
public final class UncheckedMemory {
    @SuppressWarnings("restricted")
    public static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    private static final ValueLayout.OfChar CHAR = ValueLayout.JAVA_CHAR_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    private UncheckedMemory() {}

    /** Throws unless {@code data}, which is native, has {@code byteCount} bytes from {@code offset}. */
    public static long getAddress(MemorySegment data, long offset, long byteCount) {
        return data.address() + Objects.checkFromIndexSize(offset, byteCount, data.byteSize());
    }

    /** Returns the offset in {@link #ALL}. The mask lets the compiler prove its bounds. */
    public static long toOffset(long address) {
        return address & (-1L >>> 2);
    }

    public static byte readByte(long address) {
        return ALL.get(ValueLayout.JAVA_BYTE, toOffset(address));
    }

    /** Returns element {@code index} of the list at {@code address}. */
    static int readChar(long address, int index) {
        return ALL.get(CHAR, toOffset(address + (long) Character.BYTES * index));
    }

    public static int readInt(long address) {
        return ALL.get(Columns.INT, toOffset(address));
    }

    /** Returns word {@code index} of the bitmap at {@code address}. */
    static long readLong(long address, int index) {
        return ALL.get(Columns.LONG, toOffset(address + (long) Long.BYTES * index));
    }
}
