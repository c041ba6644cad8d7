package io.tidemark.index.keyword.scan;

import io.tidemark.index.keyword.postings.LengthRange;
import io.tidemark.index.keyword.postings.Postings;
import org.jspecify.annotations.Nullable;

/**
 * Plans a range, has its tiers added up, and passes the rows with high enough sums to a {@link CandidatePruner}. Not
 * thread-safe.
 */
final class RangeScanner {
    /** A mask with a lower share of the rows supplies the candidates. */
    private static final double MAX_LISTED_MASK_SHARE = 1.0 / 256;

    private final ScanBuffers buffers;
    private final RangePlan plan;
    private final TierAdder adder;
    private final CandidatePruner pruner;
    private final GroupScanner groupScanner;

    RangeScanner(Bm25 bm25, ScanBuffers buffers, CandidateCollector collector) {
        this.buffers = buffers;
        plan = new RangePlan(bm25);
        adder = new TierAdder(bm25, plan, buffers);
        pruner = new CandidatePruner(bm25, plan, buffers.batch, collector);
        groupScanner = new GroupScanner(plan, adder, pruner, buffers);
    }

    void scanRange(QueryBlock block, LengthRange range) {
        @Nullable Postings[] postings = block.terms.postings();
        double minBound = pruner.computeMinTermBound(block);
        if (!plan.selectRange(postings, range, minBound)) {
            return;
        }
        boolean listsMask = block.maskShare < MAX_LISTED_MASK_SHARE
                && plan.estimateFullCost(postings, range)
                        > RangePlan.LOOKUP_COST / 2.0 * block.maskShare * range.rowCount();
        int maskRowCount = listsMask ? block.listMaskRows(range, buffers.candidates) : -1;
        if (maskRowCount == 0) {
            return;
        }
        plan.chooseTiers(block, range, minBound, maskRowCount);
        if (plan.visitsGroups) {
            groupScanner.scanGroups(block, range, listsMask ? 0 : 1);
        } else if (listsMask) {
            scanMaskRows(block, range, adder.decodeLists(postings, range), maskRowCount);
        } else {
            int cutoff = (int) plan.computeCutoff(minBound).computeSum((float) range.minLength());
            scanPostings(block, range, adder.decodeLists(postings, range), Math.clamp(cutoff, 1, Short.MAX_VALUE));
        }
        plan.recordLookups(pruner.resetLookupCount());
    }

    private void scanPostings(QueryBlock block, LengthRange range, int postingCount, int cutoff) {
        if (plan.countLists() > 1) {
            SumKernels.addSparse(buffers.postings.values, postingCount, buffers.sums);
            SumKernels.drainSparse(buffers.postings.values, postingCount, buffers.sums);
        }
        int count = SumKernels.retainSums(buffers.postings.values, 0, postingCount, cutoff);
        if (count > 0) {
            pruner.pruneCandidates(
                    block,
                    range,
                    buffers.postings.values,
                    block.retainMaskRows(range, buffers.postings.values, 0, count));
        }
    }

    /** The buffer of candidates has the {@code count} rows of the mask. */
    private void scanMaskRows(QueryBlock block, LengthRange range, int postingCount, int count) {
        SumKernels.addSparse(buffers.postings.values, postingCount, buffers.sums);
        for (int i = 0; i < count; i++) {
            buffers.candidates[i] |= buffers.sums[buffers.candidates[i]] & ~Character.MAX_VALUE;
        }
        for (int i = 0; i < postingCount; i++) {
            buffers.sums[(char) buffers.postings.values[i]] = 0;
        }
        pruner.pruneCandidates(block, range, buffers.candidates, count);
    }
}
