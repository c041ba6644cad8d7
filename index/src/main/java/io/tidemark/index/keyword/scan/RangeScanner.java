package io.tidemark.index.keyword.scan;

import io.tidemark.index.keyword.postings.LengthRange;
import io.tidemark.index.keyword.postings.Postings;
import org.jspecify.annotations.Nullable;

/**
 * Plans a range, has its tiers added up, and passes the rows with high enough sums to a {@link CandidatePruner}. Not
 * thread-safe.
 */
final class RangeScanner {
    /** Comparing and clearing this many packed sums costs about as much as visiting one posting again. */
    private static final int ROWS_PER_SPARSE_POSTING = LengthRange.MAX_ROW_COUNT / RangePlan.MAX_CARRY;

    /** A mask with a lower share of the rows supplies the candidates. */
    private static final double MAX_LISTED_MASK_SHARE = 1.0 / 256;

    /** The packed sums of this many rows stay in the L1 cache from the first dense tier until they are cleared. */
    private static final int MAX_CHUNK_SIZE = Long.SIZE * Long.SIZE;

    /** Each chunk of a sorted range has the cutoff and the curves of its own lengths. */
    private static final int MIN_CHUNK_COUNT = 4;

    private final ScanBuffers buffers;
    private final RangePlan plan;
    private final TierAdder adder;
    private final CandidatePruner pruner;

    RangeScanner(Bm25 bm25, int[] tierOrder, ScanBuffers buffers, CandidateCollector collector) {
        this.buffers = buffers;
        plan = new RangePlan(bm25, tierOrder);
        adder = new TierAdder(bm25, plan, buffers);
        pruner = new CandidatePruner(bm25, plan, buffers.batch, collector);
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
        plan.chooseTiers(postings, range, minBound, maskRowCount);
        boolean isSparse = plan.denseCount == 0 && plan.addedCost <= range.rowCount() / ROWS_PER_SPARSE_POSTING;

        if (!isSparse) {

            scanAllRows(block, range, listsMask ? 0 : 1);
        } else if (listsMask) {
            scanMaskRows(block, range, adder.decodeLists(postings, range), maskRowCount);
        } else {
            scanPostings(
                    block, range, adder.decodeLists(postings, range), Math.max(1, plan.computeCutoff(minBound, (float)
                            range.minLength())));
        }
        plan.recordLookups(pruner.resetLookupCount());
    }

    private void scanPostings(QueryBlock block, LengthRange range, int postingCount, int cutoff) {
        if (plan.listCount > 1) {
            SumKernels.addSparse(buffers.postings, postingCount, buffers.sums);
            SumKernels.drainSparse(buffers.postings, postingCount, buffers.sums);
        }
        int count = SumKernels.retainSums(buffers.postings, 0, postingCount, cutoff);
        if (count > 0) {
            pruner.pruneCandidates(
                    block, range, buffers.postings, block.retainMaskRows(range, buffers.postings, 0, count), 1);
        }
    }

    /** The buffer of candidates has the {@code count} rows of the mask. */
    private void scanMaskRows(QueryBlock block, LengthRange range, int postingCount, int count) {
        SumKernels.addSparse(buffers.postings, postingCount, buffers.sums);
        for (int i = 0; i < count; i++) {
            buffers.candidates[i] |= buffers.sums[buffers.candidates[i]] & ~Character.MAX_VALUE;
        }
        for (int i = 0; i < postingCount; i++) {
            buffers.sums[(char) buffers.postings[i]] = 0;
        }
        pruner.pruneCandidates(block, range, buffers.candidates, count, 1);
    }

    /** @param minCutoff 1 if the plan has all essential tiers, and otherwise 0 */
    private void scanAllRows(QueryBlock block, LengthRange range, int minCutoff) {

        adder.addPackedLists(block.terms.postings(), range);
        int rowCount = Long.SIZE * range.getWordCount();
        int chunkSize = range.isSorted()
                ? Math.clamp(Integer.highestOneBit(rowCount / MIN_CHUNK_COUNT), Long.SIZE, MAX_CHUNK_SIZE)
                : MAX_CHUNK_SIZE;
        int count = 0;
        double minBound = pruner.computeMinTermBound(block);
        for (int start = 0; start < rowCount; start += chunkSize) {
            int end = Math.min(rowCount, start + chunkSize);
            adder.addDenseTiers(block.terms.postings(), range, start, end);
            count = drainChunk(
                    block,
                    range,
                    start,
                    end,
                    Math.max(minCutoff, plan.computeCutoff(minBound, range.getMinLengthFrom(start))),
                    count);
            if (count >= CandidateBatch.CAPACITY || end == rowCount) {
                pruner.pruneCandidates(block, range, buffers.candidates, count, plan.hasColumns() ? chunkSize : 1);
                minBound = pruner.computeMinTermBound(block);
                count = 0;
            }
        }
    }

    /** Appends the chunk's candidates to {@code count} earlier ones, clears its sums, and returns the new count. */
    private int drainChunk(QueryBlock block, LengthRange range, int start, int end, int cutoff, int count) {
        int newCount = count;
        long groups = SumKernels.findGroups(buffers.sums, start, (end - start) / Long.SIZE, cutoff);
        if (groups != 0) {
            long[] excludedWords = block.getExcludedWords(range);
            for (long remaining = groups; remaining != 0; remaining &= remaining - 1) {
                int group = Long.numberOfTrailingZeros(remaining);
                buffers.groupMasks[group] = block.getMaskWord(range, excludedWords, start / Long.SIZE + group);
            }
            newCount = SumKernels.listCandidates(
                    buffers.sums, start, groups, buffers.groupMasks, cutoff, buffers.candidates, count);
        }
        SumKernels.clearPacked(buffers.sums, start, end);
        return newCount;
    }
}
