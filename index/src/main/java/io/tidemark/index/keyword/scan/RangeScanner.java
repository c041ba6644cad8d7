package io.tidemark.index.keyword.scan;

import static io.tidemark.index.keyword.scan.TileKernels.TILE_ROW_COUNT;

import io.tidemark.index.keyword.postings.LengthRange;
import io.tidemark.index.keyword.postings.Postings;
import org.jspecify.annotations.Nullable;

/**
 * Plans a range, has its tiers added up, and passes the rows with high enough sums to a {@link CandidatePruner}. Not
 * thread-safe.
 */
final class RangeScanner {
    /** Comparing and clearing this many tiled sums costs about as much as visiting one posting again. */
    private static final int ROWS_PER_SPARSE_POSTING = LengthRange.MAX_ROW_COUNT / RangePlan.MAX_CARRY;

    /** A mask with a lower share of the rows supplies the candidates. */
    private static final double MAX_LISTED_MASK_SHARE = 1.0 / 256;

    /** The columns of each chunk have the gains of its own lengths. */
    private static final int MIN_CHUNK_COUNT = 4;

    private final ScanBuffers buffers;
    private final RangePlan plan;
    private final TierAdder adder;
    private final CandidatePruner pruner;

    RangeScanner(Bm25 bm25, ScanBuffers buffers, CandidateCollector collector) {
        this.buffers = buffers;
        plan = new RangePlan(bm25);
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
        boolean isSparse = !plan.isTruncated
                && plan.denseCount == 0
                && plan.addedCost <= range.rowCount() / ROWS_PER_SPARSE_POSTING;

        if (!isSparse) {

            scanAllRows(block, range, listsMask || plan.isTruncated ? 0 : 1);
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
                    block.retainMaskRows(range, buffers.postings.values, 0, count),
                    1);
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
        pruner.pruneCandidates(block, range, buffers.candidates, count, 1);
    }

    /** @param minCutoff 1 if the plan has all essential tiers, and otherwise 0 */
    private void scanAllRows(QueryBlock block, LengthRange range, int minCutoff) {

        adder.addListsToTiles(block.terms.postings(), range);
        adder.selectBitmaps(block.terms.postings(), range);
        int rowCount = (range.rowCount() + TILE_ROW_COUNT - 1) & -TILE_ROW_COUNT;
        int chunkSize = plan.hasColumns()
                ? Math.clamp(Integer.highestOneBit(rowCount / MIN_CHUNK_COUNT), TILE_ROW_COUNT, Chunk.MAX_ROW_COUNT)
                : Chunk.MAX_ROW_COUNT;
        int gainSpan = plan.hasColumns() ? chunkSize : 1;
        int count = 0;
        int start = 0;
        double minBound = pruner.computeMinTermBound(block);
        while (start < rowCount) {
            int end = planChunk(range, start, Math.min(rowCount, start + chunkSize), minBound, minCutoff);
            if (end == start) {
                break;
            }
            if (plan.hasColumns()) {
                adder.addColumns(block.terms.postings(), range, start, end);
            }
            TileKernels.markRows(buffers.sums, start, end, buffers.chunk);
            count = listCandidates(block, range, start, Math.min(end, range.rowCount()), count);
            TileKernels.clearTiles(buffers.sums, start, end);
            if (count >= CandidateBatch.CAPACITY) {
                pruner.pruneCandidates(block, range, buffers.candidates, count, gainSpan);
                minBound = pruner.computeMinTermBound(block);
                count = 0;
            }
            start = end;
        }
        if (plan.countLists() > 0) {
            TileKernels.clearTiles(buffers.sums, start, rowCount);
        }
        pruner.pruneCandidates(block, range, buffers.candidates, count, gainSpan);
    }

    /** Sets the cutoffs of the tiles in [start, end), and returns the end of those whose rows are short enough to reach them. */
    private int planChunk(LengthRange range, int start, int end, double minBound, int minCutoff) {
        RangePlan.Cutoff line = plan.computeCutoff(minBound);
        int maxSum = Math.min(plan.maxSum, Short.MAX_VALUE);
        for (int row = start; row < end; row += TILE_ROW_COUNT) {
            int cutoff = (int) line.computeSum(range.getMinLengthFrom(row));
            if (cutoff > maxSum) {
                return row;
            }
            buffers.chunk.cutoffs[(row - start) / TILE_ROW_COUNT] = Math.max(minCutoff, cutoff);
        }
        return end;
    }

    /** Appends the chunk's candidates to {@code count} earlier ones, and returns the new count. */
    private int listCandidates(QueryBlock block, LengthRange range, int start, int end, int count) {
        Chunk chunk = buffers.chunk;
        int lastWord = (end - start - 1) / Long.SIZE;
        long words = TileKernels.findNonzeroWords(chunk.markedRows, lastWord + 1);
        if (words == 0) {
            return count;
        }
        long[] excludedWords = block.getExcludedWords(range);
        for (long remaining = words; remaining != 0; remaining &= remaining - 1) {
            int word = Long.numberOfTrailingZeros(remaining);
            chunk.wordMasks[word] = block.getMaskWord(range, excludedWords, start / Long.SIZE + word);
        }
        chunk.wordMasks[lastWord] &= -1L >>> -end;
        return chunk.listCandidates(buffers.sums, start, words, buffers.candidates, count);
    }
}
