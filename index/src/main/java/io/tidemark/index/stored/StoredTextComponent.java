package io.tidemark.index.stored;

import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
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

/** Creates, writes and opens the stored text and client vectors. */
public final class StoredTextComponent implements IndexComponent<StoredText> {
    public static final StoredTextComponent INSTANCE = new StoredTextComponent();

    private StoredTextComponent() {}

    @Override
    public String getFileExtension() {
        return "text";
    }

    @Override
    public int getFormatVersion() {
        return 3;
    }

    @Override
    public Head<StoredText> createHead(Rows rows) {
        return new HeadText();
    }

    @Override
    public void writeSegment(Rows rows, List<Input<StoredText>> inputs, IndexOutput output) throws IOException {
        writeColumns(rows.getRowCount(), inputs, SymbolSplitter.TEXT, output);
    }

    @Override
    public void writeRun(Rows rows, List<Input<StoredText>> inputs, IndexOutput output) throws IOException {
        writeColumns(rows.getRowCount(), inputs, null, output);
    }

    private static void writeColumns(int rowCount, List<Input<StoredText>> inputs, @Nullable SymbolSplitter splitter, IndexOutput output) throws IOException {
        long bodyStart = output.getFilePointer();
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment rowInputs = arena.allocate(Columns.INT, rowCount);
            MemorySegment inputRows = arena.allocate(Columns.INT, rowCount);
            for (int input = 0; input < inputs.size(); input++) {
                invertRowMap(input, inputs.get(input).rowMap(), rowInputs, inputRows);
            }
            IntFunction<StoredText> sourceOfRow = row -> inputs.get(Columns.getInt(rowInputs, row)).index();
            ValueColumn.writeColumn(rowCount, (row, text) -> sourceOfRow.apply(row).copyText(Columns.getInt(inputRows, row), text), splitter, output);
            long vectorsStart = output.getFilePointer() - bodyStart;
            ValueColumn.writeColumn(rowCount, (row, vector) -> sourceOfRow.apply(row).copyVector(Columns.getInt(inputRows, row), vector), null, output);
            output.writeLong(vectorsStart);
        }
    }

    private static void invertRowMap(int input, int[] rowMap, MemorySegment rowInputs, MemorySegment inputRows) {
        for (int row = 0; row < rowMap.length; row++) {
            if (rowMap[row] >= 0) {
                rowInputs.setAtIndex(Columns.INT, rowMap[row], input);
                inputRows.setAtIndex(Columns.INT, rowMap[row], row);
            }
        }
    }

    @Override
    public StoredText openSegment(Rows rows, MemorySegment body) {
        return new SegmentText(body);
    }
}
