package io.tidemark.index.vector;

import static io.tidemark.index.vector.VectorStorage.BLOCK_ROW_COUNT;

import io.tidemark.index.spi.PartitionSources.Source;
import io.tidemark.index.spi.Rows;
import io.tidemark.index.spi.Rows.RowFilter;
import io.tidemark.index.spi.Rows.RowRange;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** The rows of one source that one query can return: in its collection, matching its filter and visible. */
final class SourceRows {
    private final Rows rows;
    private final VectorIndex index;
    private final long collectionId;
    private final long snapshotTs;
    private final RowRange range;
    private final VectorStorage storage;
    private final @Nullable RowFilter filter;
    private final @Nullable FixedBitSet filterBits;
    private final int estimatedMatchCount;

    SourceRows(Source<VectorIndex> source, VectorQuery query) {
        rows = source.rows();
        index = source.index();
        collectionId = query.collectionId();
        snapshotTs = query.snapshotTs();
        range = rows.getRange(collectionId);
        // Read after the range, so that a growing head's storage covers it.
        storage = index.getStorage();
        filter = query.request().hasFilter() && range.getRowCount() > 0
                ? rows.compileFilter(collectionId, query.request().getFilter())
                : null;
        filterBits = filter == null ? null : filter.getBits();
        estimatedMatchCount = filter == null || filterBits == null ? range.getRowCount() : filter.estimateRowCount();
    }

    Rows getRows() {
        return rows;
    }

    VectorIndex getIndex() {
        return index;
    }

    VectorStorage getStorage() {
        return storage;
    }

    RowRange getRange() {
        return range;
    }

    int getEstimatedMatchCount() {
        return estimatedMatchCount;
    }

    int getFirstBlock() {
        return range.startRow() / BLOCK_ROW_COUNT;
    }

    int getEndBlock() {
        return Math.ceilDiv(range.endRow(), BLOCK_ROW_COUNT);
    }

    /** Clears the bits of rows outside the range, the collection and the filter's bit set; masks[0] is firstBlock. */
    void restrictMasks(long[] masks, int firstBlock, int blockCount) {
        if (firstBlock == getFirstBlock()) {
            masks[0] &= -1L << range.startRow();
        }
        if (firstBlock + blockCount == getEndBlock()) {
            masks[blockCount - 1] &= -1L >>> -range.endRow();
        }
        if (filterBits != null) {
            applyFilterBits(filterBits.getBits(), masks, firstBlock - getFirstBlock(), blockCount);
        }
        if (!index.isSortedByCollection()) {
            clearOtherCollections(masks, firstBlock, blockCount);
        }
    }

    /** Applies the remaining, more expensive conditions to a row that {@link #restrictMasks} kept. */
    boolean isMatch(int row) {
        return rows.isVisible(row, snapshotTs) && (filter == null || filterBits != null || filter.test(row));
    }

    /** Bit 0 of {@code words} is the range's start row, which need not start a block. */
    private void applyFilterBits(long[] words, long[] masks, int firstWord, int blockCount) {
        int shift = range.startRow() % BLOCK_ROW_COUNT;
        long previous = firstWord > 0 ? words[firstWord - 1] : 0;
        for (int i = 0; i < blockCount; i++) {
            long word = firstWord + i < words.length ? words[firstWord + i] : 0;
            masks[i] &= (word << shift) | (previous >>> 1 >>> (Long.SIZE - 1 - shift));
            previous = word;
        }
    }

    private void clearOtherCollections(long[] masks, int firstBlock, int blockCount) {
        for (int i = 0; i < blockCount; i++) {
            for (long remaining = masks[i]; remaining != 0; remaining &= remaining - 1) {
                int row = (firstBlock + i) * BLOCK_ROW_COUNT + Long.numberOfTrailingZeros(remaining);
                if (rows.getCollectionId(row) != collectionId) {
                    masks[i] &= ~Long.lowestOneBit(remaining);
                }
            }
        }
    }
}
