package io.tidemark.index.vector.search;

import static io.tidemark.index.vector.kernel.CodeScanKernels.BLOCK_SLOT_COUNT;

import io.tidemark.index.filter.LaneFilter;
import io.tidemark.index.filter.PositionSet;
import io.tidemark.index.filter.RowMatches;
import io.tidemark.index.vector.code.QueryCode;
import io.tidemark.index.vector.kernel.CodeScanKernels;
import io.tidemark.index.vector.store.ListOrder;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * Collects one query's candidates in one source, and later resolves them to matching rows. A selective filter masks the scan. Any other is tested
 * only on the candidates that are scored, so that its cost does not follow the source's size.
 */
final class CodeScan {
    // A mask costs less than tests once more than one in this many slots would be tested.
    private static final int ROW_ORDER_SLOTS_PER_TEST = 256;
    private static final int LIST_ORDER_SLOTS_PER_TEST = 2048;

    /** In list order, a denser mask skips few blocks, and reading it costs more than testing the candidates. */
    private static final int MIN_SLOTS_PER_MASKED_MATCH = CodeScanKernels.HAS_WHOLE_TABLES ? 24 : 12;

    final SourceMatches source;
    final CandidateList candidates;

    final QuerySearch query;
    final QueryCode code;
    final LevelCollector collector;
    final @Nullable SlotMask mask;
    final double liveMatchesPerSlot;
    final double liveMatchesPerCandidate;

    private final @Nullable LaneFilter laneFilter;

    /** A bit for each block that has a slot of a selected list; null for all blocks. */
    private long @Nullable [] selectedBlocks;

    private int blockCount;

    /** @param candidateShare the share of all slots that is expected to reach the scan's level */
    CodeScan(QuerySearch query, SourceMatches source, LevelCollector collector, double candidateShare) {
        this.query = query;
        this.source = source;
        this.collector = collector;
        SourceView view = source.view();
        code = query.getCode();
        RowMatches filter = source.filter();
        if (view.table().getOrder() instanceof ListOrder order) {
            laneFilter = filter != null && candidateShare * LIST_ORDER_SLOTS_PER_TEST > 1
                    ? filter.toLaneFilter(order)
                    : null;
            PositionSet positions = laneFilter == null
                            || filter == null
                            || filter.estimateRowCount() > view.getSlotCount() / MIN_SLOTS_PER_MASKED_MATCH
                    ? null
                    : laneFilter.findPositions((long) (candidateShare * view.getSlotCount()));
            mask = positions == null ? null : new SlotMask.Positions(positions);
        } else {
            laneFilter = null;
            mask = view.collectionRows() != null || candidateShare * ROW_ORDER_SLOTS_PER_TEST > 1
                    ? SlotMask.createInRowOrder(source)
                    : null;
        }
        liveMatchesPerSlot = source.estimateLiveCount() / view.getSlotCount();
        liveMatchesPerCandidate =
                mask == null ? liveMatchesPerSlot : (double) view.visibleRowCount() / view.getRowCount();
        double expectedCount = 2 * candidateShare * source.estimateLiveCount() / liveMatchesPerCandidate;
        candidates = new CandidateList((int) Math.min(LevelCollector.MAX_CANDIDATE_COUNT, expectedCount));
    }

    /** Returns an upper bound. It counts a mask only if the estimate is below {@code limit}. */
    int countMatches(int limit) {
        return mask != null && source.estimateLiveCount() < limit
                ? mask.countMatches()
                : source.view().getSlotCount();
    }

    /** Prepares a scan that collects at least the rows of {@code region}. */
    void startScan(Region region) {
        selectedBlocks = !region.hasAllLists() && source.view().table().getOrder() instanceof ListOrder order
                ? findBlocks(order, region)
                : null;
        blockCount = selectedBlocks == null
                ? Math.ceilDiv(source.view().getSlotCount(), BLOCK_SLOT_COUNT)
                : countBits(selectedBlocks);
    }

    /** Prepares a scan of the blocks that {@code region} adds to those of {@link #startScan}. Returns false if that one covered all blocks. */
    boolean extendScan(Region region) {
        long[] scannedBlocks = selectedBlocks;
        if (scannedBlocks == null || !(source.view().table().getOrder() instanceof ListOrder order)) {
            return false;
        }
        selectedBlocks = findBlocks(order, region);
        for (int i = 0; i < scannedBlocks.length; i++) {
            selectedBlocks[i] &= ~scannedBlocks[i];
        }
        blockCount = countBits(selectedBlocks);
        return true;
    }

    private static int countBits(long[] words) {
        return new FixedBitSet(words, words.length * Long.SIZE).cardinality();
    }

    private long[] findBlocks(ListOrder order, Region region) {
        return order.findBlocks(query.getListScores().selectLists(region.minimumListScore(), region.endListScore()));
    }

    /** Returns a bit for each block that the scan needs, or null for all. */
    long @Nullable [] getSelectedBlocks() {
        return selectedBlocks;
    }

    /** Counts the blocks that the scan needs, before its mask. */
    int getBlockCount() {
        return blockCount;
    }

    /** Estimates the time of a separate scan, as a share of that for all blocks. */
    double estimateCostShare() {
        double share = (double) blockCount / Math.ceilDiv(source.view().getSlotCount(), BLOCK_SLOT_COUNT);
        if (mask == null) {
            return share;
        }
        double blockShare = mask instanceof SlotMask.ShiftedBits bits ? bits.estimateBlockShare() : 1;
        return share
                * Math.min(blockShare, liveMatchesPerSlot * BLOCK_SLOT_COUNT / CodeScanKernels.SLOTS_PER_BLOCK_COST);
    }

    /** Scores the matching candidates in {@code region}, and passes the visible ones that reach its minimum score to {@code consumer}. */
    void scoreCandidates(Region region, boolean usesLists, LevelCollector.RowConsumer consumer) {
        RowBuffer buffer = Workspace.getForThread().buffer;
        candidates.selectLevels(region.minimumLevel(), region.endLevel());
        for (int index = 0; index < candidates.getCount(); ) {
            index = candidates.readSelection(index, buffer);
            if (buffer.count > 0) {
                convertToMatchingRows(buffer);
                query.scoreRows(source.view(), consumer.getMinimumScore(), buffer);
                if (usesLists) {
                    retainLists(region, buffer);
                }
                consumer.acceptRows(source.view(), buffer);
            }
        }
    }

    private void convertToMatchingRows(RowBuffer buffer) {
        if (mask == null && laneFilter != null) {
            buffer.count = laneFilter.retainMatches(buffer.rows, buffer.estimates, 0, buffer.count);
        }
        source.view().table().getOrder().convertToRows(buffer.rows, buffer.count);
        if (mask == null && laneFilter == null) {
            source.retainMatches(buffer);
        }
    }

    /** A scanned block can have rows of other lists. */
    private void retainLists(Region region, RowBuffer buffer) {
        System.arraycopy(buffer.rows, 0, buffer.indexes, 0, buffer.count);
        source.view().table().convertToLists(buffer.indexes, buffer.count);
        int keptCount = 0;
        for (int i = 0; i < buffer.count; i++) {
            int listScore = query.getListScores().getScore(buffer.indexes[i]);
            if (region.containsRow(listScore, buffer.getLevel(i))) {
                buffer.estimates[i] |= listScore << Short.SIZE;
                buffer.moveRow(i, keptCount++);
            }
        }
        buffer.count = keptCount;
    }
}
