package io.tidemark.index.vector.store;

import io.tidemark.index.spi.IndexComponent.Input;
import io.tidemark.index.spi.Rows;
import java.util.List;

/** Reads the rows of a new segment from its inputs, through the inverse of their row maps. Nothing is encoded again. */
final class MergeInputs {
    // For each new row.
    private final VectorTable[] tables;
    private final int[] inputRows;

    MergeInputs(Rows rows, List<? extends Input<? extends TableFinder>> inputs) {
        tables = new VectorTable[rows.getRowCount()];
        inputRows = new int[tables.length];
        int[] inputIndexes = new int[tables.length];
        for (int input = 0; input < inputs.size(); input++) {
            int[] rowMap = inputs.get(input).rowMap();
            for (int inputRow = 0; inputRow < rowMap.length; inputRow++) {
                if (rowMap[inputRow] >= 0) {
                    inputIndexes[rowMap[inputRow]] = input;
                    inputRows[rowMap[inputRow]] = inputRow;
                }
            }
        }
        for (int row = 0; row < tables.length; ) {
            long collectionId = rows.getCollectionId(row);
            int endRow = rows.getRange(collectionId).endRow();
            do {
                tables[row] = inputs.get(inputIndexes[row]).index().findTable(collectionId, inputRows[row]);
            } while (++row < endRow);
        }
    }

    VectorTable getTable(int row) {
        return tables[row];
    }

    void readRecord(int row, byte[] destination, int destinationOffset) {
        tables[row].readRecord(inputRows[row], destination, destinationOffset);
    }

    /** Fills the arrays with the slot in its input table, and the list, of each row from {@code startRow} on. */
    void findSlots(int startRow, int[] slots, char[] lists) {
        int[] value = new int[1];
        for (int i = 0; i < slots.length; i++) {
            SlotOrder order = tables[startRow + i].getOrder();
            value[0] = inputRows[startRow + i];
            order.convertToPositions(value, 1);
            slots[i] = value[0];
            order.findLists(value, 1, value);
            lists[i] = (char) value[0];
        }
    }
}
