package io.tidemark.index.keyword.scan;

import io.tidemark.api.proto.Candidates;
import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.index.io.Columns;
import io.tidemark.index.keyword.postings.LengthRange;
import io.tidemark.index.spi.TopHits;
import io.tidemark.index.work.WorkMeter;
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

    /** The started blocks can have this many times their share of a filter's rows, as with a range of times. */
    private static final double MAX_FILTER_SKEW = 1.2;

    /** The sample has the recent rows, which can be this many times as likely to be hits. */
    private static final double MAX_SAMPLE_SKEW = 2;
    /** While the threshold rises from 0, a block of the sample collects about this many hits more than its share. */
    private static final int EXTRA_SAMPLE_HIT_COUNT = 10;

    private final List<QueryBlock> blocks;
    private final int sampleBlockCount;
    private final long totalRowCount;
    private final Bm25 bm25;
    private final KeywordRequest request;
    private final BooleanSupplier isAbandoned;
    private final Pass firstPass;

    /** Selects {@link #findTopHits} or {@link #findCandidates}. */
    public enum Output {
        TOP_HITS,
        CANDIDATES
    }

    /**
     * @param blocks the {@code sampleBlockCount} blocks of the sample, and then large ones first
     * @param totalRowCount the sum of their {@link QueryBlock#selectedRowCount}
     */
    public QueryScan(
            List<QueryBlock> blocks,
            int sampleBlockCount,
            long totalRowCount,
            Bm25 bm25,
            KeywordRequest request,
            Output output,
            BooleanSupplier isAbandoned) {
        this.blocks = blocks;
        this.sampleBlockCount = sampleBlockCount;
        this.totalRowCount = totalRowCount;
        this.bm25 = bm25;
        this.request = request;
        this.isAbandoned = isAbandoned;
        ScoredRowSink sink = output == Output.TOP_HITS
                ? new TopHitSink(request)
                : new SignatureSink(bm25.getTermCount(), request.getFloor(), request.getHitCount());
        firstPass = new Pass(sink, new ThresholdEstimator(sink.getDepth(), bm25.computeMaxScore()), 0);
    }

    /** Scans the remaining blocks before {@code endBlock}. The thread may run other scans between two calls. */
    public void scanBlocks(int endBlock) {
        firstPass.scanBlocks(endBlock);
    }

    /** Returns the best of the blocks' rows that have a query term. */
    public TopHits findTopHits() {
        float threshold = firstPass.finishPass();
        TopHitSink sink = (TopHitSink) firstPass.sink;
        if (threshold == 0 || threshold <= sink.getMinimumScore()) {
            return sink.topHits;
        }
        // The prediction was too high, but the k-th score that was found is a true lower bound.
        TopHitSink secondSink = new TopHitSink(request);
        var _ = new Pass(secondSink, null, sink.getMinimumScore()).finishPass();
        return secondSink.topHits;
    }

    /** As {@link #findTopHits}, for a request with a floor. A predicted threshold that is too high only raises that floor. */
    public Candidates findCandidates() {
        return ((SignatureSink) firstPass.sink).toCandidates(firstPass.finishPass());
    }

    /** One visit of all blocks. */
    private final class Pass {
        final ScoredRowSink sink;
        private final @Nullable ThresholdEstimator estimator;
        private final ScanBuffers buffers = ScanBuffers.getForThread();
        private final CandidateCollector collector;
        private final RangeScanner scanner;
        private int nextBlock;

        // A row of the sample counts as more than one if the filter matches more of those.
        private double startedWeight;
        private double totalWeight = totalRowCount;
        /** The filter's share of the first block after the sample; 0 until it is computed. */
        private double mainFilterShare;

        Pass(ScoredRowSink sink, @Nullable ThresholdEstimator estimator, float knownThreshold) {
            this.sink = sink;
            this.estimator = estimator;
            collector = new CandidateCollector(bm25, request, sink, buffers, estimator, knownThreshold);
            scanner = new RangeScanner(bm25, buffers, collector);
        }

        void scanBlocks(int endBlock) {
            buffers.acquireSums();
            while (nextBlock < endBlock) {
                boolean isSample = nextBlock < sampleBlockCount;
                QueryBlock block = blocks.get(nextBlock++);
                double weight = block.selectedRowCount * (isSample ? estimateFilterSkew(block) : 1);
                totalWeight += weight - block.selectedRowCount;
                // The ranges of a block are no random sample, so all of it counts from its start.
                startedWeight += weight;
                double hitCount = request.getHitCount() * weight / totalWeight;
                if (block.terms.hasPostings()
                        && block.planFilter(CANDIDATES_PER_HIT
                                * (isSample ? MAX_SAMPLE_SKEW * hitCount + EXTRA_SAMPLE_HIT_COUNT : hitCount))) {
                    if (estimator != null) {
                        double skew = isSample ? MAX_SAMPLE_SKEW : request.hasFilter() ? MAX_FILTER_SKEW : 1;
                        estimator.setStartedShare(skew * startedWeight / totalWeight);
                    }
                    scanBlock(block, scanner);
                }
                if (block.terms.isTransient()) {
                    // Scoring them later would look up the block's terms again.
                    collector.scoreCandidates();
                    block.terms.releasePostings();
                }
            }
            buffers.releaseSums();
        }

        /** Returns how many times the share of the filter's rows in a block of the sample exceeds that in the main blocks, or 1. */
        private double estimateFilterSkew(QueryBlock block) {
            if (!request.hasFilter()) {
                return 1;
            }
            if (mainFilterShare == 0) {
                QueryBlock main = blocks.get(sampleBlockCount);
                mainFilterShare = Math.max(main.estimateFilterShare(), 1.0 / main.selectedRowCount);
            }
            return Math.max(1, block.estimateFilterShare() / mainFilterShare);
        }

        /** Returns the score below which rows may have been skipped. */
        float finishPass() {
            scanBlocks(blocks.size());
            collector.scoreCandidates();
            return collector.getThreshold();
        }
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
            LengthRange range = ranges[first + i < ranges.length ? first + i : ranges.length - 1 - i];
            WorkMeter.recordWork(range.rowCount());
            scanner.scanRange(block, range);
        }
    }
}
