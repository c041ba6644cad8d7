package io.tidemark.index.vector;

import io.tidemark.index.io.Columns;
import java.lang.foreign.MemorySegment;
import java.util.Objects;

/**
 * Lets a kernel check a segment once, not at each load. The compiler shares one type profile among all of the process's
 * segments, so it otherwise tests the bounds, the owner thread and the liveness for every vector.
 *
 * <p>Until a search returns, its {@link SourceRows} and layouts keep each segment reachable, and its snapshot keeps it open.
 */
final class NativeMemory {
    /** A constant, so that its checks are removed for an address that is ANDed with {@link #ADDRESS_MASK}. */
    @SuppressWarnings("restricted")
    static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    static final long ADDRESS_MASK = (1L << 62) - 1;

    private NativeMemory() {}

    /** Replaces each of {@code indexes[start, end)} with that element of {@code ints}. */
    static void gatherInts(MemorySegment ints, int[] indexes, int start, int end) {
        long address = getAddress(ints, 0, ints.byteSize());
        int length = (int) (ints.byteSize() / Integer.BYTES);
        for (int i = start; i < end; i++) {
            long offset = (long) Objects.checkIndex(indexes[i], length) * Integer.BYTES;
            indexes[i] = ALL.get(Columns.INT, (address + offset) & ADDRESS_MASK);
        }
    }

    /** Returns the address in {@link #ALL} of bytes [offset, offset + length) of an open, native {@code segment}. */
    static long getAddress(MemorySegment segment, long offset, long length) {
        if (!segment.isNative() || !segment.scope().isAlive()) {
            throw new IllegalStateException("segment is closed or not native: " + segment);
        }
        return segment.address() + Objects.checkFromIndexSize(offset, length, segment.byteSize());
    }
}
