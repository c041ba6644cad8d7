package io.tidemark.index.keyword.scan;

import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.index.filter.CompiledFilter;
import io.tidemark.index.filter.LaneFilter;
import io.tidemark.index.filter.PositionSet;
import io.tidemark.index.filter.RowMatches;
import io.tidemark.index.filter.RowOrder;
import io.tidemark.index.keyword.block.Block;
import org.jspecify.annotations.Nullable;

/** One query's attribute filter on the rows of one block. Not thread-safe. */
public final class BlockFilter {
    private final Block block;
    private final long collectionId;
    private final CompiledFilter filter;

    /** Null in a head. */
    private final @Nullable RowOrder order;

    // Both are created on first use, because a small block often has no candidate.
    private @Nullable LaneFilter laneFilter;
    private @Nullable RowMatches matches;

    public BlockFilter(Block block, long collectionId, CompiledFilter filter) {
        this.block = block;
        this.collectionId = collectionId;
        this.filter = filter;
        order = block.getRowOrder();
    }

    /** Returns null if the request has no filter. */
    public static @Nullable BlockFilter createFilter(Block block, long collectionId, KeywordRequest request) {
        return request.hasFilter()
                ? new BlockFilter(block, collectionId, CompiledFilter.compileFilter(request.getFilter()))
                : null;
    }

    public RowMatches getMatches() {
        if (matches == null) {
            matches = block.rows.findMatches(collectionId, filter);
        }
        return matches;
    }

    private LaneFilter getLaneFilter(RowOrder rowOrder) {
        if (laneFilter == null) {
            laneFilter = getMatches().toLaneFilter(rowOrder);
        }
        return laneFilter;
    }

    /** Returns the matching rows if an earlier query has listed them. It does not look up the filter's values. */
    @Nullable
    PositionSet findCachedRows() {
        return order == null
                ? null
                : LaneFilter.findCachedPositions(order, block.getSourceRowAtRank(0), block.getRowCount(), filter);
    }

    /** Returns true only if no row matches. */
    public boolean isEmpty() {
        return estimateShare() == 0;
    }

    /** Returns 1 for a head, whose share is unknown. */
    double estimateShare() {
        return order == null ? 1 : (double) getMatches().estimateRowCount() / block.getRowCount();
    }

    /** Returns the matching rows if they are cached, or cheaper than {@code expectedTestCount} tests of candidates. */
    public @Nullable PositionSet findRows(long expectedTestCount) {
        return order == null ? null : getLaneFilter(order).findPositions(expectedTestCount);
    }

    /** Sets bit {@code i} of the result if candidate {@code i} matches. */
    long testCandidates(CandidateBatch batch) {
        if (order != null) {
            return getLaneFilter(order).testPositions(batch.rows, 0, batch.count);
        }
        block.readRows(batch.rows, 0, batch.count, batch.sourceRows, batch.values);
        return getMatches().testRows(batch.sourceRows, 0, batch.count);
    }
}
