package io.tidemark.index.io;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Objects;
import org.apache.lucene.util.BytesRefBuilder;

/**
 * Reads memory that may belong to a {@link ResidentFile}, which can throw {@link DamagedBlockException} from any method. This class
 * itself reads ordinary memory. Each {@code data} parameter is a slice of the same file as that of {@link #forMemory}. Thread-safe.
 */
public sealed class MemoryReader permits ResidentFile {
    private static final MemoryReader ORDINARY = new MemoryReader();

    MemoryReader() {}

    public static MemoryReader forMemory(MemorySegment data) {
        ResidentFile file = ResidentFile.findFile(data);
        return file == null ? ORDINARY : file;
    }

    /** Makes {@code length} bytes from {@code offset} readable in place, until the thread's {@link ProtectedRead} ends. */
    public void loadRange(MemorySegment data, long offset, long length) {}

    public long readLong(MemorySegment data, long offset) {
        return data.get(Columns.LONG, offset);
    }

    public int readInt(MemorySegment data, long offset) {
        return data.get(Columns.INT, offset);
    }

    public final long readLongAtIndex(MemorySegment data, long index) {
        return readLong(data, Long.BYTES * index);
    }

    public final int readIntAtIndex(MemorySegment data, long index) {
        return readInt(data, Integer.BYTES * index);
    }

    public final byte[] copyRange(MemorySegment data, long start, long end) {
        Objects.checkFromToIndex(start, end, data.byteSize());
        byte[] bytes = new byte[Math.toIntExact(end - start)];
        copyBytes(data, start, bytes, bytes.length);
        return bytes;
    }

    /** Replaces the content of {@code destination} with bytes [start, end) of {@code data}. */
    public final void copyRange(MemorySegment data, long start, long end, BytesRefBuilder destination) {
        Objects.checkFromToIndex(start, end, data.byteSize());
        destination.growNoCopy(Math.toIntExact(end - start));
        destination.setLength((int) (end - start));
        copyBytes(data, start, destination.bytes(), destination.length());
    }

    /** Copies {@code length} bytes to the start of {@code destination}. */
    public final void copyBytes(MemorySegment data, long offset, byte[] destination, int length) {
        copyBytes(data, offset, destination, 0, length);
    }

    public void copyBytes(MemorySegment data, long offset, byte[] destination, int destinationOffset, int length) {
        MemorySegment.copy(data, ValueLayout.JAVA_BYTE, offset, destination, destinationOffset, length);
    }

    /** As {@link #copyBytes}, for bytes that are rarely read again. Unless the whole file is resident, each call reads and verifies it. */
    public void copyWithoutLoading(MemorySegment data, long offset, byte[] destination, int length) {
        copyBytes(data, offset, destination, length);
    }
}
