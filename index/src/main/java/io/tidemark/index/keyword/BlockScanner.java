package io.tidemark.index.keyword;

import static io.tidemark.index.keyword.ImpactKernels.MAX_SUM;

import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.index.memory.Prefetcher;
import io.tidemark.index.spi.TopHits;
import io.tidemark.text.Bm25Formula;
import java.util.List;
import org.apache.lucene.util.FixedBitSet;

/**
 * Finds the rows whose upper bound reaches the collector's threshold, one block at a time. Terms are taken by descending
 * idf, sparse before dense. A term is <i>essential</i> if a row can reach the threshold without any earlier term.
 *
 * <p>If the essential terms are sparse and have few postings, only their rows are candidates, and each further term
 * narrows those. Otherwise it adds all sparse terms to an array of sums, then dense terms until few rows can still reach
 * the threshold. Either way, the remaining dense terms are probed for the candidates only.
 */
final class BlockScanner {
    /** Covers float32 rounding in impacts and scores, so that a tie is never skipped. */
    private static final double ROUNDING_MARGIN = 1 + 1e-5;
    /** Adding a dense term to this many rows costs about as much as extracting and probing one candidate. */
    private static final int ROWS_PER_CANDIDATE = 128;
    /** Comparing and clearing this many sums costs about as much as listing and pruning one row. */
    private static final int ROWS_PER_POSTING = 16;

    private static final int SAMPLE_ROWS = 2048;
    /** The sums of this many rows stay in the L1 cache while dense terms are added. */
    private static final int CHUNK_ROWS = 8192;
    /** Without a threshold every match is a candidate, so the scan starts with a short range. */
    private static final int FIRST_RANGE_ROWS = 256;
    /** The hardware prefetches the rest of a longer postings list. */
    private static final int MAX_PREFETCHED_LIST_BYTES = 2048;

    private static final int PREFETCH_BATCH_BYTES = 32 << 10;

    private final ScanBuffers buffers = ScanBuffers.getForThread();
    private final Prefetcher prefetcher = new Prefetcher();
    private final List<QueryBlock> blocks;
    private final double averageLength;
    private final HitCollector collector;
    private final int[] termsByIdf;
    private final int[] weights;
    private final double sumPerScore;
    private final int prefixSum;
    private double totalRows;
    private double scannedRows;
    private int prefetchedBlockCount;

    // The remaining fields describe the current block.
    private int blockIndex;
    /** The terms that are present: {@code sparseCount} sparse ones, then the dense ones. */
    private final int[] presentTerms;
    /** The most that the present terms from each index on can add to a sum. */
    private final int[] remainingSums;

    private int sparseCount;
    private int presentCount;
    private double boundPerSum;
    private double scorePerSum;
    private int minimumSum;

    private BlockScanner(List<QueryBlock> blocks, Bm25 scorer, HitCollector collector) {
        this.blocks = blocks;
        this.collector = collector;
        averageLength = scorer.getAverageLength();
        termsByIdf = scorer.sortTermsByIdf();
        sumPerScore = (MAX_SUM - 2 * termsByIdf.length - 1) / (1.01 * collector.getMaxScore());
        weights = new int[termsByIdf.length];
        for (int term = 0; term < weights.length; term++) {
            weights[term] = ImpactKernels.createWeight(scorer.getIdf(term) * sumPerScore / Bm25.MAX_IMPACT);
        }
        prefixSum = (int) Math.ceil(Bm25Formula.PREFIX_SCORE * sumPerScore);
        presentTerms = new int[termsByIdf.length];
        remainingSums = new int[termsByIdf.length + 1];
    }

