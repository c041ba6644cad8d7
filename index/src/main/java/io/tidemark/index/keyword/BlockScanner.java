package io.tidemark.index.keyword;

import static io.tidemark.index.keyword.ImpactKernels.MAX_SUM;

import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.index.spi.TopHits;
import io.tidemark.text.Bm25Formula;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.apache.lucene.util.FixedBitSet;

/**
 * Finds the rows whose upper bound reaches the collector's threshold, one block at a time. It adds all sparse terms to
 * an array of sums, then dense terms by descending idf until few rows can still reach the threshold, and probes the
 * remaining dense terms for those rows only.
 */
final class BlockScanner {
    /** Covers float32 rounding in impacts and scores, so that a tie is never skipped. */
    private static final double ROUNDING_MARGIN = 1 + 1e-5;
    /** Adding a dense term to this many rows costs about as much as extracting and probing one candidate. */
    private static final int ROWS_PER_CANDIDATE = 128;
    /** Comparing this many sums costs about as much as visiting one posting again. */
    private static final int ROWS_PER_POSTING = 64;

    private static final int SAMPLE_ROWS = 2048;
    /** Without a threshold every match is a candidate, so the scan starts with a short range. */
    private static final int FIRST_RANGE_ROWS = 256;

    private static final ThreadLocal<ScanBuffers> BUFFERS = ThreadLocal.withInitial(ScanBuffers::new);

    private final ScanBuffers buffers = BUFFERS.get();
    private final List<QueryBlock> blocks;
    private final Bm25 scorer;
    private final HitCollector collector;
    private final int[] termsByIdf;
    private double totalRows;
    private double scannedRows;

    // The remaining fields describe the current block. Dense terms are listed by descending idf.
    private int blockIndex;
    private MemorySegment data = MemorySegment.NULL;
    private final int[] denseOffsets;
    private final int[] denseWeights;
    /** The most that the dense terms from each index on can add to a sum. */
    private final int[] remainingSums;

    private int denseCount;
    private double boundPerSum;
    private double scorePerSum;

    private BlockScanner(List<QueryBlock> blocks, Bm25 scorer, HitCollector collector) {
        this.blocks = blocks;
        this.scorer = scorer;
        this.collector = collector;
        termsByIdf = scorer.sortTermsByIdf();
        denseOffsets = new int[termsByIdf.length];
        denseWeights = new int[termsByIdf.length];
        remainingSums = new int[termsByIdf.length + 1];
    }

