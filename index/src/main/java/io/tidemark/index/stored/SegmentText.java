package io.tidemark.index.stored;

import com.google.protobuf.ByteString;
import io.tidemark.index.io.Columns;
import io.tidemark.index.io.PackedColumn;
import java.lang.foreign.MemorySegment;
import org.apache.lucene.util.BytesRefBuilder;

/** Reads a text file. A record is the text's length and bytes and, if that length has its sign bit set, the vector's. */
final class SegmentText implements StoredText {
    static final int HAS_VECTOR = Integer.MIN_VALUE;

    private final MemorySegment body;
    private final PackedColumn offsets;

    SegmentText(MemorySegment body) {
        this.body = body;
        this.offsets = PackedColumn.openColumn(body.asSlice(body.get(Columns.LONG, body.byteSize() - Long.BYTES)));
    }

    @Override
    public ByteString getText(int row) {
        return readField(offsets.getLong(row));
    }

    @Override
    public void copyText(int row, BytesRefBuilder destination) {
        long offset = offsets.getLong(row);
        Columns.copyBytes(body, offset + Integer.BYTES, skipField(offset), destination);
    }

    @Override
    public ByteString getVector(int row) {
        long offset = offsets.getLong(row);
        return hasVector(offset) ? readField(skipField(offset)) : ByteString.EMPTY;
    }

    @Override
    public int getSizeBytes(int row) {
        long offset = offsets.getLong(row);
        return getLength(offset) + (hasVector(offset) ? getLength(skipField(offset)) : 0);
    }

    private boolean hasVector(long offset) {
        return (body.get(Columns.INT, offset) & HAS_VECTOR) != 0;
    }

    private int getLength(long offset) {
        return body.get(Columns.INT, offset) & ~HAS_VECTOR;
    }

    private long skipField(long offset) {
        return offset + Integer.BYTES + getLength(offset);
    }

    private ByteString readField(long offset) {
        return Columns.copyByteString(body, offset + Integer.BYTES, skipField(offset));
    }
}
