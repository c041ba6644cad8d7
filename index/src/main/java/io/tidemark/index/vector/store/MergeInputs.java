package io.tidemark.index.vector.store;

import io.tidemark.index.spi.IndexComponent.Input;
import io.tidemark.index.spi.Rows;
import java.util.List;

/** Reads the rows of a new segment from its inputs, through the inverse of their row maps. Nothing is encoded again. */
final class MergeInputs {
    // For each new row.
    private final VectorTable[] tables;
    private final int[] inputRows;

    private final int[] singleValue = new int[1];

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

    int findList(int row) {
        singleValue[0] = inputRows[row];
        tables[row].convertToLists(singleValue, 1);
        return singleValue[0];
    }

    /** Returns the row's slot in its input table. */
    int findSlot(int row) {
        singleValue[0] = inputRows[row];
        tables[row].getOrder().convertToPositions(singleValue, 1);
        return singleValue[0];
    }
}
