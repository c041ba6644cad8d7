package io.tidemark.index.keyword;

import static io.tidemark.index.keyword.ImpactKernels.MAX_SUM;

import java.lang.foreign.MemorySegment;

/**
 * The query terms that the current block has, with their integer weights. An <i>index</i> numbers them by descending idf,
 * sparse before dense. A term is <i>essential</i> if a row can reach the threshold without any earlier term. Not
 * thread-safe.
 */
final class PresentTerms {
    /** Covers float32 rounding in impacts and scores, so that a tie is never skipped. */
    private static final double ROUNDING_MARGIN = 1 + 1e-5;

    /** A weight and a weighted impact are rounded up, and an addition can carry from the row bits. */
    private static final int MAX_ROUNDING_PER_TERM = 5;

    /** A mask with a lower share of the rows is applied to postings before they are added. */
    private static final double SELECTIVE_SHARE = 0.125;

    /** Most of a term's impacts are below this share of its highest. */
    private static final double TYPICAL_IMPACT_SHARE = 0.7;

    /** The position of each term in the query. */
    final int[] queryTerms;

    final int[] offsets;
    final int[] postingCounts;
    final int[] weights;
    int sparseCount;
    int count;
    double boundPerSum;
    double scorePerSum;
    int minimumSum;

    private final Bm25 bm25;
    private final int[] termsByIdf;
    /** The most that the terms from each index on can add to a sum. */
    private final int[] remainingSums;

    /** What a row that matches the query's prefix adds to its sum. */
    int prefixSum;

    PresentTerms(Bm25 bm25, int[] termsByIdf) {
        this.bm25 = bm25;
        this.termsByIdf = termsByIdf;
        queryTerms = new int[termsByIdf.length];
        offsets = new int[termsByIdf.length];
        postingCounts = new int[termsByIdf.length];
        weights = new int[termsByIdf.length];
        remainingSums = new int[termsByIdf.length + 1];
    }

    /** Only a segment has dense terms. */
    static MemorySegment getData(QueryBlock block) {
        return ((SegmentBlock) block.terms().block).data;
    }

    /** Returns the factor that makes a score from the block's impacts an upper bound of the exact score. */
    static double computeBoundFactor(BlockTerms terms, Bm25 bm25) {
        // An average length above the reference raises the frequency factor by at most their ratio.
        return ROUNDING_MARGIN * Math.max(1, computeLengthRatio(terms, bm25));
    }

    /** Returns the factor that makes a score from the block's impacts an estimate of the exact score. */
    static double computeEstimateFactor(BlockTerms terms, Bm25 bm25) {
        return Math.min(1, Math.sqrt(computeLengthRatio(terms, bm25)));
    }

    private static double computeLengthRatio(BlockTerms terms, Bm25 bm25) {
        return bm25.getAverageLength() / terms.block.getReferenceLength(bm25.getAverageLength());
    }

    static int computeMinimumSum(float threshold, double boundPerSum) {
        return Math.clamp((long) (threshold / boundPerSum), 1, MAX_SUM);
    }

    /** Moves to the block of {@code terms}. Returns false if none of its rows can reach {@code threshold}. */
    boolean selectBlock(BlockTerms terms, double prefixScore, float threshold) {
        listTerms(terms);
        if (count == 0) {
            return false;
        }
        double sumPerScore = weighTerms(terms, prefixScore);
        prefixSum = (int) Math.ceil(prefixScore * sumPerScore);
        boundPerSum = computeBoundFactor(terms, bm25) / sumPerScore;
        scorePerSum = computeEstimateFactor(terms, bm25) / sumPerScore;
        setThreshold(threshold);
        return remainingSums[0] + prefixSum >= minimumSum;
    }

