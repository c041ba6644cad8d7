package io.tidemark.index.vector.search;

import static io.tidemark.index.vector.kernel.PlaneKernels.BLOCK_SLOT_COUNT;
import org.apache.lucene.util.FixedBitSet;
import io.tidemark.index.filter.LaneFilter;
import io.tidemark.index.vector.store.ListOrder;
import io.tidemark.index.vector.code.ListScores;
import org.jspecify.annotations.Nullable;
import io.tidemark.index.vector.kernel.PlaneKernels;
import io.tidemark.index.filter.PositionSet;
import io.tidemark.index.filter.RowMatches;
import static io.tidemark.index.vector.kernel.PlaneKernels.STRIPE_SLOT_COUNT;
import io.tidemark.index.vector.store.SlotOrder;
import io.tidemark.index.vector.store.VectorTable;

/**
 * Collects one query's candidates in one source, and later resolves them to matching rows. A selective filter masks the scan. Any other is tested
 * only on the candidates that are scored, so that its cost does not follow the source's size.
 */
final class CodeScan implements TableScan {
    /** The codes of a window stay in the level 1 or 2 cache while the queries of a batch take turns. */
    private static final int FLAT_WINDOW_BYTES = Tune.FW;

    private static final int LIST_WINDOW_BYTES = Tune.LW;

    // A mask costs less than tests once more than one in this many slots would be tested.
    private static final int ROW_ORDER_SLOTS_PER_TEST = 256;
    private static final int LIST_ORDER_SLOTS_PER_TEST = Tune.LT;

    final SourceMatches source;
    final CandidateList candidates;

    private final QuerySearch query;
    private final CandidateCollector collector;
    private final @Nullable SlotMask mask;
    private final @Nullable LaneFilter laneFilter;
    private final double liveMatchesPerSlot;
    private final double liveMatchesPerCandidate;

    /** A bit for each stripe that has a slot of a selected list; null for all stripes. */
    private long @Nullable [] selectedStripes;

    private double selectedShare = 1;

    /** @param candidateShare the share of all slots that is expected to reach the scan's level */
    CodeScan(QuerySearch query, SourceMatches source, CandidateCollector collector, double candidateShare) {
        this.query = query;
        this.source = source;
        this.collector = collector;
        SourceView view = source.view();
        RowMatches filter = source.filter();
        if (view.table().getOrder() instanceof ListOrder order) {
            laneFilter = filter != null && candidateShare * LIST_ORDER_SLOTS_PER_TEST > 1 ? filter.toLaneFilter(order) : null;
            PositionSet positions = laneFilter == null ? null : laneFilter.findPositions((long) (candidateShare * view.getSlotCount()));
            mask = positions == null ? null : new SlotMask.Positions(positions);
        } else {
            laneFilter = null;
            mask = candidateShare * ROW_ORDER_SLOTS_PER_TEST > 1 ? SlotMask.createInRowOrder(source) : null;
        }
        liveMatchesPerSlot = source.estimateLiveCount() / view.getSlotCount();
        liveMatchesPerCandidate = mask == null ? liveMatchesPerSlot : (double) view.visibleRowCount() / view.getSlotCount();
        double expectedCount = 2 * candidateShare * source.estimateLiveCount() / liveMatchesPerCandidate;
        candidates = new CandidateList((int) Math.min(CandidateCollector.MAX_CANDIDATE_COUNT, expectedCount));
    }

    /** Returns an upper bound, which is exact only if {@code limit} may not be reached. */
    int countMatches(int limit) {
        return mask != null && source.estimateLiveCount() < limit ? mask.countMatches() : source.view().getSlotCount();
    }

    double getLiveMatchesPerCandidate() {
        return liveMatchesPerCandidate;
    }

