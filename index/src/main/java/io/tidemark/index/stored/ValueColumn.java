package io.tidemark.index.stored;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tidemark.index.io.MemoryReader;
import io.tidemark.index.io.PackedColumn;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.BytesRefBuilder;

/**
 * A byte string for each row: the data, four packed columns, and as {@code long}s their offsets and the number of
 * dictionaries. docs/storage-format.md describes the data. Thread-safe.
 */
public final class ValueColumn implements ValueReader {
    /** The location of a compressed value is its block's index above its offset in that block. */
    static final int OFFSET_BITS = 12;

    private static final int PACKED_COLUMN_COUNT = 4;
    private static final AtomicLong NEXT_ID = new AtomicLong();

    final long id = NEXT_ID.getAndIncrement();

    final MemoryReader memoryReader;
    final MemorySegment data;
    final PackedColumn locations;
    private final PackedColumn sizes;
    final PackedColumn blockStarts;
    final PackedColumn blockDictionaryStarts;

    /** Zero if the values are not compressed. */
    final long dictionaryCount;

    private final boolean loadsValues;

    public ValueColumn(MemorySegment content) {
        this(content, /* loadsValues= */ true);
    }

    /** @param loadsValues false if a value is rarely read twice, so that it is not worth resident memory */
    ValueColumn(MemorySegment content, boolean loadsValues) {
        this.loadsValues = loadsValues;
        MemoryReader memoryReader = MemoryReader.forMemory(content);
        this.memoryReader = memoryReader;
        MemorySegment trailer = content.asSlice(content.byteSize() - Long.BYTES * (PACKED_COLUMN_COUNT + 1L));
        IntFunction<PackedColumn> opener =
                index -> PackedColumn.openColumn(content.asSlice(memoryReader.readLongAtIndex(trailer, index)));
        data = content.asSlice(0, memoryReader.readLongAtIndex(trailer, 0));
        locations = opener.apply(0);
        sizes = opener.apply(1);
        blockStarts = opener.apply(2);
        blockDictionaryStarts = opener.apply(3);
        dictionaryCount = memoryReader.readLongAtIndex(trailer, PACKED_COLUMN_COUNT);
    }

    public static void writeColumn(MergedValues values, Compression compression, IndexOutput output)
            throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            new ValueColumnWriter(values, compression, output, arena).writeColumn();
        }
    }

    public ByteString getValue(int row) {
        BytesRefBuilder value = new BytesRefBuilder();
        readValue(row, /* isSequential= */ false, value);
        return value.length() == 0
                ? ByteString.EMPTY
                : UnsafeByteOperations.unsafeWrap(value.bytes(), 0, value.length());
    }

    /** Returns the value's uncompressed size. */
    public int getSizeBytes(int row) {
        return sizes.getInt(row);
    }

    /** Fastest for ascending rows. */
    @Override
    public void copyValue(int row, BytesRefBuilder destination) {
        readValue(row, /* isSequential= */ true, destination);
    }

    private void readValue(int row, boolean isSequential, BytesRefBuilder destination) {
        int sizeBytes = getSizeBytes(row);
        long location = locations.getLong(row);
        if (sizeBytes == 0) {
            destination.clear();
        } else if (dictionaryCount == 0 && isSequential) {
            // The next rows are in the same block.
            memoryReader.copyRange(data, location, location + sizeBytes, destination);
        } else if (dictionaryCount == 0) {
            Objects.checkFromIndexSize(location, sizeBytes, data.byteSize());
            destination.growNoCopy(sizeBytes);
            destination.setLength(sizeBytes);
            copyData(location, destination.bytes(), sizeBytes);
        } else {
            int block = (int) (location >>> OFFSET_BITS);
            int offset = (int) location & ((1 << OFFSET_BITS) - 1);
            BlockDecompressor.forDictionary(this, blockDictionaryStarts.getLong(block))
                    .copyValue(this, block, offset, sizeBytes, isSequential, destination);
        }
    }

    /** Returns the start of the next block. A dictionary can precede it. */
    long getBlockLimit(int block) {
        return block + 1 < blockStarts.size() ? blockStarts.getLong(block + 1) : data.byteSize();
    }

    void copyData(long offset, byte[] destination, int length) {
        if (loadsValues) {
            memoryReader.copyBytes(data, offset, destination, length);
        } else {
            memoryReader.copyWithoutLoading(data, offset, destination, length);
        }
    }
}
