package io.tidemark.index.segment;

import com.google.protobuf.ByteString;
import io.tidemark.index.io.Columns;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.apache.lucene.store.IndexOutput;

/**
 * What a hit needs from its row, in one cache line: the commit timestamp, the id's location in the id bytes, and a copy
 * of the id's first 16 bytes.
 */
final class RowHeaders {
    static final int HEADER_BYTES = 32;
    private static final int ID_PREFIX_BYTES = 16;

    private static final int ID_LOCATION_OFFSET = 8;
    private static final int ID_PREFIX_OFFSET = 16;
    private static final int ID_LENGTH_BITS = 16;
    private static final int ID_LENGTH_MASK = (1 << ID_LENGTH_BITS) - 1;

    private final MemorySegment headers;
    private final MemorySegment idBytes;

    RowHeaders(MemorySegment body) {
        headers = RowsSection.ROW_HEADERS.sliceBody(body);
        idBytes = RowsSection.ID_BYTES.sliceBody(body);
    }

    /** Returns the 8 bytes of {@code id} from {@code start} as a little-endian word, padded with zeros. */
    static long readIdWord(byte[] id, int start) {
        long word = 0;
        for (int index = Math.min(id.length, start + Long.BYTES) - 1; index >= start; index--) {
            word = (word << Byte.SIZE) | Byte.toUnsignedLong(id[index]);
        }
        return word;
    }

    static void writeHeader(
            IndexOutput output, long commitTs, long idStart, long idEnd, long firstIdWord, long secondIdWord)
            throws IOException {
        output.writeLong(commitTs);
        output.writeLong((idStart << ID_LENGTH_BITS) | (idEnd - idStart));
        output.writeLong(firstIdWord);
        output.writeLong(secondIdWord);
    }

    int getRowCount() {
        return Math.toIntExact(headers.byteSize() / HEADER_BYTES);
    }

    long getCommitTs(int row) {
        return headers.get(Columns.LONG, (long) HEADER_BYTES * row);
    }

    ByteString getId(int row) {
        long header = (long) HEADER_BYTES * row;
        long location = headers.get(Columns.LONG, header + ID_LOCATION_OFFSET);
        int length = (int) location & ID_LENGTH_MASK;
        boolean isInline = length <= ID_PREFIX_BYTES;
        long start = isInline ? header + ID_PREFIX_OFFSET : location >>> ID_LENGTH_BITS;
        return Columns.copyByteString(isInline ? headers : idBytes, start, start + length);
    }

    int compareId(int row, ByteString id) {
        long header = (long) HEADER_BYTES * row;
        long location = headers.get(Columns.LONG, header + ID_LOCATION_OFFSET);
        int length = (int) location & ID_LENGTH_MASK;
        int commonLength = Math.min(length, id.size());
        for (int index = 0; index < commonLength; index++) {
            byte value = index < ID_PREFIX_BYTES
                    ? headers.get(ValueLayout.JAVA_BYTE, header + ID_PREFIX_OFFSET + index)
                    : idBytes.get(ValueLayout.JAVA_BYTE, (location >>> ID_LENGTH_BITS) + index);
            int order = Byte.compareUnsigned(value, id.byteAt(index));
            if (order != 0) {
                return order;
            }
        }
        return length - id.size();
    }
}
