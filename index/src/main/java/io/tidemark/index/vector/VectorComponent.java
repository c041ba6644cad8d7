package io.tidemark.index.vector;

import static io.tidemark.index.vector.ProductQuantizer.SUBSPACE_COUNT;
import static io.tidemark.index.vector.VectorStorage.BLOCK_BYTES;
import static io.tidemark.index.vector.VectorStorage.BLOCK_ROW_COUNT;
import static io.tidemark.text.Embedding.DIMENSION_COUNT;

import io.tidemark.index.spi.IndexComponent;
import io.tidemark.index.spi.Rows;
import io.tidemark.text.Embedding;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.store.IndexOutput;

/** Builds and opens vector indexes. A row is embedded and encoded once, in a head; seals and merges copy its bytes. */
public final class VectorComponent implements IndexComponent<VectorIndex> {
    public static final VectorComponent INSTANCE = new VectorComponent();

    private VectorComponent() {}

    @Override
    public String getFileExtension() {
        return "vec";
    }

    /** The version covers the layout, the rotation and the codebook. */
    @Override
    public int getFormatVersion() {
        return 1;
    }

    @Override
    public Head<VectorIndex> createHead(Rows rows) {
        return new VectorHead(Embedding::embedText);
    }

    @Override
    public void writeSegment(Rows rows, List<Input<VectorIndex>> inputs, IndexOutput output) throws IOException {
        int rowCount = rows.getRowCount();
        RowOrigins origins = new RowOrigins(rowCount, inputs);
        byte[] block = new byte[BLOCK_BYTES];
        for (int firstRow = 0; firstRow < rowCount; firstRow += BLOCK_ROW_COUNT) {
            Arrays.fill(block, (byte) 0);
            for (int row = firstRow; row < Math.min(rowCount, firstRow + BLOCK_ROW_COUNT); row++) {
                VectorStorage storage = origins.getStorage(row);
                int inputRow = origins.getInputRow(row);
                for (int subspace = 0; subspace < SUBSPACE_COUNT; subspace++) {
                    block[subspace * BLOCK_ROW_COUNT + row - firstRow] = storage.getCode(inputRow, subspace);
                }
            }
            output.writeBytes(block, BLOCK_BYTES);
        }
        byte[] vectors = new byte[BLOCK_ROW_COUNT * DIMENSION_COUNT];
        for (int firstRow = 0; firstRow < rowCount; firstRow += BLOCK_ROW_COUNT) {
            int blockRowCount = Math.min(BLOCK_ROW_COUNT, rowCount - firstRow);
            for (int i = 0; i < blockRowCount; i++) {
                origins.getStorage(firstRow + i)
                        .readVector(origins.getInputRow(firstRow + i), vectors, i * DIMENSION_COUNT);
            }
            output.writeBytes(vectors, blockRowCount * DIMENSION_COUNT);
        }
    }

    @Override
    public VectorIndex openSegment(Rows rows, MemorySegment body) {
        return new VectorIndex(VectorStorage.wrapBody(body, rows.getRowCount()), /* sortedByCollection= */ true);
    }

    /** The inverse of the inputs' row maps. */
    private static final class RowOrigins {
        private final VectorStorage[] storages;
        private final char[] inputIndexes;
        private final int[] inputRows;

        RowOrigins(int rowCount, List<Input<VectorIndex>> inputs) {
            if (inputs.size() > Character.MAX_VALUE) {
                throw new IllegalArgumentException("inputs has " + inputs.size() + " elements; the limit is 65535");
            }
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

        VectorStorage getStorage(int row) {
            return storages[inputIndexes[row]];
        }

        int getInputRow(int row) {
            return inputRows[row];
        }
    }
}
