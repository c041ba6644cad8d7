package io.tidemark.index.keyword;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import io.tidemark.index.spi.IndexComponent;
import io.tidemark.index.spi.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The keyword index of a head: each collection appends to the last of its own blocks. */
final class HeadIndex extends KeywordIndex implements IndexComponent.Head<KeywordIndex> {
    private final Map<Long, List<HeadBlock>> blocksByCollection = new ConcurrentHashMap<>();
    private final List<HeadBlock> blocksByRow = new ArrayList<>();

    HeadIndex(Rows rows) {
        super(rows);
    }

    @Override
    public void appendRow(long collectionId, ByteString text) {
        List<HeadBlock> blocks = listBlocks(collectionId);
        if (blocks.isEmpty() || blocks.getLast().isFull()) {
            blocks = ImmutableList.<HeadBlock>builder()
                    .addAll(blocks)
                    .add(new HeadBlock(rows))
                    .build();
            blocksByCollection.put(collectionId, blocks);
        }
        blocks.getLast().appendRow(assignRow(blocks.getLast()), text);
    }

    private synchronized int assignRow(HeadBlock block) {
        blocksByRow.add(block);
        return blocksByRow.size() - 1;
    }

    @Override
    public KeywordIndex getIndex() {
        return this;
    }

    @Override
    List<HeadBlock> listBlocks(long collectionId) {
        return blocksByCollection.getOrDefault(collectionId, List.of());
    }

    @Override
    synchronized Block findBlock(int sourceRow) {
        return blocksByRow.get(sourceRow);
    }
}
