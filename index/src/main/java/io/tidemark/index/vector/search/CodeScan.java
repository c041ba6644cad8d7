package io.tidemark.index.vector.search;

import static io.tidemark.index.vector.kernel.CodeScanKernels.BLOCK_SLOT_COUNT;

import io.tidemark.index.filter.LaneFilter;
import io.tidemark.index.filter.PositionSet;
import io.tidemark.index.filter.RowMatches;
import io.tidemark.index.vector.code.ListScores;
import io.tidemark.index.vector.store.ListOrder;
import io.tidemark.index.vector.store.SlotOrder;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * Collects one query's candidates in one source, and later resolves them to matching rows. A selective filter masks the scan. Any other is tested
 * only on the candidates that are scored, so that its cost does not follow the source's size.
 */
final class CodeScan implements TableScan {
    /** The codes of a window stay in the level 1 or 2 cache while the queries of a batch take turns. */
    private static final int WINDOW_BYTES = 1 << 16;
    /** Amortizes loading a chunk's tables. */
    private static final int MIN_WINDOW_BLOCK_COUNT = 16;

    // A mask costs less than tests once more than one in this many slots would be tested.
    private static final int ROW_ORDER_SLOTS_PER_TEST = 256;
    private static final int LIST_ORDER_SLOTS_PER_TEST = 2048;

    final SourceMatches source;
    final CandidateList candidates;

    private final QuerySearch query;
    private final CandidateCollector collector;
    private final @Nullable SlotMask mask;
    private final @Nullable LaneFilter laneFilter;
    private final double liveMatchesPerSlot;
    private final double liveMatchesPerCandidate;

    /** A bit for each block that has a slot of a selected list; null for all blocks. */
    private @Nullable FixedBitSet selectedBlocks;

    private int scannedEndSlot;

    /** @param candidateShare the share of all slots that is expected to reach the scan's level */
    CodeScan(QuerySearch query, SourceMatches source, CandidateCollector collector, double candidateShare) {
        this.query = query;
        this.source = source;
        this.collector = collector;
        SourceView view = source.view();
        RowMatches filter = source.filter();
        if (view.table().getOrder() instanceof ListOrder order) {
            laneFilter = filter != null && candidateShare * LIST_ORDER_SLOTS_PER_TEST > 1
                    ? filter.toLaneFilter(order)
                    : null;
            PositionSet positions =
                    laneFilter == null ? null : laneFilter.findPositions((long) (candidateShare * view.getSlotCount()));
            mask = positions == null ? null : new SlotMask.Positions(positions);
        } else {
            laneFilter = null;
            mask = candidateShare * ROW_ORDER_SLOTS_PER_TEST > 1 ? SlotMask.createInRowOrder(source) : null;
        }
        liveMatchesPerSlot = source.estimateLiveCount() / view.getSlotCount();
        liveMatchesPerCandidate =
                mask == null ? liveMatchesPerSlot : (double) view.visibleRowCount() / view.getSlotCount();
        double expectedCount = 2 * candidateShare * source.estimateLiveCount() / liveMatchesPerCandidate;
        candidates = new CandidateList((int) Math.min(CandidateCollector.MAX_CANDIDATE_COUNT, expectedCount));
    }

    /** Returns an upper bound. It counts a mask only if the estimate is below {@code limit}. */
    int countMatches(int limit) {
        return mask != null && source.estimateLiveCount() < limit
                ? mask.countMatches()
                : source.view().getSlotCount();
    }

    double getLiveMatchesPerCandidate() {
        return liveMatchesPerCandidate;
    }

    /** Prepares a scan that collects at least the rows of {@code region}. */
    void selectLists(Region region) {
        scannedEndSlot = source.view().startSlot();
        selectedBlocks = !region.hasAllLists() && source.view().table().getOrder() instanceof ListOrder order
                ? order.findBlocks(query.getListScores().selectLists(region.minimumListScore(), region.endListScore()))
                : null;
    }

    @Override
    public Range getRange() {
        int slotCount = Integer.highestOneBit(
                WINDOW_BYTES / source.view().table().getSpace().getCodeCount());
        return source.view().createRange(Math.max(slotCount, MIN_WINDOW_BLOCK_COUNT * BLOCK_SLOT_COUNT));
    }

    @Override
    public int scanSlots(int startSlot, int endSlot) {
        for (int slot = startSlot; slot < endSlot; ) {
            // The level is low until the first predictions, and admits most slots.
            long stepSlotCount = collector.getStepBlockCount() * BLOCK_SLOT_COUNT;
            int stopSlot = (int) Math.min(endSlot, (slot & -BLOCK_SLOT_COUNT) + stepSlotCount);
            scanStep(slot, stopSlot);
            slot = stopSlot;
        }
        int endBlock = endSlot / BLOCK_SLOT_COUNT;
        return selectedBlocks == null || endBlock >= selectedBlocks.length()
                ? endSlot
                : Math.min(selectedBlocks.length(), selectedBlocks.nextSetBit(endBlock)) * BLOCK_SLOT_COUNT;
    }

    private void scanStep(int startSlot, int endSlot) {
        long blocks = selectedBlocks == null ? -1L : selectedBlocks.getBits()[startSlot / BLOCK_SLOT_COUNT / Long.SIZE];
        LevelScanner scanner = query.workspace.scanner;
        int selectedSlotCount = scanner.selectSlots(startSlot, endSlot, blocks, mask);
        // In row order the matches can be adjacent, as those of a date range are.
        double liveMatchCount = selectedBlocks == null
                ? selectedSlotCount * liveMatchesPerCandidate
                : (endSlot - scannedEndSlot) * liveMatchesPerSlot;
        scannedEndSlot = endSlot;
        int earlierCount = candidates.getCount();
        if (collector.isCollecting()) {
            scanner.collectCandidates(
                    source.view().table().getCodes(), query.getCode(), collector.getMinimumLevel(), candidates);
        }
        collector.recordStep(this, earlierCount, (endSlot - startSlot) / BLOCK_SLOT_COUNT, liveMatchCount);
    }

    /**
     * Fills {@code buffer} with the matching rows of the candidates in {@code region}, from candidate {@code startIndex} on. Returns the
     * {@code startIndex} of the next call.
     */
    int selectRows(int startIndex, Region region, boolean usesLists, RowBuffer buffer) {
        if (startIndex == 0) {
            candidates.selectLevels(region.minimumLevel(), region.endLevel());
        }
        int nextIndex = candidates.readSelection(startIndex, buffer);
        if (buffer.count == 0) {
            return nextIndex;
        }
        SlotOrder order = source.view().table().getOrder();
        if (usesLists) {
            order.findLists(buffer.rows, buffer.count, buffer.indexes);
            retainLists(region, buffer);
        }
        if (mask == null && laneFilter != null) {
            buffer.count = laneFilter.retainMatches(buffer.rows, buffer.estimates, 0, buffer.count);
        }
        order.convertToRows(buffer.rows, buffer.count);
        if (mask == null && laneFilter == null) {
            source.retainMatches(buffer);
        }
        return nextIndex;
    }

    private void retainLists(Region region, RowBuffer buffer) {
        ListScores listScores = query.getListScores();
        int keptCount = 0;
        for (int i = 0; i < buffer.count; i++) {
            int score = listScores.getScore(buffer.indexes[i]);
            buffer.rows[keptCount] = buffer.rows[i];
            buffer.estimates[keptCount] = buffer.estimates[i] | (score << Short.SIZE);
            keptCount += (~(score - region.minimumListScore()) & (score - region.endListScore())) >>> 31;
        }
        buffer.count = keptCount;
    }
}
