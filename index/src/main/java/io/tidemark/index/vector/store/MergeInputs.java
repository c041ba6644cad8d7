package io.tidemark.index.vector.store;

import io.tidemark.index.io.NativeIntArray;
import io.tidemark.index.spi.IndexComponent.Input;
import io.tidemark.index.spi.Rows;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.List;

/** Reads the rows of a new segment from its inputs, through the inverse of their row maps. Nothing is encoded again. */
final class MergeInputs {
    /** One for each collection of each input. */
    private final List<VectorTable> tables = new ArrayList<>();

    // For each new row.
    private final NativeIntArray tableIndexes;
    private final NativeIntArray inputRows;

    private final int[] singleValue = new int[1];

    MergeInputs(Rows rows, List<? extends Input<? extends TableFinder>> inputs, Arena arena) {
        // Holds each row's input until that is replaced with its table.
        tableIndexes = new NativeIntArray(rows.getRowCount(), arena);
        inputRows = new NativeIntArray(rows.getRowCount(), arena);
        for (int input = 0; input < inputs.size(); input++) {
            NativeIntArray rowMap = inputs.get(input).rowMap();
            for (int inputRow = 0; inputRow < rowMap.size(); inputRow++) {
                int row = rowMap.get(inputRow);
                if (row >= 0) {
                    tableIndexes.set(row, input);
                    inputRows.set(row, inputRow);
                }
            }
        }
        int[] lastTableIndexes = new int[inputs.size()];
        for (int row = 0; row < rows.getRowCount(); ) {
            long collectionId = rows.getCollectionId(row);
            int endRow = rows.getRange(collectionId).endRow();
            do {
                int input = tableIndexes.get(row);
                VectorTable table = inputs.get(input).index().findTable(collectionId, inputRows.get(row));
                if (tables.isEmpty() || !tables.get(lastTableIndexes[input]).equals(table)) {
                    lastTableIndexes[input] = tables.size();
                    tables.add(table);
                }
                tableIndexes.set(row, lastTableIndexes[input]);
            } while (++row < endRow);
        }
    }

    VectorTable getTable(int row) {
        return tables.get(tableIndexes.get(row));
    }

    void readRecord(int row, byte[] destination, int destinationOffset) {
        getTable(row).readRecord(inputRows.get(row), destination, destinationOffset);
    }

    /** Thread-safe. */
    int findList(int row) {
        int[] value = {inputRows.get(row)};
        getTable(row).convertToLists(value, 1);
        return value[0];
    }

    /** Returns the row's slot in its input table. */
    int findSlot(int row) {
        singleValue[0] = inputRows.get(row);
        getTable(row).getOrder().convertToPositions(singleValue, 1);
        return singleValue[0];
    }
}
