package io.tidemark.index.migration;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Operation;
import io.tidemark.index.io.Columns;
import io.tidemark.index.migration.LegacySegments.VersionedBody;
import java.lang.foreign.MemorySegment;

/**
 * The body of a text file of version 2: records, a column of their offsets, and that column's offset. A record is the text's
 * length and bytes and, if that length has its sign bit set, the vector's. Version 1 ends with a plain array of offsets.
 */
final class LegacyTextFile {
    static final int PLAIN_VERSION = 1;
    static final int PACKED_VERSION = 2;

    private final MemorySegment body;
    private final LegacyColumn offsets;

    LegacyTextFile(VersionedBody file, long rowCount) {
        body = file.content();
        offsets = file.formatVersion() == PLAIN_VERSION
                ? LegacyColumn.wrapArray(body.asSlice(body.byteSize() - rowCount * Long.BYTES), Long.BYTES)
                : LegacyColumn.openPacked(body.asSlice(body.get(Columns.LONG, body.byteSize() - Long.BYTES)));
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
