package io.tidemark.index.stored;

import com.google.protobuf.ByteString;
import io.tidemark.index.io.Columns;
import io.tidemark.index.spi.IndexComponent;
import io.tidemark.index.spi.Rows;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.store.IndexOutput;

/** Stores each row as a length and its bytes, in input order, followed by one offset for each row. */
public final class StoredTextComponent implements IndexComponent<StoredText> {
    public static final StoredTextComponent INSTANCE = new StoredTextComponent();

    private StoredTextComponent() {}

    @Override
    public String getFileExtension() {
        return "text";
    }

    @Override
    public int getFormatVersion() {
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
                    if (buffer.length < text.size()) {
                        buffer = new byte[2 * text.size()];
                    }
                    text.copyTo(buffer, 0);
                    offsets.setAtIndex(Columns.LONG, rowMap[row], output.getFilePointer() - bodyStart);
                    output.writeInt(text.size());
                    output.writeBytes(buffer, text.size());
                }
            }
            for (int row = 0; row < rows.getRowCount(); row++) {
                output.writeLong(offsets.getAtIndex(Columns.LONG, row));
            }
        }
    }

    @Override
    public StoredText openSegment(Rows rows, MemorySegment body) {
        MemorySegment offsets = body.asSlice(body.byteSize() - (long) Long.BYTES * rows.getRowCount());
        return row -> {
            long offset = Columns.getLong(offsets, row);
            long start = offset + Integer.BYTES;
            return Columns.copyByteString(body, start, start + body.get(Columns.INT, offset));
        };
    }

    private static final class HeadText implements Head<StoredText>, StoredText {
        private volatile ByteString[] texts = new ByteString[8];
        private int rowCount;

        @Override
        public void appendRow(long collectionId, ByteString text) {
            ByteString[] current = texts;
            if (rowCount == current.length) {
                current = Arrays.copyOf(current, 2 * rowCount);
                texts = current;
            }
            current[rowCount++] = text;
        }

        @Override
        public StoredText getIndex() {
            return this;
        }

        @Override
        public ByteString getText(int row) {
            return texts[row];
        }
    }
}
