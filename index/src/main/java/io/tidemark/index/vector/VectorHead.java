package io.tidemark.index.vector;

import static io.tidemark.text.Embedding.DIMENSION_COUNT;

import io.tidemark.api.proto.Operation;
import io.tidemark.index.spi.IndexComponent;
import io.tidemark.text.Embedding;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Appends rows to storage that doubles when it is full. A search keeps using the storage that it started with. A row with a
 * client vector has a zero embedding, so that row numbers index the embeddings.
 */
final class VectorHead implements IndexComponent.Head<VectorIndex> {
    private final Map<Long, FloatTable> floatTables = new ConcurrentHashMap<>();
    private final VectorIndex index = new VectorIndex(
            VectorStorage.allocateRows(VectorStorage.BLOCK_ROW_COUNT),
            /* sortedByCollection= */ false,
            Map.of(),
            floatTables);
    private int rowCount;
    private long floatTableBytes;

    @Override
    public void appendRow(long collectionId, Operation upsert) {
        int dimensionCount = upsert.getVectorDimensionCount();
        if (dimensionCount == 0) {
            appendEmbedding(Embedding.embedText(upsert.getText()));
        } else {
            appendFloatVector(
                    collectionId,
                    upsert.getVector().isEmpty()
                            ? new float[dimensionCount]
                            : FloatTable.parseVector(upsert.getVector()));
        }
    }

    @Override
    public void appendCopy(long collectionId, Operation upsert, VectorIndex source, int sourceRow) {
        FloatTable table = source.findFloatTable(collectionId);
        if (table == null) {
            byte[] embedding = new byte[DIMENSION_COUNT];
            source.getStorage().readVector(sourceRow, embedding, 0);
            appendEmbedding(embedding);
        } else {
            appendFloatVector(collectionId, table.readVector(table.findSlot(sourceRow)));
        }
    }

    private void appendEmbedding(byte[] embedding) {
        int row = allocateRow();
        index.getStorage().writeRow(row, embedding);
    }

    private void appendFloatVector(long collectionId, float[] vector) {
        FloatTable table = floatTables.get(collectionId);
        FloatTable appended = Objects.requireNonNullElseGet(table, () -> FloatTable.createEmpty(vector.length))
                .appendRow(allocateRow(), vector);
        floatTableBytes += appended.getSizeBytes() - (table == null ? 0 : table.getSizeBytes());
        floatTables.put(collectionId, appended);
    }

    private int allocateRow() {
        if (rowCount == index.getStorage().getRowCapacity()) {
            index.setStorage(index.getStorage().copyWithCapacity(2 * rowCount));
        }
        return rowCount++;
    }

    @Override
    public VectorIndex getIndex() {
        return index;
    }

    /** The tables are native memory, which the JVM limits to the size of the heap. */
    @Override
    public long estimateHeapBytes() {
        return floatTableBytes;
    }
}
