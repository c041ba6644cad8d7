package io.tidemark.index.segment;

import static com.google.common.base.Preconditions.checkArgument;

import io.tidemark.index.attribute.AttributeInverter;
import io.tidemark.index.attribute.FieldDirectoryWriter;
import io.tidemark.index.attribute.FieldIndex;
import io.tidemark.index.attribute.FieldMergeInput;
import io.tidemark.index.attribute.FieldMerger;
import io.tidemark.index.attribute.KeyDictionary;
import io.tidemark.index.attribute.KeyMerger;
import io.tidemark.index.filter.AttributeIndex;
import io.tidemark.index.filter.PositionSet;
import io.tidemark.index.io.NativeIntArray;
import io.tidemark.index.io.ScratchArena;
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
import org.apache.lucene.util.FixedBitSet;

/**
 * Writes an {@link AttributeIndex}. The rows of segments are merged from their indexes. Other rows are inverted in chunks, which
 * then join that merge. The bytes depend only on the rows' attributes, and not on the inputs that they came from.
 */
public final class AttributeIndexWriter {
    private AttributeIndexWriter() {}

    /** @param rowMap for each row of {@code index}, its row in the output or -1; the retained rows keep their order */
    public record Input(AttributeIndex index, NativeIntArray rowMap) {}

    /** @param rowMaps for each row of each of the {@code sources}, its row in the output or -1 */
    public static void writeIndex(int rowCount, List<Rows> sources, NativeIntArray[] rowMaps, IndexOutput output)
            throws IOException {
        List<Input> segments = new ArrayList<>();
        byte[][] headTerms = {};
        for (int source = 0; source < rowMaps.length; source++) {
            Rows rows = sources.get(source);
            NativeIntArray rowMap = rowMaps[source];
            AttributeIndex index = rows.getAttributeIndex();
            if (index != null) {
                segments.add(new Input(index, rowMap));
                continue;
            }
            headTerms = headTerms.length == 0 ? new byte[rowCount][] : headTerms;
            for (int row = 0; row < rowMap.size(); row++) {
                if (rowMap.get(row) >= 0) {
                    headTerms[rowMap.get(row)] = rows.getAttributeTerms(row);
                }
            }
        }
        writeIndex(rowCount, segments, headTerms, output);
    }

    /** @param terms by output row, the terms of each row that is in none of {@code segments} */
    public static void writeIndex(int rowCount, List<Input> segments, byte[][] terms, IndexOutput output)
            throws IOException {
        List<Input> inputs = new ArrayList<>(segments);
        inputs.removeIf(input -> input.rowMap().stream().allMatch(row -> row < 0));
        int[] rows = listUnindexedRows(rowCount, inputs);
        try (Arena arena = ScratchArena.createConfined()) {
            for (int start = 0, end = 0; start < rows.length; start = end) {
                AttributeInverter chunk = new AttributeInverter();
                while (end < rows.length && !chunk.isFull()) {
                    chunk.appendRow(terms[rows[end++]]);
                }
                if (end - start == rowCount) {
                    chunk.writeIndex(output);
                    return;
                }
                inputs.add(new Input(
                        new AttributeIndex(writeToMemory(chunk, arena), end - start),
                        NativeIntArray.copyOf(Arrays.copyOfRange(rows, start, end), arena)));
            }
            mergeIndexes(inputs, output);
        }
    }

    private static int[] listUnindexedRows(int rowCount, List<Input> inputs) {
        FixedBitSet rows = new FixedBitSet(rowCount);
        if (rowCount > 0) {
            rows.set(0, rowCount);
        }
        for (Input input : inputs) {
            int previousRow = -1;
            for (int inputRow = 0; inputRow < input.rowMap().size(); inputRow++) {
                int row = input.rowMap().get(inputRow);
                if (row >= 0) {
                    checkArgument(
                            row > previousRow, "A segment's rowMap must ascend, but has %s after %s", row, previousRow);
                    previousRow = row;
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

    private static void mergeIndexes(List<Input> inputs, IndexOutput output) throws IOException {
        List<KeyDictionary> prefixes =
                inputs.stream().map(input -> input.index().getPrefixes()).toList();
        long maxFieldCount = prefixes.stream().mapToLong(KeyDictionary::size).sum();
        try (FieldDirectoryWriter directory = new FieldDirectoryWriter(output, maxFieldCount)) {
            for (KeyMerger fields = new KeyMerger(prefixes); fields.advanceKey(); ) {
                try (Arena arena = ScratchArena.createConfined()) {
                    List<FieldMergeInput> parts = new ArrayList<>();
                    for (int i = 0; i < fields.matchCount; i++) {
                        Input input = inputs.get(fields.inputs[i]);
                        FieldIndex field = input.index().openField(fields.ordinals[i], fields.getKey());
                        parts.add(new FieldMergeInput(field, input.rowMap(), arena));
                    }
                    FieldMerger.mergeField(fields.getKey(), parts, output, arena);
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
