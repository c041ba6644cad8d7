package io.tidemark.index.stored;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tidemark.index.io.MemoryReader;
import io.tidemark.index.io.PackedColumn;
import io.tidemark.index.io.ScratchArena;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * A byte string for each row: the data, four packed columns, and as {@code long}s their offsets and the number of
 * dictionaries. docs/storage-format.md describes the data. Thread-safe.
 */
public final class ValueColumn {
    /** The location of a compressed value is its block's index above its offset in that block. */
    static final int OFFSET_BITS = 12;

    private static final int PACKED_COLUMN_COUNT = 4;
    private static final ThreadLocal<BlockDecompressor> DECOMPRESSORS = ThreadLocal.withInitial(BlockDecompressor::new);

    final MemoryReader memoryReader;
    final MemorySegment data;
    final PackedColumn locations;
    private final PackedColumn sizes;
    final PackedColumn blockStarts;
    final PackedColumn blockDictionaryStarts;

    /** Zero if the values are not compressed. */
    final long dictionaryCount;

    private final boolean loadsValues;

    /** The dictionaries that were used so far. A race only repeats the work: the record's final fields publish it safely. */
    private @Nullable Dictionary dictionaries;

    @SuppressWarnings("ArrayRecordComponent")
    private record Dictionary(
            long start, byte[] paddedBytes, @Nullable Dictionary next) {}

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
        try (Arena arena = ScratchArena.createConfined()) {
            new ValueColumnWriter(values, compression, output, arena).writeColumn();
        }
    }

    public ByteString getValue(int row) {
        int sizeBytes = getSizeBytes(row);
        long location = locations.getLong(row);
        if (sizeBytes == 0) {
            return ByteString.EMPTY;
        }
        if (dictionaryCount > 0) {
            int offset = getOffset(location);
            return ByteString.copyFrom(
                    DECOMPRESSORS.get().readPrefix(this, getBlock(location), offset + sizeBytes), offset, sizeBytes);
        }
        Objects.checkFromIndexSize(location, sizeBytes, data.byteSize());
        byte[] value = new byte[sizeBytes];
        copyData(location, value, sizeBytes);
        return UnsafeByteOperations.unsafeWrap(value);
    }

    /** Returns the value's uncompressed size. */
    public int getSizeBytes(int row) {
        return sizes.getInt(row);
    }

    /** Returns a reader for one thread, which is fastest for ascending rows. */
    public ValueReader createReader() {
        return new SequentialReader(this, new HashMap<>());
    }

    /** @param decompressors by the start of their dictionary, because the rows of copied inputs interleave */
    record SequentialReader(ValueColumn column, Map<Long, BlockDecompressor> decompressors) implements ValueReader {
        @Override
        public void copyValue(int row, BytesRefBuilder destination) {
            int sizeBytes = column.getSizeBytes(row);
            long location = column.locations.getLong(row);
            if (sizeBytes == 0) {
                destination.clear();
            } else if (column.dictionaryCount == 0) {
                // The next rows are in the same block of the file.
                column.memoryReader.copyRange(column.data, location, location + sizeBytes, destination);
            } else {
                int block = getBlock(location);
                int offset = getOffset(location);
                byte[] values = decompressors
                        .computeIfAbsent(column.blockDictionaryStarts.getLong(block), _ -> new BlockDecompressor())
                        .readBlock(column, block, offset + sizeBytes);
                destination.copyBytes(values, offset, sizeBytes);
            }
        }
    }

    private static int getBlock(long location) {
        return (int) (location >>> OFFSET_BITS);
    }

    private static int getOffset(long location) {
        return (int) location & ((1 << OFFSET_BITS) - 1);
    }

    /** Returns the block's dictionary for {@link Lz4Decoder}. */
    byte[] getDictionary(int block) {
        long start = blockDictionaryStarts.getLong(block);
        for (Dictionary dictionary = dictionaries; dictionary != null; dictionary = dictionary.next()) {
            if (dictionary.start() == start) {
                return dictionary.paddedBytes();
            }
        }
        byte[] header = new byte[Short.BYTES];
        copyData(start, header, header.length);
        int sizeBytes = Short.toUnsignedInt((short) BitUtil.VH_LE_SHORT.get(header, 0));
        byte[] paddedBytes = new byte[sizeBytes + Lz4Decoder.PADDING_BYTES];
        copyData(start + Short.BYTES, paddedBytes, sizeBytes);
        dictionaries = new Dictionary(start, paddedBytes, dictionaries);
        return paddedBytes;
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
