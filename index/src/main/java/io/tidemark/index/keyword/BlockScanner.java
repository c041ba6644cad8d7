package io.tidemark.index.keyword;

import static io.tidemark.index.keyword.ImpactKernels.MAX_SUM;

import io.tidemark.text.Bm25Formula;
import java.lang.foreign.MemorySegment;
import org.apache.lucene.util.FixedBitSet;

/**
 * Finds the rows whose upper bound reaches the collector's threshold, one block at a time. Terms are taken by descending
 * idf, sparse before dense. A term is <i>essential</i> if a row can reach the threshold without any earlier term. Not
 * thread-safe.
 *
 * <p>If the essential terms are sparse and have few postings, only their rows are candidates, and each further term
 * narrows those. Otherwise it adds all sparse terms to an array of sums, then dense terms until few rows can still reach
 * the threshold. Either way, the remaining dense terms are probed for the candidates only.
 */
final class BlockScanner {
    /** Covers float32 rounding in impacts and scores, so that a tie is never skipped. */
    private static final double ROUNDING_MARGIN = 1 + 1e-5;
    /** Adding a dense term to this many rows costs about as much as extracting and probing one candidate. */
    private static final int ROWS_PER_CANDIDATE = 256;
    /** Comparing and clearing this many sums costs about as much as visiting one posting again. */
    private static final int ROWS_PER_POSTING = 10;

    /** A mask with a lower share of the rows is applied to postings before they are added. */
    private static final double SELECTIVE_SHARE = 0.125;

    /** Searching a list for one row costs about as much as reading this many of its postings. */
    private static final int POSTINGS_PER_SEARCH = 48;

    /** Candidates are pruned only before a list with at least this many postings for each of them. */
    private static final int POSTINGS_PER_PRUNED_ROW = 8;

    private static final int SAMPLE_ROWS = 2048;
    /** The sums of this many rows stay in the L1 cache while dense terms are added. */
    private static final int CHUNK_ROWS = 8192;
    /** Without a threshold every match is a candidate, so the scan starts with a short range. */
    private static final int FIRST_RANGE_ROWS = 256;

    private final ScanBuffers buffers = ScanBuffers.getForThread();
    private final Bm25 bm25;
    private final HitCollector collector;
    private final int[] termsByIdf;

    // The remaining fields describe the current block.
    private int blockIndex;
    /** The terms that are present: {@code sparseCount} sparse ones, then the dense ones. */
    private final int[] presentTerms;

    private final int[] presentOffsets;
    private final int[] presentWeights;
    /** The most that the present terms from each index on can add to a sum. */
    private final int[] remainingSums;

    private int sparseCount;
    private int presentCount;
    private double boundPerSum;
    private double scorePerSum;
    private int minimumSum;

    BlockScanner(Bm25 bm25, int[] termsByIdf, HitCollector collector) {
        this.bm25 = bm25;
        this.termsByIdf = termsByIdf;
        this.collector = collector;
        presentTerms = new int[termsByIdf.length];
        presentOffsets = new int[termsByIdf.length];
        presentWeights = new int[termsByIdf.length];
        remainingSums = new int[termsByIdf.length + 1];
    }

    void scanBlock(int index, QueryBlock block) {
        blockIndex = index;
        BlockTerms terms = block.terms();
        listPresentTerms(terms);
        if (presentCount == 0) {
            return;
        }
        FixedBitSet prefixRows = block.selection().getPrefixRows();
        double prefixScore = prefixRows == null ? 0 : Bm25Formula.PREFIX_SCORE;
        double sumPerScore = weighPresentTerms(terms, prefixScore);
        int prefixSum = (int) Math.ceil(prefixScore * sumPerScore);
        double averageLength = bm25.getAverageLength();
        // An average length above the reference raises the frequency factor by at most their ratio.
        double lengthRatio = averageLength / terms.block.getReferenceLength(averageLength);
        boundPerSum = ROUNDING_MARGIN * Math.max(1, lengthRatio) / sumPerScore;
        scorePerSum = Math.min(1, Math.sqrt(lengthRatio)) / sumPerScore;
        updateMinimumSum();
        if (remainingSums[0] + prefixSum < minimumSum) {
            return;
        }
        RowMask mask = block.selection().getMask(terms);
        if (prefixRows == null && presentCount == 1) {
            collectFromSoleTerm(block, mask);
        } else if (prefixRows == null && hasFewEssentialPostings(block)) {
            collectFromPostings(block, mask);
        } else {
            for (int sparse = 0; sparse < sparseCount; sparse++) {
                PostingKernels.addToSums(buffers.candidates, 0, decodePostings(block, mask, sparse, 0), buffers.sums);
            }
            if (prefixRows != null) {
                ImpactKernels.addConstant(prefixRows.getBits(), prefixSum, buffers.sums);
            }
            for (int startRow = 0, endRow; startRow < terms.rowCount; startRow = endRow) {
                endRow = findRangeEnd(terms, startRow);
                collectFromSums(block, mask, startRow, endRow);
            }
        }
    }