    /** Rescales the only present term, so that a sum is an impact. */
    void useUnitWeight(BlockTerms terms, float threshold) {
        boundPerSum *= (double) weights[0] / ImpactKernels.UNIT_WEIGHT;
        scorePerSum *= (double) weights[0] / ImpactKernels.UNIT_WEIGHT;
        weights[0] = ImpactKernels.UNIT_WEIGHT;
        remainingSums[0] = terms.getMaxImpact(queryTerms[0]);
        setThreshold(threshold);
    }

    void setThreshold(float threshold) {
        minimumSum = computeMinimumSum(threshold, boundPerSum);
    }

    /** Returns the sum that a row needs before the terms from {@code index} on are added. */
    int computeCutoff(int index) {
        return Math.max(0, minimumSum - remainingSums[index]);
    }

    /** Returns true if few rows with a single posting reach the cutoff of {@code index}. */
    boolean rulesOutMostPostings(int index) {
        return computeCutoff(index) > TYPICAL_IMPACT_SHARE * (remainingSums[0] - remainingSums[1]);
    }

    boolean isEssential(int index) {
        return minimumSum <= remainingSums[index];
    }

    /**
     * Decodes a sparse term's postings to {@code start} in {@code output}, and returns their end. It omits those whose
     * row misses the threshold even with the highest impacts of all other terms.
     */
    int decodePostings(QueryBlock block, int index, int[] output, int start) {
        BlockTerms terms = block.terms();
        int end = terms.block.decodePostings(
                terms, queryTerms[index], weights[index], bm25.getAverageLength(), output, start);
        int cutoff = minimumSum - prefixSum - (remainingSums[0] - remainingSums[index]) - remainingSums[index + 1];
        return cutoff > 1 ? PostingKernels.retainSums(output, start, end, cutoff) : end;
    }

    /** Adds the postings of {@link #decodePostings} to the sums. It overwrites the candidates from {@code start}. */
    void addPostings(QueryBlock block, int index, ScanBuffers buffers, int start) {
        int end = decodePostings(block, index, buffers.candidates, start);
        PostingKernels.addToSums(buffers.candidates, start, end, buffers.sums);
    }

    /** The same as {@link #decodePostings}, but it also applies {@code mask} if that is selective. */
    int decodeSelectedPostings(QueryBlock block, RowMask mask, int index, int[] output, int start) {
        int end = decodePostings(block, index, output, start);
        return block.matchingShare() < SELECTIVE_SHARE ? mask.retainFewCandidates(output, start, end) : end;
    }

    private void listTerms(BlockTerms terms) {
        count = 0;
        for (int term : termsByIdf) {
            if (terms.getOrdinal(term) >= 0 && !terms.isDense(term)) {
                queryTerms[count++] = term;
            }
        }
        sparseCount = count;
        for (int term : termsByIdf) {
            if (terms.isDense(term)) {
                queryTerms[count++] = term;
            }
        }
    }

    /** Scales the weights so that the highest possible score just fits in a sum, and returns the sum for a score of 1. */
    private double weighTerms(BlockTerms terms, double prefixScore) {
        double maxScore = prefixScore;
        for (int index = 0; index < count; index++) {
            maxScore += bm25.getIdf(queryTerms[index]);
        }
        double sumPerScore =
                (MAX_SUM - MAX_ROUNDING_PER_TERM * count - 1) / ((1 + DenseKernels.MAX_RELATIVE_ERROR) * maxScore);
        double factorPerIdf = sumPerScore / Bm25.MAX_IMPACT;
        remainingSums[count] = 0;
        for (int index = count - 1; index >= 0; index--) {
            int term = queryTerms[index];
            offsets[index] = terms.getPostingOffset(term);
            postingCounts[index] = terms.getPostingCount(term);
            weights[index] = ImpactKernels.createWeight(bm25.getIdf(term) * factorPerIdf);
            remainingSums[index] =
                    remainingSums[index + 1] + ImpactKernels.weighImpact(terms.getMaxImpact(term), weights[index]);
        }
        return sumPerScore;
    }
}
