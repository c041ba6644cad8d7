package io.tidemark.index.vector.store;

import java.lang.foreign.Arena;
import java.util.ArrayList;
import io.tidemark.index.io.Columns;
import java.util.HashMap;
import io.tidemark.index.spi.IndexComponent.Input;
import java.util.List;
import java.util.Map;
import java.lang.foreign.MemorySegment;
import io.tidemark.index.spi.Rows;
import java.lang.foreign.ValueLayout;
import io.tidemark.index.vector.code.VectorSpace;

/** Reads the rows of a new segment from its inputs, through the inverse of their row maps. Nothing is encoded again. */
final class MergeInputs {
    private final List<InputTable> tables = new ArrayList<>();
    /** For each new row, an index in {@link #tables}. */
    private final int[] tableIndexes;

    private final int[] recordIndexes;

    /** A table with its codes and lists by record index, for random access. */
    private record InputTable(VectorTable table, MemorySegment codes, MemorySegment lists) {}

    /** {@code arena} gets a copy of the inputs' codes and lists: 18 bytes for each embedding. */
    MergeInputs(Rows rows, List<? extends Input<? extends TableFinder>> inputs, Arena arena) {
        // Both arrays first hold each row's input and its row there.
        tableIndexes = new int[rows.getRowCount()];
        recordIndexes = new int[rows.getRowCount()];
        for (int input = 0; input < inputs.size(); input++) {
            int[] rowMap = inputs.get(input).rowMap();
            for (int inputRow = 0; inputRow < rowMap.length; inputRow++) {
                if (rowMap[inputRow] >= 0) {
                    tableIndexes[rowMap[inputRow]] = input;
                    recordIndexes[rowMap[inputRow]] = inputRow;
                }
            }
        }
        Map<VectorTable, Integer> indexesByTable = new HashMap<>();
        for (int row = 0; row < tableIndexes.length; ) {
            long collectionId = rows.getCollectionId(row);
            for (int endRow = rows.getRange(collectionId).endRow(); row < endRow; row++) {
                VectorTable table = inputs.get(tableIndexes[row]).index().findTable(collectionId, recordIndexes[row]);
                Integer index = indexesByTable.get(table);
                if (index == null) {
                    index = tables.size();
                    indexesByTable.put(table, index);
                    tables.add(decodeTable(table, arena));
                }
                tableIndexes[row] = index;
                recordIndexes[row] = table.getOrder().countRowsBelow(recordIndexes[row]);
            }
        }
    }

    private static InputTable decodeTable(VectorTable table, Arena arena) {
        int wordCount = table.getSpace().getCodeWordCount();
        MemorySegment codes = arena.allocate(Columns.LONG, (long) table.getSlotCount() * wordCount);
        MemorySegment recordLists = arena.allocate(Columns.SHORT, table.getSlotCount());
        int[] indexes = new int[Long.SIZE];
        int[] lists = new int[Long.SIZE];
        long[] words = new long[Long.SIZE];
        for (int firstSlot = 0; firstSlot < table.getSlotCount(); firstSlot += Long.SIZE) {
            int count = Math.min(Long.SIZE, table.getSlotCount() - firstSlot);
            for (int i = 0; i < count; i++) {
                indexes[i] = firstSlot + i;
            }
            table.getOrder().findLists(indexes, count, lists);
            table.getOrder().convertToRows(indexes, count);
            table.getOrder().findRecords(indexes, count, indexes);
            for (int i = 0; i < count; i++) {
                recordLists.setAtIndex(Columns.SHORT, indexes[i], (short) lists[i]);
            }
            for (int word = 0; word < wordCount; word++) {
                table.getCodes().readWords(firstSlot, word, words);
                for (int i = 0; i < count; i++) {
                    codes.setAtIndex(Columns.LONG, (long) indexes[i] * wordCount + word, words[i]);
                }
            }
        }
        return new InputTable(table, codes, recordLists);
    }

    VectorSpace getSpace(int row) {
        return tables.get(tableIndexes[row]).table().getSpace();
    }

    void readRecord(int row, int recordBytes, byte[] destination, int destinationOffset) {
        MemorySegment records = tables.get(tableIndexes[row]).table().getRecords();
        MemorySegment.copy(records, ValueLayout.JAVA_BYTE, (long) recordIndexes[row] * recordBytes, destination, destinationOffset, recordBytes);
    }

    long getCodeWord(int row, int wordCount, int word) {
        return Columns.getLong(tables.get(tableIndexes[row]).codes(), (long) recordIndexes[row] * wordCount + word);
    }

    char getList(int row) {
        return (char) tables.get(tableIndexes[row]).lists().getAtIndex(Columns.SHORT, recordIndexes[row]);
    }
}
