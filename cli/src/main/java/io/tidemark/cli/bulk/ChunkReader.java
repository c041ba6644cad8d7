package io.tidemark.cli.bulk;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.tidemark.api.proto.Operation;
import io.tidemark.index.io.Columns;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Random access to the content of a {@link Chunk}. Thread-safe. */
record ChunkReader(Chunk chunk, ByteBuffer content) {
    /** One input row, whose operation stays outside the heap until it is read. Rows of one id apply by input, and then by sequence. */
    record Row(int inputIndex, long sequence, long commitTs, ByteBuffer message) {
        Operation readOperation() throws IOException {
            byte[] bytes = new byte[message.capacity()];
            message.get(0, bytes);
            CodedInputStream input = UnsafeByteOperations.unsafeWrap(bytes).newCodedInput();
            input.enableAliasing(true);
            return Operation.parseFrom(input);
        }
    }

    int getRowCount() {
        return chunk.rowCount();
    }

    byte[] readId(int row) {
        int offset = getOffset(row);
        byte[] id = new byte[content.getShort(offset)];
        content.get(offset + Short.BYTES, id);
        return id;
    }

    /** Returns the first row whose id is at least {@code id}, or the row count. */
    int findFirstRow(byte[] id) {
        return Columns.findFirst(0, getRowCount(), row -> Arrays.compareUnsigned(readId(row), id) >= 0);
    }

    int getRowBytes(int row) {
        return getOffset(row + 1) - getOffset(row);
    }

    Row readRow(int row) {
        int offset = getOffset(row);
        offset += Short.BYTES + content.getShort(offset);
        int messageOffset = offset + 2 * Long.BYTES;
        return new Row(
                chunk.inputIndex(),
                content.getLong(offset),
                content.getLong(offset + Long.BYTES),
                content.slice(messageOffset, getOffset(row + 1) - messageOffset));
    }

    private int getOffset(int row) {
        int tableOffset = chunk.sizeBytes() - Integer.BYTES * getRowCount();
        return row == getRowCount() ? tableOffset : content.getInt(tableOffset + Integer.BYTES * row);
    }
}
