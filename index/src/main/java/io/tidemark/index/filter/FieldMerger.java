package io.tidemark.index.filter;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Merges one field of several indexes by mapping their ordinals, without hashing or sorting a value. The time follows the field's
 * values and not the segment's rows, and all large arrays are in native memory.
 */
final class FieldMerger {
    /** By input of the merge; null for one without the field. */
    private final @Nullable Source[] sourcesByInput;

    private final List<Source> sources = new ArrayList<>();
    private final UnsignedColumn origins;
    private final Arena arena;
    private int firstRow = Integer.MAX_VALUE;
    private int lastRow = -1;
    private int valueRowCount;
    private long valueCount;
    private long inputKeyCount;

    /** @param ordinalMap by ordinal of {@code field}: first its number of retained rows, and then its merged ordinal */
    @SuppressWarnings("ArrayRecordComponent")
    private record Source(FieldIndex field, int[] rowMap, UnsignedColumn ordinalMap) {}

    /** @param origins for each merged row, its input in the high half and its row there in the low half */
    FieldMerger(int inputCount, UnsignedColumn origins, Arena arena) {
        sourcesByInput = new Source[inputCount];
        this.origins = origins;
        this.arena = arena;
    }

    void addInput(int input, FieldIndex field, int[] rowMap) {
        FieldColumn column = field.column();
        UnsignedColumn rowCounts = UnsignedColumn.allocateColumn(arena, column.missingOrdinal, Long.BYTES);
        for (int slot = 0, slotCount = column.shape.getSlotCount(); slot < slotCount; slot++) {
            int row = rowMap[column.getRow(slot)];
            if (row >= 0) {
                countValues(column, slot, row, rowCounts);
            }
        }
        sources.add(new Source(field, rowMap, rowCounts));
        sourcesByInput[input] = sources.getLast();
        inputKeyCount += column.missingOrdinal;
    }

    private void countValues(FieldColumn column, int slot, int row, UnsignedColumn rowCounts) {
        long start = column.getValueStart(slot);
        long end = column.getValueStart(slot + 1);
        if (start < end && column.ordinals.getInt(start) != column.missingOrdinal) {
            valueCount += end - start;
            valueRowCount++;
            firstRow = Math.min(firstRow, row);
            lastRow = Math.max(lastRow, row);
            rowCounts.getAndAdd(column.ordinals.getInt(start), 1);
            while (++start < end) {
                rowCounts.getAndAdd(column.ordinals.getInt(start), 1);
            }
        }
    }

    /** Writes nothing if no retained row has a value. */
    void writeField(BytesRef prefix, IndexOutput output) throws IOException {
        if (valueCount == 0) {
            return;
        }
        FieldShape shape = new FieldShape(firstRow, lastRow + 1 - firstRow, valueRowCount, valueCount);
        FieldIndexWriter writer =
                new FieldIndexWriter(output, prefix, shape, Math.min(valueCount, inputKeyCount), arena);
        mergeKeys(writer);
        FieldIndexWriter.ValueWriter values = writer.finishKeys();
        if (shape.isSparse()) {
            for (int row : listSparseRows()) {
                copyRow(row, values);
            }
        } else {
            for (int row = firstRow; row <= lastRow; row++) {
                copyRow(row, values);
            }
        }
        values.finishField();
    }

    /** Omits the keys without a retained row, so that the values of erased documents leave the files. */
    private void mergeKeys(FieldIndexWriter writer) throws IOException {
        KeyMerger keys = new KeyMerger(
                sources.stream().map(source -> source.field().dictionary()).toList());
        while (keys.advanceKey()) {
            long rowCount = 0;
            for (int i = 0; i < keys.matchCount; i++) {
                rowCount += sources.get(keys.inputs[i]).ordinalMap().getLong(keys.ordinals[i]);
            }
            if (rowCount > 0) {
                int ordinal = writer.appendKey(keys.getKey(), rowCount);
                for (int i = 0; i < keys.matchCount; i++) {
                    sources.get(keys.inputs[i]).ordinalMap().setValue(keys.ordinals[i], ordinal);
                }
            }
        }
    }

    private int[] listSparseRows() {
        int[] rows = new int[valueRowCount];
        int count = 0;
        for (Source source : sources) {
            FieldColumn column = source.field().column();
            for (int slot = 0; slot < column.shape.getSlotCount(); slot++) {
                int row = source.rowMap()[column.getRow(slot)];
                if (row >= 0 && column.getExtremeOrdinal(slot, true) != column.missingOrdinal) {
                    rows[count++] = row;
                }
            }
        }
        Arrays.sort(rows);
        return rows;
    }

    private void copyRow(int row, FieldIndexWriter.ValueWriter values) throws IOException {
        long origin = origins.getLong(row);
        Source source = sourcesByInput[(int) (origin >>> Integer.SIZE)];
        if (source == null) {
            return;
        }
        FieldColumn column = source.field().column();
        int slot = column.findSlot((int) origin);
        if (slot < 0) {
            return;
        }
        for (long index = column.getValueStart(slot), end = column.getValueStart(slot + 1); index != end; index++) {
            int ordinal = column.ordinals.getInt(index);
            if (ordinal != column.missingOrdinal) {
                values.appendValue(row, source.ordinalMap().getInt(ordinal));
            }
        }
    }
}
