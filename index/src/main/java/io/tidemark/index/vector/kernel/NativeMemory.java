package io.tidemark.index.vector.kernel;

import io.tidemark.index.io.Columns;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/**
 * Lets a loop check a segment once, not at each load. The compiler shares one type profile among all of the process's
 * segments, so it otherwise tests the bounds, the owner thread and the liveness for every vector.
 */
public final class NativeMemory {
    /** A constant, so that its checks are removed for an address that is ANDed with {@link #ADDRESS_MASK}. */
    @SuppressWarnings("restricted")
    static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    static final long ADDRESS_MASK = (1L << 62) - 1;

    private NativeMemory() {}

    /** Returns the address of an open, native {@code segment}. The caller keeps it reachable and open while it uses the address. */
    public static long getAddress(MemorySegment segment) {
        if (!segment.isNative() || !segment.scope().isAlive()) {
            throw new IllegalStateException("segment is closed or not native: " + segment);
        }
        return segment.address();
    }

    public static int getInt(long address) {
        return ALL.get(Columns.INT, address & ADDRESS_MASK);
    }

    public static long getLong(long address) {
        return ALL.get(Columns.LONG, address & ADDRESS_MASK);
    }

    public static void setByte(long address, byte value) {
        ALL.set(ValueLayout.JAVA_BYTE, address & ADDRESS_MASK, value);
    }

    public static byte getByte(long address) {
        return ALL.get(ValueLayout.JAVA_BYTE, address & ADDRESS_MASK);
    }
}