    /** Sorts {@code blocks}, largest first, and returns the best of their rows that have a query term. */
    static TopHits findTopHits(List<QueryBlock> blocks, Bm25 scorer, KeywordRequest request) {
        blocks.sort(Comparator.comparingInt(block -> -block.terms().rowCount));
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
                scanBlock(block);
                scannedRows += block.estimateRows(block.terms().rowCount);
            }
        } catch (RuntimeException | Error e) {
            BUFFERS.remove(); // Its sums may not be 0.
            throw e;
        }
        collector.scoreDeferred();
    }

    private void scanBlock(QueryBlock block) {
        BlockTerms terms = block.terms();
        double maxScore = 0;
        for (int term = 0; term < termsByIdf.length; term++) {
            maxScore += scorer.getIdf(term) * terms.maxImpacts[term];
        }
        FixedBitSet prefixRows = block.selection().getPrefixRows();
        maxScore = maxScore / Bm25.MAX_IMPACT + (prefixRows == null ? 0 : Bm25Formula.PREFIX_SCORE);
        // An average length above the reference raises the frequency factor by at most their ratio.
        double lengthRatio = scorer.getAverageLength() / terms.block.getReferenceLength(scorer.getAverageLength());
        double boundFactor = ROUNDING_MARGIN * Math.max(1, lengthRatio);
        if (maxScore == 0 || maxScore * boundFactor < collector.getThreshold()) {
            return;
        }
        double sumPerScore = (MAX_SUM - 2 * termsByIdf.length - 1) / (1.01 * maxScore);
        boundPerSum = boundFactor / sumPerScore;
        scorePerSum = Math.min(1, Math.sqrt(lengthRatio)) / sumPerScore;
        int postingCount = addSparseTerms(terms, sumPerScore);
        if (prefixRows != null) {
            ImpactKernels.addConstant(
                    prefixRows.getBits(), (int) Math.ceil(Bm25Formula.PREFIX_SCORE * sumPerScore), buffers.sums);
        }
        if (terms.block instanceof SegmentBlock
                && prefixRows == null
                && computeCutoff(0) > 0
                && postingCount * (long) ROWS_PER_POSTING < terms.rowCount
                && (postingCount < FIRST_RANGE_ROWS || collector.getThreshold() > 0)) {
            collectFromPostings(block);
        } else {
            collectFromSums(block);
        }
    }

    /** Also lists the dense terms. Returns the number of postings added. */
    private int addSparseTerms(BlockTerms terms, double sumPerScore) {
        int postingCount = 0;
        denseCount = 0;
        for (int term : termsByIdf) {
            if (terms.ordinals[term] < 0) {
                continue;
            }
            int weight = ImpactKernels.createWeight(scorer.getIdf(term) * sumPerScore / Bm25.MAX_IMPACT);
            if (terms.block instanceof SegmentBlock
                    && SegmentBlock.isDense(terms.postingCounts[term], terms.rowCount)) {
                denseOffsets[denseCount] = terms.postingOffsets[term];
                denseWeights[denseCount] = weight;
                remainingSums[denseCount++] = ImpactKernels.weighImpact(terms.maxImpacts[term], weight);
            } else {
                terms.block.addImpacts(terms, term, weight, scorer.getAverageLength(), buffers);
                postingCount += terms.postingCounts[term];
            }
        }
        remainingSums[denseCount] = 0;
        for (int dense = denseCount - 1; dense >= 0; dense--) {
            remainingSums[dense] += remainingSums[dense + 1];
        }
        data = terms.block instanceof SegmentBlock segmentBlock ? segmentBlock.data : MemorySegment.NULL;
        return postingCount;
    }

    /** Returns the sum that a row needs before the dense terms from {@code firstDense} on are added. */
    private int computeCutoff(int firstDense) {
        int minimumSum = Math.clamp((long) (collector.getThreshold() / boundPerSum), 1, MAX_SUM);
        return Math.max(0, minimumSum - remainingSums[firstDense]);
    }

    /** For a few postings in a large block: every candidate has a sparse term, so the other sums are never read. */
    private void collectFromPostings(QueryBlock block) {
        BlockTerms terms = block.terms();
        int cutoff = computeCutoff(0);
        int count = 0;
        for (int term : termsByIdf) {
            int postingCount = terms.postingCounts[term];
            if (!SegmentBlock.isDense(postingCount, terms.rowCount)) {
                count = ImpactKernels.drainPostings(
                        data,
                        terms.postingOffsets[term],
                        postingCount,
                        cutoff,
                        buffers.sums,
                        buffers.candidates,
                        count);
            }
        }
        count = probeDenseTerms(0, count);
        Arrays.sort(buffers.candidates, 0, count);
        collectCandidates(count, block.estimateRows(terms.rowCount));
    }

    private void collectFromSums(QueryBlock block) {
        int rowCount = block.terms().rowCount;
        block.selection().fillRowMask(block.terms(), buffers.rowMask);
        int sampleRows = Math.min(rowCount, SAMPLE_ROWS);
        int dense = 0;
        while (dense < denseCount
                && ImpactKernels.countCandidates(buffers.sums, sampleRows, computeCutoff(dense), buffers.rowMask)
                        > sampleRows / ROWS_PER_CANDIDATE) {
            ImpactKernels.addDenseImpacts(data, denseOffsets[dense], rowCount, denseWeights[dense], buffers.sums);
            dense++;
        }
        for (int startRow = 0; startRow < rowCount; ) {
            int endRow = collector.getThreshold() == 0 || blockIndex == 0
                    ? Math.min(rowCount, 4 * startRow + FIRST_RANGE_ROWS)
                    : rowCount;
            int count = ImpactKernels.listCandidates(
                    buffers.sums, startRow, endRow, computeCutoff(dense), buffers.rowMask, buffers.candidates);
            collectCandidates(probeDenseTerms(dense, count), block.estimateRows(endRow));
            startRow = endRow;
        }
        Arrays.fill(buffers.sums, 0, rowCount, (short) 0);
    }

    private int probeDenseTerms(int firstDense, int candidateCount) {
        int count = candidateCount;
        for (int dense = firstDense; dense < denseCount && count > 0; dense++) {
            count = ImpactKernels.probeDenseImpacts(
                    data,
                    denseOffsets[dense],
                    denseWeights[dense],
                    computeCutoff(dense + 1),
                    buffers.candidates,
                    count);
        }
        return count;
    }

    private void collectCandidates(int count, double scannedBlockRows) {
        if (count == 0) {
            return;
        }
        collector.setScannedShare(totalRows == 0 ? 1 : (scannedRows + scannedBlockRows) / totalRows);
        collector.collectCandidates(blockIndex, buffers.candidates, count, boundPerSum, scorePerSum);
        collector.updateThreshold();
    }
}
