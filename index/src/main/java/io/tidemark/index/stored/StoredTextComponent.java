package io.tidemark.index.stored;

import io.tidemark.index.io.Columns;
import io.tidemark.index.io.NativeIntArray;
import io.tidemark.index.io.ScratchArena;
import io.tidemark.index.spi.IndexComponent;
import io.tidemark.index.spi.Rows;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.function.Function;
import org.apache.lucene.store.IndexOutput;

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
        writeColumns(rows.getRowCount(), inputs, Compression.TEXT, output);
    }

    @Override
    public void writeRun(Rows rows, List<Input<StoredText>> inputs, IndexOutput output) throws IOException {
        writeColumns(rows.getRowCount(), inputs, Compression.NONE, output);
    }

    private static void writeColumns(
            int rowCount, List<Input<StoredText>> inputs, Compression compression, IndexOutput output)
            throws IOException {
        long bodyStart = output.getFilePointer();
        try (Arena arena = ScratchArena.createConfined()) {
            MemorySegment origins = arena.allocate(Columns.LONG, rowCount);
            for (int input = 0; input < inputs.size(); input++) {
                invertRowMap(input, inputs.get(input).rowMap(), origins);
            }
            Function<Function<StoredText, ValueReader>, MergedValues> merger = column -> new MergedValues(
                    rowCount,
                    inputs.stream().map(Input::index).map(column).toList(),
                    row -> Columns.getLong(origins, row));
            ValueColumn.writeColumn(merger.apply(StoredText::getTexts), compression, output);
            long vectorsStart = output.getFilePointer() - bodyStart;
            ValueColumn.writeColumn(merger.apply(StoredText::getVectors), Compression.NONE, output);
            output.writeLong(vectorsStart);
        }
    }

    private static void invertRowMap(int input, NativeIntArray rowMap, MemorySegment origins) {
        for (int row = 0; row < rowMap.size(); row++) {
            if (rowMap.get(row) >= 0) {
                origins.setAtIndex(Columns.LONG, rowMap.get(row), MergedValues.encodeOrigin(input, row));
            }
        }
    }

    @Override
    public StoredText openSegment(Rows rows, MemorySegment body) {
        return new SegmentText(body);
    }
}