    /** Sorts {@code blocks}, large ones first, and returns the best of their rows that have a query term. */
    static TopHits findTopHits(List<QueryBlock> blocks, Bm25 scorer, KeywordRequest request) {
        // The sort is stable, so a segment's blocks usually stay in id order, which resolves ties early.
        blocks.sort((left, right) -> Integer.numberOfLeadingZeros(left.terms().rowCount)
                - Integer.numberOfLeadingZeros(right.terms().rowCount));
        HitCollector firstPass = new HitCollector(blocks, scorer, request);
        new BlockScanner(blocks, scorer, firstPass).scanBlocks();
        if (firstPass.isExact()) {
            return firstPass.getTopHits();
        }
        HitCollector secondPass = new HitCollector(blocks, scorer, request);
        secondPass.disablePrediction(firstPass);
        new BlockScanner(blocks, scorer, secondPass).scanBlocks();
        return secondPass.getTopHits();
    }

    private void scanBlocks() {
        for (QueryBlock block : blocks) {
            totalRows += block.estimateRows(block.terms().rowCount);
        }
        try {
            for (blockIndex = 0; blockIndex < blocks.size(); blockIndex++) {
                QueryBlock block = blocks.get(blockIndex);
                if (blockIndex == prefetchedBlockCount) {
                    prefetchPostings();
                }
                scanBlock(block);
                scannedRows += block.estimateRows(block.terms().rowCount);
            }
        } catch (RuntimeException | Error e) {
            ScanBuffers.discardForThread();
            throw e;
        }
        collector.scoreCandidates();
    }

    /** Loads the sparse postings of the next blocks together. */
    private void prefetchPostings() {
        for (int byteCount = 0; byteCount < PREFETCH_BATCH_BYTES && prefetchedBlockCount < blocks.size(); ) {
            BlockTerms terms = blocks.get(prefetchedBlockCount++).terms();
            if (terms.block instanceof SegmentBlock block) {
                for (int term = 0; term < weights.length; term++) {
                    if (terms.ordinals[term] >= 0 && !terms.isDense(term)) {
                        int listBytes = Math.min(
                                MAX_PREFETCHED_LIST_BYTES, SegmentBlock.POSTING_BYTES * terms.postingCounts[term]);
                        prefetcher.addRange(block.data, terms.postingOffsets[term], listBytes);
                        byteCount += listBytes + Prefetcher.LINE_BYTES;
                    }
                }
            }
        }
        prefetcher.loadLines();
    }

