package io.tidemark.index.filter;

import io.tidemark.index.spi.Rows;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.store.ByteBuffersIndexOutput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.FixedBitSet;

/**
 * Writes an {@link AttributeIndex}. The rows of segments are merged from their indexes. Other rows are inverted in chunks, which
 * then join that merge. The bytes depend only on the rows' attributes, and not on the inputs that they came from.
 */
public final class AttributeIndexWriter {
    private AttributeIndexWriter() {}

    @FunctionalInterface
    public interface AttributeReader {
        /** Replaces the content of {@code destination} with the row's serialized {@code Attributes} message. */
        void copyAttributes(int row, BytesRefBuilder destination);
    }

    /** @param rowMap for each row of {@code index}, its row in the output, or -1 */
    @SuppressWarnings("ArrayRecordComponent")
    record Input(AttributeIndex index, int[] rowMap) {}

    /**
     * @param rowMaps for each of the {@code sources}, as in {@link Input}
     * @param reader is called only for the rows of heads
     */
    public static void writeIndex(
            int rowCount, List<Rows> sources, int[][] rowMaps, AttributeReader reader, IndexOutput output)
            throws IOException {
        List<Input> segments = new ArrayList<>();
        for (int source = 0; source < rowMaps.length; source++) {
            AttributeIndex index = sources.get(source).getAttributeIndex();
            if (index != null) {
                segments.add(new Input(index, rowMaps[source]));
            }
        }
        writeIndex(rowCount, segments, reader, output);
    }

    /** @param reader is called for the rows that are in none of {@code segments}, in ascending order */
    static void writeIndex(int rowCount, List<Input> segments, AttributeReader reader, IndexOutput output)
            throws IOException {
        List<Input> inputs = new ArrayList<>(segments);
        inputs.removeIf(input -> Arrays.stream(input.rowMap()).allMatch(row -> row < 0));
        int[] rows = listUnindexedRows(rowCount, inputs);
        BytesRefBuilder attributes = new BytesRefBuilder();
        try (Arena arena = Arena.ofConfined()) {
            for (int start = 0, end = 0; start < rows.length; start = end) {
                AttributeInverter chunk = new AttributeInverter(rows.length - start);
                while (end < rows.length && !chunk.isFull()) {
                    reader.copyAttributes(rows[end++], attributes);
                    chunk.appendRow(attributes);
                }
                if (end - start == rowCount) {
                    chunk.writeIndex(output);
                    return;
                }
                inputs.add(new Input(
                        new AttributeIndex(writeToMemory(chunk, arena), end - start),
                        Arrays.copyOfRange(rows, start, end)));
            }
            mergeIndexes(inputs, findOrigins(rowCount, inputs, arena), output);
        }
    }

    private static int[] listUnindexedRows(int rowCount, List<Input> inputs) {
        FixedBitSet rows = new FixedBitSet(rowCount);
        if (rowCount > 0) {
            rows.set(0, rowCount);
        }
        for (Input input : inputs) {
            for (int row : input.rowMap()) {
                if (row >= 0) {
                    rows.clear(row);
                }
            }
        }
        return PositionSet.wrapBits(rows).toArray();
    }

    private static MemorySegment writeToMemory(AttributeInverter chunk, Arena arena) throws IOException {
        ByteBuffersDataOutput bytes = new ByteBuffersDataOutput();
        try (IndexOutput output = new ByteBuffersIndexOutput(bytes, "attribute chunk", "attribute chunk")) {
            chunk.writeIndex(output);
        }
        return arena.allocateFrom(ValueLayout.JAVA_BYTE, bytes.toArrayCopy());
    }

    private static UnsignedColumn findOrigins(int rowCount, List<Input> inputs, Arena arena) {
        UnsignedColumn origins = UnsignedColumn.allocateColumn(arena, rowCount, Long.BYTES);
        for (int input = 0; input < inputs.size(); input++) {
            int[] rowMap = inputs.get(input).rowMap();
            for (int row = 0; row < rowMap.length; row++) {
                if (rowMap[row] >= 0) {
                    origins.setValue(rowMap[row], ((long) input << Integer.SIZE) | row);
                }
            }
        }
        return origins;
    }

    private static void mergeIndexes(List<Input> inputs, UnsignedColumn origins, IndexOutput output)
            throws IOException {
        List<KeyDictionary> prefixes =
                inputs.stream().map(input -> input.index().getPrefixes()).toList();
        long maxFieldCount = prefixes.stream().mapToLong(KeyDictionary::size).sum();
        try (FieldDirectoryWriter directory = new FieldDirectoryWriter(output, maxFieldCount)) {
            for (KeyMerger fields = new KeyMerger(prefixes); fields.advanceKey(); ) {
                try (Arena arena = Arena.ofConfined()) {
                    FieldMerger merger = new FieldMerger(inputs.size(), origins, arena);
                    for (int i = 0; i < fields.matchCount; i++) {
                        Input input = inputs.get(fields.inputs[i]);
                        FieldIndex field = input.index().openField(fields.ordinals[i], fields.getKey());
                        merger.addInput(fields.inputs[i], field, input.rowMap());
                    }
                    merger.writeField(fields.getKey(), output);
                }
                directory.finishField();
            }
            for (KeyMerger fields = new KeyMerger(prefixes); fields.advanceKey(); ) {
                directory.appendPrefix(fields.getKey());
            }
            directory.finishDirectory();
        }
    }
}
