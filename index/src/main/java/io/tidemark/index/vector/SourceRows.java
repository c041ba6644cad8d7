package io.tidemark.index.vector;

import static io.tidemark.index.vector.VectorStorage.BLOCK_ROW_COUNT;

import io.tidemark.index.filter.CompiledFilter;
import io.tidemark.index.spi.PartitionSources.Source;
import io.tidemark.index.spi.Rows;
import io.tidemark.index.spi.Rows.RowFilter;
import io.tidemark.index.spi.Rows.RowRange;
import java.util.List;
import org.apache.lucene.search.DocIdSetIterator;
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

    SourceRows(Source<VectorIndex> source, VectorQuery query, @Nullable CompiledFilter compiledFilter) {
        rows = source.rows();
        index = source.index();
        collectionId = query.collectionId();
        snapshotTs = query.snapshotTs();
        RowRange earlierRange = rows.getRange(collectionId);
        filter = compiledFilter != null && earlierRange.getRowCount() > 0
                ? rows.evaluateFilter(collectionId, compiledFilter)
                : null;
        filterBits = filter == null ? null : filter.getBits();
        // A head can have grown since earlierRange was read.
        range = filterBits == null
                ? earlierRange
                : new RowRange(earlierRange.startRow(), earlierRange.startRow() + filterBits.length());
        // Read after the range, so that a growing head's storage covers it.
        storage = index.getStorage();
        estimatedMatchCount = filter == null || filterBits == null ? range.getRowCount() : filter.estimateRowCount();
    }

    Rows getRows() {
        return rows;
    }

    VectorIndex getIndex() {
        return index;
    }

    /** Returns false for a head. */
    boolean isSegment() {
        return index.isSortedByCollection();
    }

    long getCollectionId() {
        return collectionId;
    }

    VectorStorage getStorage() {
        return storage;
    }

    RowRange getRange() {
        return range;
    }

    int getFirstBlock() {
        return range.startRow() / BLOCK_ROW_COUNT;
    }

    int getEndBlock() {
        return Math.ceilDiv(range.endRow(), BLOCK_ROW_COUNT);
    }

    ScanRange createScanRange(int windowBlockCount) {
        return new ScanRange(index, getFirstBlock(), getEndBlock(), windowBlockCount);
    }

    /** Returns an upper bound. */
    int getEstimatedMatchCount() {
        return estimatedMatchCount;
    }

    static long sumEstimatedMatchCounts(List<SourceRows> sources) {
        long matchCount = 0;
        for (SourceRows source : sources) {
            matchCount += source.estimatedMatchCount;
        }
        return matchCount;
    }

    int countVisibleRows() {
        return rows.countVisibleRows(collectionId, snapshotTs);
    }

    /** Returns the filter's matches, with bit 0 for the range's start row; null without a filter and in some heads. */
    @Nullable
    FixedBitSet getFilterBits() {
        return filterBits;
    }

    /** Selects the rows of blocks [firstBlock, endBlock) that are in the range and the filter's bit set. */
    int selectRows(int firstBlock, int endBlock, BlockMasks selection) {
        return selection.selectSlots(firstBlock, endBlock, range.startRow(), range.endRow(), filterBits);
    }

    /**
     * Fills {@code buffer} with the collection's selected rows from {@code firstBlock} on: enough that their cache misses
     * overlap, unless {@code endBlock} comes first.
     *
     * @return the block at which it stopped
     */
    int listRows(int firstBlock, int endBlock, RowBuffer buffer) {
        buffer.count = 0;
        int block = firstBlock;
        for (; block < endBlock && buffer.count <= RowBuffer.SPARE_CAPACITY; block += BlockMasks.CAPACITY) {
            selectRows(block, Math.min(endBlock, block + BlockMasks.CAPACITY), buffer.selection);
            buffer.appendSelection();
        }
        if (!index.isSortedByCollection()) {
            int keptCount = 0;
            for (int i = 0; i < buffer.count; i++) {
                if (rows.getCollectionId(buffer.rows[i]) == collectionId) {
                    buffer.rows[keptCount++] = buffer.rows[i];
                }
            }
            buffer.count = keptCount;
        }
        return Math.min(block, endBlock);
    }

    /**
     * Fills {@code buffer} with up to {@code maxCount} rows from {@code firstRow} on that are in the range and the filter's
     * bit set. Returns the {@code firstRow} of the next call.
     */
    int listFirstRows(int firstRow, int maxCount, RowBuffer buffer) {
        buffer.count = 0;
        int row = firstRow;
        for (; row < range.endRow() && buffer.count < maxCount; row++) {
            if (filterBits != null) {
                int bit = filterBits.nextSetBit(row - range.startRow());
                if (bit == DocIdSetIterator.NO_MORE_DOCS) {
                    return range.endRow();
                }
                row = range.startRow() + bit;
            }
            buffer.rows[buffer.count++] = row;
        }
        return row;
    }

    void removeInvisibleRows(RowBuffer buffer) {
        int keptCount = 0;
        for (int start = 0; start < buffer.count; start += Long.SIZE) {
            long visible =
                    rows.findVisibleRows(buffer.rows, start, Math.min(Long.SIZE, buffer.count - start), snapshotTs);
            for (; visible != 0; visible &= visible - 1) {
                int index = start + Long.numberOfTrailingZeros(visible);
                buffer.rows[keptCount] = buffer.rows[index];
                buffer.scores[keptCount++] = buffer.scores[index];
            }
        }
        buffer.count = keptCount;
    }

    /** Applies the remaining conditions to a row that is in the range and in the filter's bit set. */
    boolean isMatch(int row) {
        return rows.isVisible(row, snapshotTs)
                && (index.isSortedByCollection()
                        || (rows.getCollectionId(row) == collectionId
                                && (filter == null || filterBits != null || filter.test(row))));
    }
}
