package io.tidemark.index.migration;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Operation;
import io.tidemark.index.io.Columns;
import io.tidemark.index.io.PackedColumn;
import java.lang.foreign.MemorySegment;

/**
 * The body of a text file of version 2: records, a column of their offsets, and that column's offset. A record is the text's
 * length and bytes and, if that length has its sign bit set, the vector's.
 */
final class LegacyTextFile {
    private final MemorySegment body;
    private final PackedColumn offsets;

    LegacyTextFile(MemorySegment body) {
        this.body = body;
        this.offsets = PackedColumn.openColumn(body.asSlice(body.get(Columns.LONG, body.byteSize() - Long.BYTES)));
    }

    void readRow(int row, Operation.Builder upsert) {
        long offset = offsets.getLong(row);
        upsert.setText(readField(offset));
        if (body.get(Columns.INT, offset) < 0) {
            upsert.setVector(readField(offset + Integer.BYTES + upsert.getText().size()));
        }
    }

    private ByteString readField(long offset) {
        long start = offset + Integer.BYTES;
        return Columns.copyByteString(body, start, start + (body.get(Columns.INT, offset) & Integer.MAX_VALUE));
    }
}
