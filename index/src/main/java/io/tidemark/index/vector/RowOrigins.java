package io.tidemark.index.vector;

import static io.tidemark.index.vector.ProductQuantizer.SUBSPACE_COUNT;
import static io.tidemark.index.vector.VectorStorage.BLOCK_BYTES;
import static io.tidemark.index.vector.VectorStorage.BLOCK_ROW_COUNT;

import io.tidemark.index.spi.IndexComponent.Input;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.apache.lucene.store.IndexOutput;

/** Reads the rows of a new segment from its inputs, through the inverse of their row maps. */
final class RowOrigins {
    private final List<Input<VectorIndex>> inputs;
    private final VectorStorage[] storages;
    private final char[] inputIndexes;
    private final int[] inputRows;

    RowOrigins(int rowCount, List<Input<VectorIndex>> inputs) {
        if (inputs.size() > Character.MAX_VALUE) {
            throw new IllegalArgumentException("inputs has " + inputs.size() + " elements; the limit is 65535");
        }
        this.inputs = inputs;
        storages = inputs.stream().map(input -> input.index().getStorage()).toArray(VectorStorage[]::new);
        inputIndexes = new char[rowCount];
        inputRows = new int[rowCount];
        for (int inputIndex = 0; inputIndex < storages.length; inputIndex++) {
            int[] rowMap = inputs.get(inputIndex).rowMap();
            for (int inputRow = 0; inputRow < rowMap.length; inputRow++) {
                if (rowMap[inputRow] >= 0) {
                    inputIndexes[rowMap[inputRow]] = (char) inputIndex;
                    inputRows[rowMap[inputRow]] = inputRow;
                }
            }
        }
    }

    VectorIndex getInputIndex(int row) {
        return inputs.get(inputIndexes[row]).index();
    }

    int getInputRow(int row) {
        return inputRows[row];
    }

    void readVector(int row, byte[] destination, int destinationOffset) {
        storages[inputIndexes[row]].readVector(inputRows[row], destination, destinationOffset);
    }

    /** Writes the code blocks of {@code slotCount} slots; {@code slotRows} returns the row of each. */
    void writeCodes(int slotCount, IntUnaryOperator slotRows, IndexOutput output) throws IOException {
        byte[] block = new byte[BLOCK_BYTES];
        for (int firstSlot = 0; firstSlot < slotCount; firstSlot += BLOCK_ROW_COUNT) {
            Arrays.fill(block, (byte) 0);
            for (int lane = 0; lane < Math.min(BLOCK_ROW_COUNT, slotCount - firstSlot); lane++) {
                int row = slotRows.applyAsInt(firstSlot + lane);
                VectorStorage storage = storages[inputIndexes[row]];
                for (int subspace = 0; subspace < SUBSPACE_COUNT; subspace++) {
                    block[subspace * BLOCK_ROW_COUNT + lane] = storage.getCode(inputRows[row], subspace);
                }
            }
            output.writeBytes(block, BLOCK_BYTES);
        }
    }
}
