package io.tidemark.index.stored;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tidemark.index.io.Columns;
import io.tidemark.index.io.NativeLongList;
import io.tidemark.index.io.PackedColumn;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Objects;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * A byte string for each row: records, a dictionary of {@link SymbolTable} entries, a column of the records' offsets, and
 * the {@code long} offsets of the last two. A record is the value's length as a varint and its {@link SymbolCodes}, or the
 * value itself if that is no longer. An empty value has an empty record. Thread-safe.
 */
public final class ValueColumn implements ValueReader {
    private static final int TRAILER_BYTES = 2 * Long.BYTES;
    private static final long VARINT_CONTINUATION_BITS = 0x8080808080808080L;

    private final MemorySegment data;
    private final MemorySegment dictionary;
    private final PackedColumn offsets;

    public ValueColumn(MemorySegment data) {
        this.data = data;
        MemorySegment trailer = data.asSlice(data.byteSize() - TRAILER_BYTES);
        dictionary = data.asSlice(0, Columns.getLong(trailer, 1)).asSlice(Columns.getLong(trailer, 0));
        offsets = PackedColumn.openColumn(data.asSlice(Columns.getLong(trailer, 1)));
    }

    /** @param splitter null to write the values uncompressed */
    public static void writeColumn(MergedValues values, @Nullable SymbolSplitter splitter, IndexOutput output)
            throws IOException {
        SymbolEncoder encoder = splitter == null ? null : new SymbolEncoder(values, splitter);
        long start = output.getFilePointer();
        BytesRefBuilder content = new BytesRefBuilder();
        try (Arena arena = Arena.ofConfined()) {
            NativeLongList offsets = new NativeLongList(arena);
            offsets.add(0);
            for (int row = 0; row < values.rowCount(); row++) {
                writeRecord(values, row, encoder, content, output);
                offsets.add(output.getFilePointer() - start);
            }
            long dictionaryStart = output.alignFilePointer(SymbolTable.ENTRY_BYTES) - start;
            if (encoder != null) {
                encoder.writeDictionary(output);
            }
            long offsetsStart = output.getFilePointer() - start;
            PackedColumn.writeColumn(offsets.size(), offsets::get, /* isAscending= */ true, output);
            output.writeLong(dictionaryStart);
            output.writeLong(offsetsStart);
        }
    }

    private static void writeRecord(
            ValueReader values, int row, @Nullable SymbolEncoder encoder, BytesRefBuilder content, IndexOutput output)
            throws IOException {
        int sizeBytes = encoder == null ? 0 : encoder.encodeRow(row, content);
        if (content.length() >= sizeBytes) {
            values.copyValue(row, content);
            sizeBytes = content.length();
        }
        if (sizeBytes > 0) {
            output.writeVInt(sizeBytes);
            output.writeBytes(content.bytes(), content.length());
        }
    }

    int getSymbolCount() {
        return (int) (dictionary.byteSize() / SymbolTable.ENTRY_BYTES);
    }

    long getLowWord(int symbolIndex) {
        return Columns.getLong(dictionary, 2L * symbolIndex);
    }

    long getHighWord(int symbolIndex) {
        return Columns.getLong(dictionary, 2L * symbolIndex + 1);
    }

    /** Copies the row's record without its length, which it returns. */
    int copyContent(int row, BytesRefBuilder destination) {
        long start = offsets.getLong(row);
        long end = offsets.getLong(row + 1);
        long header = data.get(Columns.LONG, start);
        Columns.copyBytes(data, Math.min(end, start + measureVarint(header)), end, destination);
        return start == end ? 0 : decodeVarint(header);
    }

    public ByteString getValue(int row) {
        BytesRefBuilder value = new BytesRefBuilder();
        copyValue(row, value);
        return value.length() == 0
                ? ByteString.EMPTY
                : UnsafeByteOperations.unsafeWrap(value.bytes(), 0, value.length());
    }

    /** Returns the value's uncompressed size, without decoding it. */
    public int getSizeBytes(int row) {
        long start = offsets.getLong(row);
        return start == offsets.getLong(row + 1) ? 0 : decodeVarint(data.get(Columns.LONG, start));
    }

    @Override
    public void copyValue(int row, BytesRefBuilder destination) {
        long start = offsets.getLong(row);
        long end = offsets.getLong(row + 1);
        if (start == end) {
            destination.clear();
            return;
        }
        long header = data.get(Columns.LONG, start);
        int sizeBytes = decodeVarint(header);
        start += measureVarint(header);
        if (end - start == sizeBytes) {
            Columns.copyBytes(data, start, end, destination);
            return;
        }
        // A malformed record must not cause a large allocation.
        Objects.checkFromToIndex(start, end, data.byteSize());
        Objects.checkIndex(sizeBytes, SymbolTable.ENTRY_BYTES * (end - start));
        destination.growNoCopy(sizeBytes + SymbolTable.ENTRY_BYTES);
        destination.setLength(decodeSymbols(start, end, destination.bytes()));
        if (destination.length() != sizeBytes) {
            throw new IllegalStateException(
                    "Row " + row + " decodes to " + destination.length() + " bytes, expected " + sizeBytes);
        }
    }

    private static int measureVarint(long bytes) {
        return Long.numberOfTrailingZeros(~bytes & VARINT_CONTINUATION_BITS) / Byte.SIZE + 1;
    }

    private static int decodeVarint(long bytes) {
        int value = 0;
        for (int index = measureVarint(bytes) - 1; index >= 0; index--) {
            value = (value << 7) | ((int) (bytes >>> (Byte.SIZE * index)) & 0x7F);
        }
        return value;
    }

    /** Copies 16 bytes for each symbol, of which the next symbol overwrites the excess. */
    private int decodeSymbols(long start, long end, byte[] bytes) {
        int length = 0;
        for (long position = start; position < end; ) {
            int code = data.get(Columns.INT, position);
            long low;
            long high;
            int symbolLength = code & 0xFF;
            if (symbolLength < SymbolCodes.FIRST_CODE) {
                low = data.get(Columns.LONG, position + 1);
                high = data.get(Columns.LONG, position + 1 + Long.BYTES);
                position += 1 + symbolLength;
            } else {
                int symbolIndex = SymbolCodes.decodeIndex(code);
                low = getLowWord(symbolIndex);
                high = getHighWord(symbolIndex);
                symbolLength = SymbolTable.getLength(high);
                position += SymbolCodes.getLength(code);
            }
            BitUtil.VH_LE_LONG.set(bytes, length, low);
            BitUtil.VH_LE_LONG.set(bytes, length + Long.BYTES, high);
            length += symbolLength;
        }
        return length;
    }
}
