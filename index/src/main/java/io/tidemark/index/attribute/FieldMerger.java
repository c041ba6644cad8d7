package io.tidemark.index.attribute;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;

/**
 * Merges one field of several indexes by mapping their ordinals, without hashing or sorting a value. The time follows the field's
 * values and not the segment's rows, and all large arrays are in native memory.
 */
public final class FieldMerger {
    private static final int MAX_WINDOW_ROW_COUNT = 1 << 13;

    /** A window starts at a value, so this bounds the empty rows that are read for each. */
    private static final int MAX_SPARSE_WINDOW_ROW_COUNT = 1 << 7;

    private FieldMerger() {}

    /** Writes nothing if no retained row has a value. */
    public static void mergeField(BytesRef prefix, List<FieldMergeInput> inputs, IndexOutput output, Arena arena)
            throws IOException {
        int firstRow = Integer.MAX_VALUE;
        int lastRow = -1;
        int valueRowCount = 0;
        long valueCount = 0;
        long keyCount = 0;
        for (FieldMergeInput input : inputs) {
            firstRow = Math.min(firstRow, input.firstRow);
            lastRow = Math.max(lastRow, input.lastRow);
            valueRowCount += input.valueRowCount;
            valueCount += input.valueCount;
            keyCount += Math.min(input.valueCount, input.dictionary.size());
        }
        if (valueCount == 0) {
            return;
        }
        FieldShape shape = new FieldShape(firstRow, lastRow + 1 - firstRow, valueRowCount, valueCount);
        FieldIndexWriter writer = new FieldIndexWriter(output, prefix, shape, keyCount, arena);
        mergeKeys(inputs, writer);
        FieldIndexWriter.ValueWriter values = writer.finishKeys();
        mergeValues(inputs, shape, values);
        values.finishField();
    }

    /** Omits the keys without a retained row, so that the values of erased documents leave the files. */
    private static void mergeKeys(List<FieldMergeInput> inputs, FieldIndexWriter writer) throws IOException {
        KeyMerger keys =
                new KeyMerger(inputs.stream().map(input -> input.dictionary).toList());
        UnsignedColumn[] ordinalMaps =
                inputs.stream().map(input -> input.ordinalMap).toArray(UnsignedColumn[]::new);
        while (keys.advanceKey()) {
            long rowCount = 0;
            for (int i = 0; i < keys.matchCount; i++) {
                rowCount += ordinalMaps[keys.inputs[i]].getLong(keys.ordinals[i]);
            }
            if (rowCount > 0) {
                int ordinal = writer.appendKey(keys.getKey(), rowCount);
                for (int i = 0; i < keys.matchCount; i++) {
                    ordinalMaps[keys.inputs[i]].setValue(keys.ordinals[i], ordinal);
                }
            }
        }
    }

    /** Orders the values of each window of rows by a counting sort, which has no branch on how the inputs interleave. */
    private static void mergeValues(List<FieldMergeInput> inputs, FieldShape shape, FieldIndexWriter.ValueWriter writer)
            throws IOException {
        int maxRowCount = shape.isSparse() ? MAX_SPARSE_WINDOW_ROW_COUNT : MAX_WINDOW_ROW_COUNT;
        int[] rowStarts = new int[1 + Math.min(maxRowCount, shape.spanRowCount())];
        int[] rows = {};
        int[] ordinals = {};
        for (long remainingCount = shape.valueCount(); remainingCount > 0; ) {
            int startRow = Integer.MAX_VALUE;
            int endRow = Integer.MAX_VALUE;
            for (FieldMergeInput input : inputs) {
                endRow = Math.min(endRow, input.fillBuffer());
                startRow = Math.min(startRow, input.peekRow());
            }
            int rowCount = Math.min(endRow - startRow, rowStarts.length - 1);
            Arrays.fill(rowStarts, 0, rowCount + 1, 0);
            for (FieldMergeInput input : inputs) {
                input.countWindow(startRow, startRow + rowCount, rowStarts);
            }
            int count = 0;
            for (int index = 1; index <= rowCount; index++) {
                count += rowStarts[index];
                rowStarts[index] = count;
            }
            rows = ArrayUtil.growNoCopy(rows, count);
            ordinals = ArrayUtil.growNoCopy(ordinals, count);
            for (FieldMergeInput input : inputs) {
                input.moveWindow(startRow, rowStarts, rows, ordinals);
            }
            writer.appendValues(rows, ordinals, count);
            remainingCount -= count;
        }
    }
}
