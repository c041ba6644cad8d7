package io.tidemark.index.keyword;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/**
 * Scans blocks for a query with too many terms for {@link BlockScanner}, whose 15-bit sums reserve a rounding margin for each
 * term. It adds every posting to a float64 bound, so its time is linear in the postings. Not thread-safe.
 */
final class LongQueryScanner {
    /** With this many terms, the margins take a sixth of a 15-bit sum. With 6,554 they would exceed it. */
    static final int MIN_TERM_COUNT = 1_025;

    private final int[] candidates = ScanBuffers.getForThread().candidates;
    private final Bm25 bm25;
    private final HitCollector collector;
    private double[] bounds = {};

    LongQueryScanner(Bm25 bm25, HitCollector collector) {
        this.bm25 = bm25;
        this.collector = collector;
    }

    void scanBlock(int blockIndex, QueryBlock block) {
        BlockTerms terms = block.terms();
        if (bounds.length < terms.rowCount) {
            bounds = new double[terms.rowCount];
        }
        Arrays.fill(bounds, 0, terms.rowCount, 0);
        for (int term = 0; term < terms.getTermCount(); term++) {
            if (terms.getOrdinal(term) >= 0) {
                addTerm(terms, term);
            }
        }
        double maxBound = 0;
        for (int row = 0; row < terms.rowCount; row++) {
            if (bounds[row] > 0) {
                bounds[row] += block.getPrefixScore(row);
                maxBound = Math.max(maxBound, bounds[row]);
            }
        }
        if (maxBound > 0) {
            collectRows(blockIndex, block, (ImpactKernels.MAX_SUM - 1) / maxBound);
        }
    }

    private void addTerm(BlockTerms terms, int term) {
        double scorePerImpact = bm25.getIdf(term) / Bm25.MAX_IMPACT;
        if (terms.isDense(term)) {
            MemorySegment data = ((SegmentBlock) terms.block).data;
            int offset = terms.getPostingOffset(term);
            for (int row = 0; row < terms.rowCount; row++) {
                bounds[row] += scorePerImpact * ImpactKernels.readDenseImpact(data, offset, row);
            }
            return;
        }
        int count = terms.block.decodePostings(
                terms, term, ImpactKernels.UNIT_WEIGHT, bm25.getAverageLength(), candidates, 0);
        for (int i = 0; i < count; i++) {
            bounds[ImpactKernels.getRow(candidates[i])] += scorePerImpact * ImpactKernels.getSum(candidates[i]);
        }
    }

    private void collectRows(int blockIndex, QueryBlock block, double sumPerScore) {
        BlockTerms terms = block.terms();
        double boundPerSum = PresentTerms.computeBoundFactor(terms, bm25) / sumPerScore;
        int minimumSum = PresentTerms.computeMinimumSum(collector.getThreshold(), boundPerSum);
        int count = 0;
        for (int row = 0; row < terms.rowCount; row++) {
            int sum = (int) Math.ceil(bounds[row] * sumPerScore);
            if (sum >= minimumSum) {
                candidates[count++] = ImpactKernels.createCandidate(row, sum);
            }
        }
        count = block.selection().getMask(terms).retainCandidates(candidates, 0, count);
        count = block.selection().retainEligible(terms, candidates, count);
        double scorePerSum = PresentTerms.computeEstimateFactor(terms, bm25) / sumPerScore;
        collector.addCandidates(blockIndex, candidates, count, boundPerSum, scorePerSum, terms.rowCount);
    }
}
