package io.tidemark.index.keyword;

import io.tidemark.index.keyword.block.BlockSnapshot;
import io.tidemark.index.keyword.segment.FieldViews;
import io.tidemark.index.keyword.segment.KeywordFile;
import io.tidemark.index.keyword.segment.SegmentBlock;
import io.tidemark.index.spi.Rows;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.List;

/** The keyword index of a segment. */
final class SegmentIndex extends KeywordIndex {
    /** The first query opens a smaller block, and reads its end log, in under a millisecond. */
    private static final int MIN_PREPARED_ROW_COUNT = 16_384;

    private final KeywordFile file;

    SegmentIndex(Rows rows, MemorySegment body) throws IOException {
        super(rows);
        file = new KeywordFile(rows, body);
    }

    void prepareLargeBlocks() {
        file.streamCollectionIds(MIN_PREPARED_ROW_COUNT).forEach(collectionId -> {
            processEndedRows(collectionId);
            listBlocks(collectionId).forEach(block -> FieldViews.prepareViews(collectionId, block));
        });
    }

    @Override
    List<SegmentBlock> listBlocks(long collectionId) {
        SegmentBlock block = file.findBlock(collectionId);
        return block == null ? List.of() : List.of(block);
    }

    @Override
    BlockSnapshot[] createSnapshots(long collectionId, long snapshotTs) {
        SegmentBlock block = file.findBlock(collectionId);
        return block == null
                ? NO_BLOCKS
                : new BlockSnapshot[] {
                    new BlockSnapshot(block, snapshotTs, rows.countEndedRows(collectionId, snapshotTs))
                };
    }
}
