package io.tidemark.index.io;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.apache.lucene.util.BytesRefBuilder;

/** Reads arrays in the little-endian order that Lucene's {@code IndexOutput} writes. */
public final class Columns {
    public static final ValueLayout.OfShort SHORT = ValueLayout.JAVA_SHORT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    public static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    public static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    private Columns() {}

    public static int getInt(MemorySegment column, long index) {
        return column.getAtIndex(INT, index);
    }

    public static long getLong(MemorySegment column, long index) {
        return column.getAtIndex(LONG, index);
    }

    public static int countLongs(MemorySegment column) {
        return Math.toIntExact(column.byteSize() / Long.BYTES);
    }

    public static byte[] copyBytes(MemorySegment data, long start, long end) {
        Objects.checkFromToIndex(start, end, data.byteSize());
        byte[] bytes = new byte[Math.toIntExact(end - start)];
        MemorySegment.copy(data, ValueLayout.JAVA_BYTE, start, bytes, 0, bytes.length);
        return bytes;
    }

    /** Replaces the content of {@code destination} with bytes [start, end) of {@code data}. */
    public static void copyBytes(MemorySegment data, long start, long end, BytesRefBuilder destination) {
        Objects.checkFromToIndex(start, end, data.byteSize());
        destination.growNoCopy(Math.toIntExact(end - start));
        destination.setLength((int) (end - start));
        MemorySegment.copy(data, ValueLayout.JAVA_BYTE, start, destination.bytes(), 0, destination.length());
    }

    /** Returns the same memory and scope in the class of allocated memory, so that accesses see only one class. */
    @SuppressWarnings("restricted")
    public static MemorySegment viewAsNative(MemorySegment mapped) {
        return mapped.reinterpret(mapped.byteSize());
    }

    public static ByteString copyByteString(MemorySegment data, long start, long end) {
        return UnsafeByteOperations.unsafeWrap(copyBytes(data, start, end));
    }

    /** Returns the first index in [start, end) that satisfies a monotonic {@code predicate}, or {@code end}. */
    public static int findFirst(int start, int end, IntPredicate predicate) {
        int low = start;
        int high = end;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (predicate.test(middle)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }
}
