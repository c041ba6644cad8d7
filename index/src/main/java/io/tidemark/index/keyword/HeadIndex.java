package io.tidemark.index.keyword;

import com.google.common.collect.ImmutableList;
import io.tidemark.api.proto.Operation;
import io.tidemark.index.attribute.RowRange;
import io.tidemark.index.keyword.block.BlockSnapshot;
import io.tidemark.index.keyword.head.HeadBlock;
import io.tidemark.index.spi.IndexComponent;
import io.tidemark.index.spi.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The keyword index of a head: each collection appends to the last of its own blocks. */
final class HeadIndex extends KeywordIndex implements IndexComponent.Head<KeywordIndex> {
    private final Map<Long, List<HeadBlock>> blocksByCollection = new ConcurrentHashMap<>();
    private final List<HeadBlock> blocksByRow = new ArrayList<>();

    /** The number of entries of the head's end log that their blocks have received. */
    private volatile int distributedCount;

    // Used only by the appending thread.
    private long heapBytes;
    private long lastCollectionId;
    private @Nullable HeadBlock lastBlock;

    HeadIndex(Rows rows) {
        super(rows);
    }

    @Override
    public void appendRow(long collectionId, Operation upsert) {
        HeadBlock block = findOpenBlock(collectionId);
        heapBytes -= block.estimateHeapBytes();
        block.appendRow(assignRow(block), upsert.getAnalyzer(), upsert.getText());
        heapBytes += block.estimateHeapBytes();
    }

    /** A segment cannot list a row's terms, so only a row of a head is copied without tokenizing. */
    @Override
    public void appendCopy(long collectionId, Operation upsert, KeywordIndex source, int sourceRow) {
        if (!(source instanceof HeadIndex sourceHead)) {
            appendRow(collectionId, upsert);
            return;
        }
        HeadBlock block = findOpenBlock(collectionId);
        heapBytes -= block.estimateHeapBytes();
        block.appendCopy(assignRow(block), sourceHead.findBlock(sourceRow), sourceRow);
        heapBytes += block.estimateHeapBytes();
    }

    @Override
    public long estimateHeapBytes() {
        return heapBytes;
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
    BlockSnapshot[] createSnapshots(long collectionId, long snapshotTs) {
        List<HeadBlock> blocks = listBlocks(collectionId);
        if (blocks.isEmpty()) {
            return NO_BLOCKS;
        }
        int endedCount = rows.countEndedRows(collectionId, snapshotTs);
        if (distributedCount < endedCount) {
            distributeEndedRows(rows.getRange(collectionId), endedCount);
        }
        BlockSnapshot[] snapshots = new BlockSnapshot[blocks.size()];
        for (int index = 0; index < snapshots.length; index++) {
            snapshots[index] = blocks.get(index).captureSnapshot(snapshotTs, endedCount);
        }
        return snapshots;
    }

    private synchronized void distributeEndedRows(RowRange range, int endedCount) {
        int index = distributedCount;
        for (; index < endedCount; index++) {
            int sourceRow = rows.getEndedRow(range, index);
            blocksByRow.get(sourceRow).addEndedRow(index, sourceRow);
        }
        distributedCount = index;
    }

    private HeadBlock findOpenBlock(long collectionId) {
        if (lastBlock != null && collectionId == lastCollectionId && !lastBlock.isFull()) {
            return lastBlock;
        }
        List<HeadBlock> blocks = listBlocks(collectionId);
        if (blocks.isEmpty() || blocks.getLast().isFull()) {
            blocks = ImmutableList.<HeadBlock>builder()
                    .addAll(blocks)
                    .add(new HeadBlock(rows))
                    .build();
            blocksByCollection.put(collectionId, blocks);
        }
        lastCollectionId = collectionId;
        lastBlock = blocks.getLast();
        return lastBlock;
    }

    private synchronized int assignRow(HeadBlock block) {
        blocksByRow.add(block);
        return blocksByRow.size() - 1;
    }

    private synchronized HeadBlock findBlock(int sourceRow) {
        return blocksByRow.get(sourceRow);
    }
}
