package io.tidemark.index.attribute;

import io.tidemark.index.io.NativeIntArray;
import java.lang.foreign.Arena;
import org.apache.lucene.util.ArrayUtil;

/** One index's part of a field in a {@link FieldMerger}. It reads the retained values twice: to count and to copy them. */
public final class FieldMergeInput {
    private static final int MAX_BATCH_SLOT_COUNT = 256;

    /** Bounds the heap. Only a batch of one slot has more values. */
    private static final int MAX_BATCH_VALUE_COUNT = 4096;

    final KeyDictionary dictionary;

    /** By ordinal: first its number of retained rows, which the merger replaces with its merged ordinal. */
    final UnsignedColumn ordinalMap;

    // The retained values, by merged row.
    int firstRow = Integer.MAX_VALUE;
    int lastRow = -1;
    int valueRowCount;
    long valueCount;

    private final FieldColumn column;
    private final NativeIntArray rowMap;
    private final OrdinalReader reader;

    /** The merged row of each slot in the reader's batch. */
    private final int[] batchRows;

    private int nextSlot;

    // Merged rows and ordinals. Those in [bufferStart, bufferEnd) remain to be moved.
    private int[] bufferRows = {};
    private int[] bufferOrdinals = {};
    private int bufferStart;
    private int windowEnd;
    private int bufferEnd;

    /** @param rowMap ascends, except for the -1 of dropped rows */
    public FieldMergeInput(FieldIndex field, NativeIntArray rowMap, Arena arena) {
        dictionary = field.dictionary();
        column = field.column();
        this.rowMap = rowMap;
        ordinalMap = UnsignedColumn.allocateColumn(arena, dictionary.size(), Long.BYTES);
        batchRows = new int[Math.min(MAX_BATCH_SLOT_COUNT, column.shape.getSlotCount())];
        reader = new OrdinalReader(column, batchRows.length);
        while (startBatch()) {
            for (int count = reader.readOrdinals(); count > 0; count = reader.readOrdinals()) {
                countValues(count);
            }
        }
        nextSlot = 0;
    }

    /** Returns false at the end of the column. */
    private boolean startBatch() {
        int startSlot = nextSlot;
        nextSlot = Math.min(column.shape.getSlotCount(), startSlot + batchRows.length);
        while (nextSlot > startSlot + 1
                && column.getValueStart(nextSlot) - column.getValueStart(startSlot) > MAX_BATCH_VALUE_COUNT) {
            nextSlot = (startSlot + nextSlot) >>> 1;
        }
        int count = 0;
        for (int slot = startSlot; slot < nextSlot; slot++) {
            int row = rowMap.get(column.getRow(slot));
            batchRows[count] = row;
            reader.slots[count] = slot;
            count += ~row >>> 31;
        }
        reader.startBatch(count);
        return nextSlot > startSlot;
    }

    private void countValues(int count) {
        for (int i = 0; i < count; i++) {
            if (reader.ordinals[i] != column.missingOrdinal) {
                int row = batchRows[reader.slotIndexes[i]];
                ordinalMap.getAndAdd(reader.ordinals[i], 1);
                valueCount++;
                valueRowCount += (lastRow - row) >>> 31;
                firstRow = Math.min(firstRow, row);
                lastRow = row;
            }
        }
    }

    /** Returns a merged row below which the buffer has all remaining values. */
    int fillBuffer() {
        while (bufferEnd - bufferStart < MAX_BATCH_SLOT_COUNT) {
            if (!startBatch()) {
                return Integer.MAX_VALUE;
            }
            bufferEnd -= bufferStart;
            System.arraycopy(bufferRows, bufferStart, bufferRows, 0, bufferEnd);
            System.arraycopy(bufferOrdinals, bufferStart, bufferOrdinals, 0, bufferEnd);
            bufferStart = 0;
            for (int count = reader.readOrdinals(); count > 0; count = reader.readOrdinals()) {
                bufferValues(count);
            }
        }
        return bufferRows[bufferEnd - 1] + 1;
    }

    private void bufferValues(int count) {
        bufferRows = ArrayUtil.grow(bufferRows, bufferEnd + count);
        bufferOrdinals = ArrayUtil.grow(bufferOrdinals, bufferEnd + count);
        int end = bufferEnd;
        for (int i = 0; i < count; i++) {
            if (reader.ordinals[i] != column.missingOrdinal) {
                bufferRows[end] = batchRows[reader.slotIndexes[i]];
                bufferOrdinals[end++] = ordinalMap.getInt(reader.ordinals[i]);
            }
        }
        bufferEnd = end;
    }

    /** Returns the merged row of the next value, or the maximum at the end. */
    int peekRow() {
        return bufferStart < bufferEnd ? bufferRows[bufferStart] : Integer.MAX_VALUE;
    }

    /** Counts the values of each row in [startRow, endRow) in {@code counts[1 + row - startRow]}. */
    void countWindow(int startRow, int endRow, int[] counts) {
        int index = bufferStart;
        for (; index < bufferEnd && bufferRows[index] < endRow; index++) {
            counts[1 + bufferRows[index] - startRow]++;
        }
        windowEnd = index;
    }

    /** Moves the counted values to the indexes from {@code nextIndexes[row - startRow]}, which it advances. */
    void moveWindow(int startRow, int[] nextIndexes, int[] rows, int[] ordinals) {
        for (int index = bufferStart; index < windowEnd; index++) {
            int target = nextIndexes[bufferRows[index] - startRow]++;
            rows[target] = bufferRows[index];
            ordinals[target] = bufferOrdinals[index];
        }
        bufferStart = windowEnd;
    }
}
