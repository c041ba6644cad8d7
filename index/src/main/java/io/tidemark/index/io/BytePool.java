package io.tidemark.index.io;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;
import org.apache.lucene.util.BytesRefBuilder;

/**
 * Append-only values in a few arrays on the heap, so that the garbage collector does not copy them one by one. One thread
 * appends; any thread may read a value whose handle was safely published.
 */
public final class BytePool {
    // A handle has the page, the offset and the length, from its high bits to its low ones.
    private static final int LENGTH_BITS = 30;
    private static final int OFFSET_BITS = 16;
    private static final int MAX_PAGE_BYTES = 1 << OFFSET_BITS;
    private static final int FIRST_PAGE_BYTES = 128;

    private volatile byte[][] pages = {new byte[FIRST_PAGE_BYTES]};
    private int page;
    private int offset;

    /** Returns the handle of a copy of {@code value}. */
    public long appendValue(ByteString value) {
        if (value.size() >= 1 << LENGTH_BITS) {
            throw new IllegalArgumentException("value has " + value.size() + " bytes; the limit is 1 GiB");
        }
        if (value.isEmpty()) {
            return 0;
        }
        if (value.size() > pages[page].length - offset) {
            addPage(Math.max(value.size(), (int) Math.min(MAX_PAGE_BYTES, 2L * pages[page].length)));
        }
        value.copyTo(pages[page], offset);
        long handle = ((long) page << (OFFSET_BITS + LENGTH_BITS)) | ((long) offset << LENGTH_BITS) | value.size();
        offset += value.size();
        return handle;
    }

    private void addPage(int sizeBytes) {
        byte[][] grown = ++page < pages.length ? pages : Arrays.copyOf(pages, 2 * page);
        grown[page] = new byte[sizeBytes];
        pages = grown;
        offset = 0;
    }

    public static int getLength(long handle) {
        return (int) handle & ((1 << LENGTH_BITS) - 1);
    }

    private static int getOffset(long handle) {
        return (int) (handle >>> LENGTH_BITS) & (MAX_PAGE_BYTES - 1);
    }

    private byte[] getPage(long handle) {
        return pages[(int) (handle >>> (OFFSET_BITS + LENGTH_BITS))];
    }

    /** Returns a view, which keeps its page alive. */
    public ByteString getValue(long handle) {
        return UnsafeByteOperations.unsafeWrap(getPage(handle), getOffset(handle), getLength(handle));
    }

    public byte[] copyValue(long handle) {
        return Arrays.copyOfRange(getPage(handle), getOffset(handle), getOffset(handle) + getLength(handle));
    }

    public void copyValue(long handle, BytesRefBuilder destination) {
        destination.copyBytes(getPage(handle), getOffset(handle), getLength(handle));
    }

    /** Compares unsigned bytes. */
    public int compareValues(long left, long right) {
        return Arrays.compareUnsigned(
                getPage(left),
                getOffset(left),
                getOffset(left) + getLength(left),
                getPage(right),
                getOffset(right),
                getOffset(right) + getLength(right));
    }

    /** Compares unsigned bytes. */
    public int compareValue(long handle, ByteString other) {
        byte[] bytes = getPage(handle);
        int start = getOffset(handle);
        for (int index = 0, length = Math.min(getLength(handle), other.size()); index < length; index++) {
            int order = Byte.compareUnsigned(bytes[start + index], other.byteAt(index));
            if (order != 0) {
                return order;
            }
        }
        return getLength(handle) - other.size();
    }

    public boolean hasValue(long handle, byte[] value) {
        return Arrays.equals(
                getPage(handle), getOffset(handle), getOffset(handle) + getLength(handle), value, 0, value.length);
    }
}
