package io.tidemark.index.attribute;

import io.tidemark.index.io.PackedColumn;
import java.io.IOException;
import org.apache.lucene.store.ByteArrayDataOutput;
import org.apache.lucene.store.IndexOutput;

/**
 * Writes consecutive parts for a {@link PartReader}. They are followed by padding, a trailer of variable-length numbers, and the
 * trailer's length in one byte. A segment can have as many fields as rows, so the fixed cost is kept small.
 */
final class PartWriter {
    private static final int MAX_TRAILER_BYTES = 255;

    final IndexOutput output;

    private final byte[] trailerBytes = new byte[MAX_TRAILER_BYTES];
    private final ByteArrayDataOutput trailer = new ByteArrayDataOutput(trailerBytes);
    private long partStart;

    PartWriter(IndexOutput output) {
        this.output = output;
        partStart = output.getFilePointer();
    }

    void writeNumber(long value) throws IOException {
        trailer.writeVLong(value);
    }

    /** Ends a part that the caller wrote to {@link #output}. */
    void finishPart() throws IOException {
        writeNumber(output.getFilePointer() - partStart);
        partStart = output.getFilePointer();
    }

    void writeColumn(UnsignedColumn column) throws IOException {
        column.writeTo(output);
        finishPart();
    }

    /** Writes the first {@code count} of the ascending {@code values} as a {@link PackedColumn}. */
    void writePackedColumn(UnsignedColumn values, int count) throws IOException {
        PackedColumn.writeColumn(count, values::getLong, /* isAscending= */ true, output);
        finishPart();
    }

    void writeTrailer() throws IOException {
        int length = trailer.getPosition();
        for (int written = length + 1; written < UnsignedColumn.PADDING_BYTES; written++) {
            output.writeByte((byte) 0);
        }
        output.writeBytes(trailerBytes, length);
        output.writeByte((byte) length);
    }
}