    /** Prepares a scan that collects at least the rows of {@code region}. */
    void selectLists(Region region) {
        selectedStripes = null;
        selectedShare = 1;
        if (region.hasAllLists() || !(source.view().table().getOrder() instanceof ListOrder order)) {
            return;
        }
        int[] lists = query.workspace.lists;
        int listCount = query.getListScores().selectLists(region.minimumListScore(), region.endListScore(), lists);
        FixedBitSet stripes = new FixedBitSet(Math.ceilDiv(order.getPositionCount(), STRIPE_SLOT_COUNT));
        for (int i = 0; i < listCount; i++) {
            int startSlot = order.getFirstSlot(lists[i]);
            int endSlot = order.getFirstSlot(lists[i] + 1);
            if (startSlot < endSlot) {
                stripes.set(startSlot / STRIPE_SLOT_COUNT, Math.ceilDiv(endSlot, STRIPE_SLOT_COUNT));
            }
        }
        selectedStripes = stripes.getBits();
        selectedShare = (double) stripes.cardinality() / stripes.length();
    }

    @Override
    public Range getRange() {
        VectorTable table = source.view().table();
        int windowBytes = table.getOrder() instanceof ListOrder ? LIST_WINDOW_BYTES : FLAT_WINDOW_BYTES;
        int slotCount = Integer.highestOneBit(windowBytes / (table.getSpace().getCodeWordCount() * Long.BYTES));
        return source.view().createRange(Math.clamp(slotCount, BLOCK_SLOT_COUNT, PlaneKernels.MAX_STRIPE_COUNT * STRIPE_SLOT_COUNT));
    }

    @Override
    public double estimateCodeShare() {
        return selectedShare * (mask == null ? 1 : Math.min(1, liveMatchesPerSlot * BLOCK_SLOT_COUNT));
    }

    @Override
    public void scanSlots(int startSlot, int endSlot) {
        for (int slot = startSlot; slot < endSlot; ) {
            // The level is low until the first predictions, and admits most slots.
            long stepSlotCount = collector.getStepStripeCount() * STRIPE_SLOT_COUNT;
            int stopSlot = (int) Math.min(endSlot, (slot & -STRIPE_SLOT_COUNT) + stepSlotCount);
            scanStep(slot, stopSlot);
            slot = stopSlot;
        }
    }

    private void scanStep(int startSlot, int endSlot) {
        int startStripe = startSlot / STRIPE_SLOT_COUNT;
        int firstSlot = (startStripe & -Long.SIZE) * STRIPE_SLOT_COUNT;
        long stripes = (-1L << startStripe) & (-1L >>> ~((endSlot - 1) / STRIPE_SLOT_COUNT));
        if (selectedStripes != null) {
            stripes &= selectedStripes[startStripe / Long.SIZE];
        }
        LevelScanner scanner = query.workspace.scanner;
        double liveMatchCount = (endSlot - startSlot) * liveMatchesPerSlot;
        if (mask != null) {
            stripes = scanner.applyMask(mask, firstSlot, stripes);
            if (selectedStripes == null) {
                // In row order the matches can be adjacent, as those of a date range are.
                liveMatchCount = scanner.getMaskedSlotCount() * liveMatchesPerCandidate;
            }
        }
        int earlierCount = candidates.getCount();
        if (stripes != 0 && collector.isCollecting()) {
            scanner.collectCandidates(source.view(), firstSlot, stripes, mask != null, query.getCode(), collector.getMinimumLevel(), candidates);
        }
        collector.recordStep(this, earlierCount, Long.bitCount(stripes), liveMatchCount);
    }

    /**
     * Fills {@code buffer} with the matching rows of the candidates in {@code region}, from candidate {@code startIndex} on. Returns the
     * {@code startIndex} of the next call.
     */
    int selectRows(int startIndex, Region region, boolean usesLists, RowBuffer buffer) {
        int nextIndex = candidates.selectSlots(startIndex, region.minimumLevel(), region.endLevel(), buffer);
        if (buffer.count == 0) {
            return nextIndex;
        }
        SlotOrder order = source.view().table().getOrder();
        if (usesLists) {
            order.findLists(buffer.rows, buffer.count, buffer.indexes);
            retainLists(region, buffer);
        }
        Tune.resolved += buffer.count;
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