    private void listPresentTerms(BlockTerms terms) {
        presentCount = 0;
        for (int term : termsByIdf) {
            if (terms.ordinals[term] >= 0 && !terms.isDense(term)) {
                presentTerms[presentCount++] = term;
            }
        }
        sparseCount = presentCount;
        for (int term : termsByIdf) {
            if (terms.isDense(term)) {
                presentTerms[presentCount++] = term;
            }
        }
    }

    /** Scales the weights so that the highest possible score just fits in a sum, and returns the sum for a score of 1. */
    private double weighPresentTerms(BlockTerms terms, double prefixScore) {
        double maxScore = prefixScore;
        for (int index = 0; index < presentCount; index++) {
            maxScore += bm25.getIdf(presentTerms[index]);
        }
        double sumPerScore = (MAX_SUM - 4 * presentCount - 1) / ((1 + DenseKernels.MAX_RELATIVE_ERROR) * maxScore);
        double factorPerIdf = sumPerScore / Bm25.MAX_IMPACT;
        remainingSums[presentCount] = 0;
        for (int index = presentCount - 1; index >= 0; index--) {
            int term = presentTerms[index];
            presentOffsets[index] = terms.postingOffsets[term];
            presentWeights[index] = ImpactKernels.createWeight(bm25.getIdf(term) * factorPerIdf);
            remainingSums[index] =
                    remainingSums[index + 1] + ImpactKernels.weighImpact(terms.maxImpacts[term], presentWeights[index]);
        }
        return sumPerScore;
    }

    private void updateMinimumSum() {
        minimumSum = Math.clamp((long) (collector.getThreshold() / boundPerSum), 1, MAX_SUM);
    }

    /** Returns the sum that a row needs before the present terms from {@code index} on are added. */
    private int computeCutoff(int index) {
        return Math.max(0, minimumSum - remainingSums[index]);
    }

    private boolean hasFewEssentialPostings(QueryBlock block) {
        if (computeCutoff(sparseCount) == 0) {
            return false;
        }
        int postingCount = 0;
        for (int index = 0; computeCutoff(index) == 0; index++) {
            postingCount += block.terms().postingCounts[presentTerms[index]];
        }
        return postingCount <= FIRST_RANGE_ROWS + block.terms().rowCount / ROWS_PER_POSTING
                && (collector.getThreshold() > 0 || block.estimateRows(postingCount) <= 4 * FIRST_RANGE_ROWS);
    }

    private int findRangeEnd(BlockTerms terms, int startRow) {
        return collector.getThreshold() == 0 || blockIndex == 0
                ? Math.min(terms.rowCount, 4 * startRow + FIRST_RANGE_ROWS)
                : terms.rowCount;
    }

    /** Decodes a sparse term's postings to {@code start} in the buffer, and returns their end. */
    private int decodePostings(QueryBlock block, RowMask mask, int index, int start) {
        int end = block.terms()
                .block
                .decodePostings(
                        block.terms(),
                        presentTerms[index],
                        presentWeights[index],
                        bm25.getAverageLength(),
                        buffers.candidates,
                        start);
        return block.matchingShare() < SELECTIVE_SHARE ? mask.retainFewCandidates(buffers.candidates, start, end) : end;
    }

    /** The sum of each candidate is its impact, from which {@link CandidateScorer} can derive its frequency. */
    private void collectFromSoleTerm(QueryBlock block, RowMask mask) {
        BlockTerms terms = block.terms();
        terms.soleTerm = presentTerms[0];
        boundPerSum *= (double) presentWeights[0] / ImpactKernels.UNIT_WEIGHT;
        scorePerSum *= (double) presentWeights[0] / ImpactKernels.UNIT_WEIGHT;
        presentWeights[0] = ImpactKernels.UNIT_WEIGHT;
        updateMinimumSum();
        if (sparseCount == 1) {
            int count = PostingKernels.retainSums(buffers.candidates, decodePostings(block, mask, 0, 0), minimumSum);
            collectCandidates(block, presentCount, mask.retainCandidates(buffers.candidates, 0, count), terms.rowCount);
            return;
        }
        for (int startRow = 0, endRow; startRow < terms.rowCount && minimumSum <= Bm25.MAX_IMPACT; startRow = endRow) {
            endRow = findRangeEnd(terms, startRow);
            int count = DenseKernels.listImpacts(
                    getData(block), presentOffsets[0], startRow, endRow, minimumSum, mask, buffers.candidates);
            collectCandidates(block, presentCount, count, endRow);
        }
    }

