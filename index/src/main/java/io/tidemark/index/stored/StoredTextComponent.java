package io.tidemark.index.stored;

import com.google.protobuf.ByteString;
import io.tidemark.index.io.Columns;
import io.tidemark.index.io.PackedColumn;
import io.tidemark.index.spi.IndexComponent;
import io.tidemark.index.spi.Rows;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.BytesRefBuilder;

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
    public Head<StoredText> createHead(Rows rows) {
        return new HeadText();
    }

    @Override
    public void writeSegment(Rows rows, List<Input<StoredText>> inputs, IndexOutput output) throws IOException {
        long bodyStart = output.getFilePointer();
        BytesRefBuilder text = new BytesRefBuilder();
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment offsets = arena.allocate(Columns.LONG, rows.getRowCount());
            for (Input<StoredText> input : inputs) {
                int[] rowMap = input.rowMap();
                for (int row = 0; row < rowMap.length; row++) {
                    if (rowMap[row] < 0) {
                        continue;
                    }
                    input.index().copyText(row, text);
                    ByteString vector = input.index().getVector(row);
                    offsets.setAtIndex(Columns.LONG, rowMap[row], output.getFilePointer() - bodyStart);
                    output.writeInt(text.length() | (vector.isEmpty() ? 0 : SegmentText.HAS_VECTOR));
                    output.writeBytes(text.bytes(), text.length());
                    if (!vector.isEmpty()) {
                        output.writeInt(vector.size());
                        output.writeBytes(vector.toByteArray(), vector.size());
                    }
                }
            }
            long offsetsStart = output.getFilePointer() - bodyStart;
            PackedColumn.writeColumn(
                    rows.getRowCount(), row -> Columns.getLong(offsets, row), /* isAscending= */ false, output);
            output.writeLong(offsetsStart);
        }
    }

    @Override
    public StoredText openSegment(Rows rows, MemorySegment body) {
        return new SegmentText(body);
    }
}
