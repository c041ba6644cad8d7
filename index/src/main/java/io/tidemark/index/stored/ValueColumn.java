package io.tidemark.index.stored;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tidemark.index.io.BlockVerifier;
import io.tidemark.index.io.PackedColumn;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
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

    private final long id = NEXT_ID.getAndIncrement();

    final BlockVerifier verifier;
    final MemorySegment data;
    final PackedColumn locations;
    private final PackedColumn sizes;
    final PackedColumn blockStarts;
    final PackedColumn blockDictionaryStarts;

    /** Zero if the values are not compressed. */
    final long dictionaryCount;

    public ValueColumn(MemorySegment content) {
        BlockVerifier verifier = BlockVerifier.forMemory(content);
        this.verifier = verifier;
        MemorySegment trailer = content.asSlice(content.byteSize() - Long.BYTES * (PACKED_COLUMN_COUNT + 1L));
        IntFunction<PackedColumn> opener =
                index -> PackedColumn.openExactColumn(content.asSlice(verifier.readLongAtIndex(trailer, index)));
        data = content.asSlice(0, verifier.readLongAtIndex(trailer, 0));
        locations = opener.apply(0);
        sizes = opener.apply(1);
        blockStarts = opener.apply(2);
        blockDictionaryStarts = opener.apply(3);
        dictionaryCount = verifier.readLongAtIndex(trailer, PACKED_COLUMN_COUNT);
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
        } else if (dictionaryCount == 0) {
            verifier.copyRange(data, location, location + sizeBytes, destination);
        } else {
            int block = (int) (location >>> OFFSET_BITS);
            int offset = (int) location & ((1 << OFFSET_BITS) - 1);
            BlockDecompressor.forDictionary(id, verifier, data, blockDictionaryStarts.getLong(block))
                    .copyValue(
                            verifier, data, blockStarts.getLong(block), offset, sizeBytes, isSequential, destination);
        }
    }
}