    private void collectFromPostings(QueryBlock block, RowMask mask) {
        int[] candidates = buffers.candidates;
        int count = decodePostings(block, mask, 0, 0);
        int index = 1;
        if (computeCutoff(1) == 0) {
            for (; computeCutoff(index) == 0; index++) {
                count = decodePostings(block, mask, index, count);
            }
            index = addShortLists(block, mask, index, index, count);
            count = PostingKernels.drainSums(candidates, count, computeCutoff(index), buffers.sums);
        } else {
            count = PostingKernels.retainSums(candidates, count, computeCutoff(1));
        }
        count = addSparseTerms(block, mask, index, mask.retainCandidates(candidates, 0, count));
        collectCandidates(block, sparseCount, count, block.terms().rowCount);
    }

    /** Adds the sparse terms from {@code firstIndex} on to candidates with positive sums. Returns how many remain. */
    private int addSparseTerms(QueryBlock block, RowMask mask, int firstIndex, int candidateCount) {
        int[] candidates = buffers.candidates;
        int index = firstIndex;
        int count = candidateCount;
        while (index < sparseCount && count > 0) {
            int postingCount = block.terms().postingCounts[presentTerms[index]];
            if (count * POSTINGS_PER_SEARCH < postingCount
                    && block.terms().block instanceof SegmentBlock segmentBlock) {
                PostingKernels.probePostings(
                        segmentBlock, presentOffsets[index], postingCount, presentWeights[index], candidates, count);
                count = PostingKernels.retainSums(candidates, count, computeCutoff(++index));
            } else {
                index = addShortLists(block, mask, index, index + 1, count);
                count = PostingKernels.drainSums(candidates, count, computeCutoff(index), buffers.sums);
            }
        }
        return count;
    }

    /**
     * Moves {@code count} postings to the sums, and adds to their rows the sparse terms from {@code firstIndex} that are
     * too short to be worth pruning the rows for, but at least those below {@code minimumEnd}. Returns the next term's index.
     */
    private int addShortLists(QueryBlock block, RowMask mask, int firstIndex, int minimumEnd, int count) {
        PostingKernels.addToSums(buffers.candidates, 0, count, buffers.sums);
        int index = firstIndex;
        for (;
                index < minimumEnd
                        || (index < sparseCount
                                && block.terms().postingCounts[presentTerms[index]] < POSTINGS_PER_PRUNED_ROW * count);
                index++) {
            PostingKernels.addToPositiveSums(
                    buffers.candidates, count, decodePostings(block, mask, index, count), buffers.sums);
        }
        return index;
    }

    /** A sample at the start of the range decides how many dense terms are added to every row. */
    private void collectFromSums(QueryBlock block, RowMask mask, int startRow, int endRow) {
        int sampleEnd = Math.min(endRow, startRow + SAMPLE_ROWS);
        int addedEnd = sparseCount;
        while (addedEnd < presentCount
                && DenseKernels.countCandidates(buffers.sums, startRow, sampleEnd, computeCutoff(addedEnd), mask)
                        > (sampleEnd - startRow) / ROWS_PER_CANDIDATE) {
            int count = Math.min(2, presentCount - addedEnd);
            DenseKernels.addImpacts(
                    getData(block), presentOffsets, presentWeights, addedEnd, count, startRow, sampleEnd, buffers.sums);
            addedEnd += count;
        }
        int cutoff = computeCutoff(addedEnd);
        int count = DenseKernels.drainCandidates(buffers, startRow, sampleEnd, cutoff, mask, 0);
        for (int chunkStart = sampleEnd; chunkStart < endRow; chunkStart += CHUNK_ROWS) {
            int chunkEnd = Math.min(endRow, chunkStart + CHUNK_ROWS);
            for (int index = sparseCount; index < addedEnd; index += DenseKernels.TERMS_PER_PASS) {
                DenseKernels.addImpacts(
                        getData(block),
                        presentOffsets,
                        presentWeights,
                        index,
                        addedEnd - index,
                        chunkStart,
                        chunkEnd,
                        buffers.sums);
            }
            count = DenseKernels.drainCandidates(buffers, chunkStart, chunkEnd, cutoff, mask, count);
        }
        collectCandidates(block, addedEnd, count, endRow);
    }

    /** Probes the dense terms from {@code firstIndex} on, and passes the remaining candidates to the collector. */
    private void collectCandidates(QueryBlock block, int firstIndex, int candidateCount, int endRow) {
        int count = candidateCount;
        for (int index = firstIndex; index < presentCount && count > 0; index++) {
            ImpactKernels.probeDenseImpacts(
                    getData(block), presentOffsets[index], presentWeights[index], buffers.candidates, count);
            count = PostingKernels.retainSums(buffers.candidates, count, computeCutoff(index + 1));
        }
        if (count > 0) {
            count = block.selection().retainEligible(block.terms(), buffers.candidates, count);
            collector.addCandidates(blockIndex, buffers.candidates, count, boundPerSum, scorePerSum, endRow);
            updateMinimumSum();
        }
    }

    /** Only a segment has dense terms. */
    private static MemorySegment getData(QueryBlock block) {
        return ((SegmentBlock) block.terms().block).data;
    }
}
