package io.tidemark.index.stored;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Operation;
import io.tidemark.index.io.Columns;
import io.tidemark.index.io.PackedColumn;
import io.tidemark.index.spi.IndexComponent;
import io.tidemark.index.spi.Rows;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.store.IndexOutput;

/** Stores one {@link SegmentText} record for each row, in input order, then the rows' offsets, then where those start. */
public final class StoredTextComponent implements IndexComponent<StoredText> {
    public static final StoredTextComponent INSTANCE = new StoredTextComponent();

    private StoredTextComponent() {}

    @Override
    public String getFileExtension() {
        return "text";
    }

    @Override
    public int getFormatVersion() {
        return 2;
    }

    @Override
    public int getMinFormatVersion() {
        return 1;
    }

    @Override
    public Head<StoredText> createHead(Rows rows) {
        return new HeadText();
    }

    @Override
    public void writeSegment(Rows rows, List<Input<StoredText>> inputs, IndexOutput output) throws IOException {
        long bodyStart = output.getFilePointer();
        byte[] buffer = new byte[0];
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment offsets = arena.allocate(Columns.LONG, rows.getRowCount());
            for (Input<StoredText> input : inputs) {
                int[] rowMap = input.rowMap();
                for (int row = 0; row < rowMap.length; row++) {
                    if (rowMap[row] < 0) {
                        continue;
                    }
                    ByteString text = input.index().getText(row);
                    ByteString vector = input.index().getVector(row);
                    if (buffer.length < Math.max(text.size(), vector.size())) {
                        buffer = new byte[2 * Math.max(text.size(), vector.size())];
                    }
                    offsets.setAtIndex(Columns.LONG, rowMap[row], output.getFilePointer() - bodyStart);
                    writeField(text, vector.isEmpty() ? 0 : SegmentText.HAS_VECTOR, buffer, output);
                    if (!vector.isEmpty()) {
                        writeField(vector, 0, buffer, output);
                    }
                }
            }
            long offsetsStart = output.getFilePointer() - bodyStart;
            PackedColumn.writeColumn(
                    rows.getRowCount(), row -> Columns.getLong(offsets, row), /* isAscending= */ false, output);
            output.writeLong(offsetsStart);
        }
    }

    private static void writeField(ByteString field, int flags, byte[] buffer, IndexOutput output) throws IOException {
        field.copyTo(buffer, 0);
        output.writeInt(field.size() | flags);
        output.writeBytes(buffer, field.size());
    }

    @Override
    public StoredText openSegment(Rows rows, MemorySegment body) {
        return openSegment(rows, body, getFormatVersion());
    }

    @Override
    public StoredText openSegment(Rows rows, MemorySegment body, int formatVersion) {
        return new SegmentText(body, rows.getRowCount(), formatVersion);
    }

    private static final class HeadText implements Head<StoredText>, StoredText {
        private volatile Operation[] upserts = new Operation[8];
        private int rowCount;

        @Override
        public void appendRow(long collectionId, Operation upsert) {
            Operation[] current = upserts;
            if (rowCount == current.length) {
                current = Arrays.copyOf(current, 2 * rowCount);
                upserts = current;
            }
            current[rowCount++] = upsert;
        }

        @Override
        public StoredText getIndex() {
            return this;
        }

        @Override
        public ByteString getText(int row) {
            return upserts[row].getText();
        }

        @Override
        public ByteString getVector(int row) {
            return upserts[row].getVector();
        }

        @Override
        public int getSizeBytes(int row) {
            return getText(row).size() + getVector(row).size();
        }
    }
}