    private void scanBlock(QueryBlock block) {
        BlockTerms terms = block.terms();
        listPresentTerms(terms);
        // An average length above the reference raises the frequency factor by at most their ratio.
        double lengthRatio = averageLength / terms.block.getReferenceLength(averageLength);
        boundPerSum = ROUNDING_MARGIN * Math.max(1, lengthRatio) / sumPerScore;
        scorePerSum = Math.min(1, Math.sqrt(lengthRatio)) / sumPerScore;
        updateMinimumSum();
        FixedBitSet prefixRows = block.selection().getPrefixRows();
        if (remainingSums[0] + (prefixRows == null ? 0 : prefixSum) < minimumSum) {
            return;
        }
        RowMask mask = block.selection().getMask(terms);
        if (prefixRows == null && hasFewEssentialPostings(block)) {
            collectFromPostings(block, mask);
            return;
        }
        for (int index = 0; index < sparseCount; index++) {
            PostingKernels.addToAllRows(buffers, copyPostings(terms, index), weights[presentTerms[index]]);
        }
        if (prefixRows != null) {
            ImpactKernels.addConstant(prefixRows.getBits(), prefixSum, buffers.sums);
        }
        collectFromSums(block, mask, sparseCount > 0 || prefixRows != null);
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
        remainingSums[presentCount] = 0;
        for (int index = presentCount - 1; index >= 0; index--) {
            int term = presentTerms[index];
            remainingSums[index] =
                    remainingSums[index + 1] + ImpactKernels.weighImpact(terms.maxImpacts[term], weights[term]);
        }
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

    private int copyPostings(BlockTerms terms, int index) {
        return terms.block.copyPostings(terms, presentTerms[index], averageLength, buffers.postings);
    }

    private void collectFromPostings(QueryBlock block, RowMask mask) {
        BlockTerms terms = block.terms();
        int count =
                PostingKernels.listRows(buffers, copyPostings(terms, 0), weights[presentTerms[0]], computeCutoff(1));
        int index = 1;
        for (; computeCutoff(index) == 0; index++) {
            count = PostingKernels.addAndListRows(
                    buffers, copyPostings(terms, index), weights[presentTerms[index]], computeCutoff(index + 1), count);
        }
        count = PostingKernels.pruneRows(buffers, computeCutoff(index), mask, count);
        for (; index < sparseCount && count > 0; index++) {
            PostingKernels.addToListedRows(buffers, copyPostings(terms, index), weights[presentTerms[index]]);
            count = PostingKernels.pruneRows(buffers, computeCutoff(index + 1), mask, count);
        }
        PostingKernels.drainRows(buffers, count);
        collectCandidates(block, sparseCount, count, terms.rowCount);
    }

    private void collectFromSums(QueryBlock block, RowMask mask, boolean hasSums) {
        int rowCount = block.terms().rowCount;
        for (int startRow = 0; startRow < rowCount; ) {
            int endRow = collector.getThreshold() == 0 || blockIndex == 0
                    ? Math.min(rowCount, 4 * startRow + FIRST_RANGE_ROWS)
                    : rowCount;
            collectRange(block, mask, hasSums, startRow, endRow);
            updateMinimumSum();
            startRow = endRow;
        }
    }

    /** A sample at the start of the range decides how many dense terms are added to every row. */
    private void collectRange(QueryBlock block, RowMask mask, boolean hasSums, int startRow, int endRow) {
        int sampleEnd = Math.min(endRow, startRow + SAMPLE_ROWS);
        int addedEnd = sparseCount;
        while (addedEnd < presentCount
                && DenseKernels.countCandidates(buffers.sums, 0, startRow, sampleEnd, computeCutoff(addedEnd), mask)
                        > (sampleEnd - startRow) / ROWS_PER_CANDIDATE) {
            addDenseTerm(block.terms(), addedEnd++, startRow, sampleEnd, 0);
        }
        int cutoff = computeCutoff(addedEnd);
        int count = DenseKernels.drainCandidates(buffers, 0, startRow, sampleEnd, cutoff, mask, 0);
        for (int chunkStart = sampleEnd; chunkStart < endRow; chunkStart += CHUNK_ROWS) {
            int chunkEnd = Math.min(endRow, chunkStart + CHUNK_ROWS);
            // If all sums are 0, every chunk can use the same ones.
            int sumsOffset = hasSums ? 0 : -chunkStart;
            for (int index = sparseCount; index < addedEnd; index++) {
                addDenseTerm(block.terms(), index, chunkStart, chunkEnd, sumsOffset);
            }
            count = DenseKernels.drainCandidates(buffers, sumsOffset, chunkStart, chunkEnd, cutoff, mask, count);
        }
        collectCandidates(block, addedEnd, count, endRow);
    }

    private void addDenseTerm(BlockTerms terms, int index, int startRow, int endRow, int sumsOffset) {
        int term = presentTerms[index];
        DenseKernels.addImpacts(
                ((SegmentBlock) terms.block).data,
                terms.postingOffsets[term],
                startRow,
                endRow,
                weights[term],
                buffers.sums,
                sumsOffset);
    }

    /** Probes the dense terms from {@code firstIndex} on, and passes the remaining candidates to the collector. */
    private void collectCandidates(QueryBlock block, int firstIndex, int candidateCount, int endRow) {
        BlockTerms terms = block.terms();
        int count = candidateCount;
        for (int index = firstIndex; index < presentCount && count > 0; index++) {
            int term = presentTerms[index];
            count = ImpactKernels.probeDenseImpacts(
                    ((SegmentBlock) terms.block).data,
                    terms.postingOffsets[term],
                    weights[term],
                    computeCutoff(index + 1),
                    buffers.candidates,
                    count);
        }
        if (count > 0) {
            count = block.selection().retainEligible(terms, buffers.candidates, count);
            double scannedShare = totalRows == 0 ? 1 : (scannedRows + block.estimateRows(endRow)) / totalRows;
            collector.addCandidates(blockIndex, buffers.candidates, count, boundPerSum, scorePerSum, scannedShare);
        }
    }
}
