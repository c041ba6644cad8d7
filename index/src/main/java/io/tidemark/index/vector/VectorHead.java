package io.tidemark.index.vector;

import io.tidemark.api.TextFields;
import io.tidemark.api.proto.Operation;
import io.tidemark.index.spi.IndexComponent;
import io.tidemark.index.vector.code.VectorSpace;
import io.tidemark.index.vector.store.HeadTable;
import io.tidemark.index.vector.store.VectorTable;
import io.tidemark.text.Embedding;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Embeds and encodes the rows of a head. */
final class VectorHead implements IndexComponent.Head<VectorIndex>, VectorIndex {
    private final HeadTable embeddings = new HeadTable(VectorSpace.EMBEDDING);
    private final Map<Long, HeadTable> clientTables = new ConcurrentHashMap<>();
    private int rowCount;
    private long clientTableBytes;

    @Override
    public void appendRow(long collectionId, Operation upsert) {
        VectorSpace space = new VectorSpace(upsert.getVectorDimensionCount());
        if (space.isEmbedding()) {
            appendRecord(collectionId, space, Embedding.embedText(TextFields.joinFields(upsert.getText())));
        } else if (upsert.getVector().isEmpty()) {
            appendRecord(collectionId, space, new byte[space.getRecordBytes()]);
        } else {
            appendRecord(collectionId, space, VectorSpace.createClientRecord(upsert.getVector()));
        }
    }

    /** The text is not embedded again. Encoding takes about as long as the 16 cache misses of reading the codes. */
    @Override
    public void appendCopy(long collectionId, Operation upsert, VectorIndex source, int sourceRow) {
        VectorTable table = source.findTable(collectionId, sourceRow);
        byte[] record = new byte[table.getSpace().getRecordBytes()];
        table.readRecord(sourceRow, record, 0);
        appendRecord(collectionId, table.getSpace(), record);
    }

    void appendRecord(long collectionId, VectorSpace space, byte[] record) {
        if (space.isEmbedding()) {
            embeddings.appendRow(rowCount, record);
        } else {
            HeadTable previous = clientTables.get(collectionId);
            long previousBytes = previous == null ? 0 : previous.getSizeBytes();
            HeadTable table = clientTables.computeIfAbsent(collectionId, _ -> new HeadTable(space));
            table.appendRow(rowCount, record);
            clientTableBytes += table.getSizeBytes() - previousBytes;
        }
        rowCount++;
    }

    @Override
    public VectorTable findTable(long collectionId, int row) {
        return (clientTables.isEmpty() ? embeddings : clientTables.getOrDefault(collectionId, embeddings)).getTable();
    }

    @Override
    public boolean isHead() {
        return true;
    }

    @Override
    public VectorIndex getIndex() {
        return this;
    }

    /** The tables are native memory, which the JVM limits to the size of the heap. */
    @Override
    public long estimateHeapBytes() {
        return clientTableBytes;
    }
}
