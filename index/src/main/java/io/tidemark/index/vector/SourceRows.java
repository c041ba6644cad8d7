package io.tidemark.index.vector;

import io.tidemark.index.spi.PartitionSources.Source;
import io.tidemark.index.spi.Rows;
import io.tidemark.index.spi.Rows.RowFilter;
import io.tidemark.index.spi.Rows.RowRange;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** The rows of one source that one query can return: in its collection, matching its filter and visible. */
final class SourceRows {
    /** Below one filter match in this many rows, scoring every match costs less than scanning the codes. */
    private static final int MAX_SCAN_ROWS_PER_MATCH = 200;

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

    /** Returns an upper bound. */
    int getEstimatedMatchCount() {
        return estimatedMatchCount;
    }

    boolean isScanCheaper() {
        return estimatedMatchCount > range.getRowCount() / MAX_SCAN_ROWS_PER_MATCH;
    }

    /** Returns the filter's matches, with bit 0 for the range's start row; null without a filter and in a head. */
    @Nullable
    FixedBitSet getFilterBits() {
        return filterBits;
    }

    boolean isInCollection(int row) {
        return rows.getCollectionId(row) == collectionId;
    }

    /** Applies the remaining, more expensive conditions to a row that {@link BlockLayout#resolveRows} kept. */
    boolean isMatch(int row) {
        return rows.isVisible(row, snapshotTs) && (filter == null || filterBits != null || filter.test(row));
    }
}
