package io.tidemark.index.keyword.scan;

import io.tidemark.api.proto.Candidates;
import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.index.io.Columns;
import io.tidemark.index.keyword.postings.LengthRange;
import io.tidemark.index.spi.TopHits;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Runs a query over its blocks, which share a threshold. Not thread-safe. */
public final class QueryScan {
    /** A query with this many terms can read most of the index. */
    private static final int MIN_INTERRUPTIBLE_TERM_COUNT = 1024;

    /** While the threshold rises, about this many rows reach it for each final hit. */
    private static final int CANDIDATES_PER_HIT = 4;

    /** The best rows for a long query have about this many tokens for each of its terms, not counting the first few. */
    private static final int BEST_TOKENS_PER_TERM = 4;

    private static final int SHORT_QUERY_TERM_COUNT = 3;

    private final List<QueryBlock> blocks;
    private final Bm25 bm25;
    private final KeywordRequest request;
    private final BooleanSupplier isAbandoned;

    /** Sorts {@code blocks}, large ones first. */
    public QueryScan(List<QueryBlock> blocks, Bm25 bm25, KeywordRequest request, BooleanSupplier isAbandoned) {
        this.blocks = blocks;
        this.bm25 = bm25;
        this.request = request;
        this.isAbandoned = isAbandoned;
        blocks.sort((left, right) -> Integer.numberOfLeadingZeros(left.terms.getRowCount())
                - Integer.numberOfLeadingZeros(right.terms.getRowCount()));
    }

    /** Returns the best of the blocks' rows that have a query term. */
    public TopHits findTopHits() {
        TopHitSink firstPass = new TopHitSink(request);
        float threshold = scanBlocks(firstPass, createEstimator(firstPass), 0);
        if (threshold == 0 || threshold <= firstPass.getMinimumScore()) {
            return firstPass.topHits;
        }
        // The prediction was too high, but the k-th score that was found is a true lower bound.
        TopHitSink secondPass = new TopHitSink(request);
        scanBlocks(secondPass, null, firstPass.getMinimumScore());
        return secondPass.topHits;
    }

    /** As {@link #findTopHits}, for a request with a floor. A predicted threshold that is too high only raises that floor. */
    public Candidates findCandidates() {
        SignatureSink sink = new SignatureSink(bm25.getTermCount(), request.getFloor(), request.getHitCount());
        return sink.toCandidates(scanBlocks(sink, createEstimator(sink), 0));
    }

    private ThresholdEstimator createEstimator(ScoredRowSink sink) {
        return new ThresholdEstimator(sink.getDepth(), bm25.computeMaxScore());
    }

    /** Returns the score below which rows may have been skipped. */
    private float scanBlocks(ScoredRowSink sink, @Nullable ThresholdEstimator estimator, float knownThreshold) {
        double totalRowCount = 0;
        for (QueryBlock block : blocks) {
            totalRowCount += block.eligibleRowCount;
        }
        ScanBuffers buffers = ScanBuffers.acquireBuffers();
        CandidateCollector collector =
                new CandidateCollector(bm25, request, sink, buffers.scoredRows, estimator, knownThreshold);
        RangeScanner scanner = new RangeScanner(bm25, TierOrder.sortTiers(blocks, bm25), buffers, collector);
        double startedRowCount = 0;
        for (QueryBlock block : blocks) {
            // The ranges of a block are no random sample, so all of it counts from its start.
            startedRowCount += block.eligibleRowCount;
            if (estimator != null && totalRowCount > 0) {
                estimator.setStartedShare(startedRowCount / totalRowCount);
            }
            block.planFilter(
                    CANDIDATES_PER_HIT * request.getHitCount() * block.eligibleRowCount / Math.max(1, totalRowCount));
            scanBlock(block, scanner);
        }
        collector.scoreCandidates();
        buffers.releaseBuffers();
        return collector.getThreshold();
    }

    /** Starts at the length where the threshold probably rises fastest, continues upwards, and then downwards. */
    private void scanBlock(QueryBlock block, RangeScanner scanner) {
        LengthRange[] ranges = block.terms.snapshot().ranges;
        int firstLength = BEST_TOKENS_PER_TERM * (bm25.getTermCount() - SHORT_QUERY_TERM_COUNT);
        int first = Columns.findFirst(0, ranges.length - 1, range -> ranges[range].maxLength() >= firstLength);
        for (int i = 0; i < ranges.length; i++) {
            if (bm25.getTermCount() >= MIN_INTERRUPTIBLE_TERM_COUNT) {
                SearchTimeout.checkTimeout(isAbandoned, "scored a long query; raise it, or shorten 'query'");
            }
            scanner.scanRange(block, ranges[first + i < ranges.length ? first + i : ranges.length - 1 - i]);
        }
    }
}
