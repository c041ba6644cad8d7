package io.tidemark.index.keyword;

import com.google.common.collect.ImmutableList;
import io.tidemark.api.proto.Operation;
import io.tidemark.index.spi.IndexComponent;
import io.tidemark.index.spi.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The keyword index of a head: each collection appends to the last of its own blocks. */
final class HeadIndex extends KeywordIndex implements IndexComponent.Head<KeywordIndex> {
    /** A term's dictionary slots, bytes, counters and postings array, with the slack of arrays that double. */
    private static final int HEAP_BYTES_PER_TERM = 112;

    private final Map<Long, List<HeadBlock>> blocksByCollection = new ConcurrentHashMap<>();
    private final List<HeadBlock> blocksByRow = new ArrayList<>();
    private final EndLogCursor endLogCursor = new EndLogCursor();
    private long termCount;

    HeadIndex(Rows rows) {
        super(rows);
    }

    @Override
    public void appendRow(long collectionId, Operation upsert) {
        List<HeadBlock> blocks = listBlocks(collectionId);
        if (blocks.isEmpty() || blocks.getLast().isFull()) {
            blocks = ImmutableList.<HeadBlock>builder()
                    .addAll(blocks)
                    .add(new HeadBlock(rows))
                    .build();
            blocksByCollection.put(collectionId, blocks);
        }
        HeadBlock block = blocks.getLast();
        termCount -= block.getTermCount();
        block.appendRow(assignRow(block), upsert.getAnalyzer(), upsert.getText());
        termCount += block.getTermCount();
    }

    @Override
    public long estimateHeapBytes() {
        return termCount * HEAP_BYTES_PER_TERM;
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
    EndLogCursor getEndLogCursor(List<? extends Block> blocks) {
        return endLogCursor;
    }

    @Override
    synchronized Block findBlock(int sourceRow) {
        return blocksByRow.get(sourceRow);
    }
}
