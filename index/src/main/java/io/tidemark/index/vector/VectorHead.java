package io.tidemark.index.vector;

import com.google.protobuf.ByteString;
import io.tidemark.index.spi.IndexComponent;
import java.util.Map;
import java.util.function.Function;

/** Appends rows to storage that doubles when it is full. A search keeps using the storage that it started with. */
final class VectorHead implements IndexComponent.Head<VectorIndex> {
    private final Function<ByteString, byte[]> embedding;
    private final VectorIndex index = new VectorIndex(
            VectorStorage.allocateRows(VectorStorage.BLOCK_ROW_COUNT), /* sortedByCollection= */ false, Map.of());
    private int rowCount;

    VectorHead(Function<ByteString, byte[]> embedding) {
        this.embedding = embedding;
    }

    @Override
    public void appendRow(long collectionId, ByteString text) {
        if (rowCount == index.getStorage().getRowCapacity()) {
            index.setStorage(index.getStorage().copyWithCapacity(2 * rowCount));
        }
        index.getStorage().writeRow(rowCount, embedding.apply(text));
        rowCount++;
    }

    @Override
    public VectorIndex getIndex() {
        return index;
    }
}
