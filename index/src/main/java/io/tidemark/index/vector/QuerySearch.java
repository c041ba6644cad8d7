package io.tidemark.index.vector;

import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.VectorRequest;
import io.tidemark.index.spi.PartitionSources;
import io.tidemark.index.spi.PartitionSources.Source;
import io.tidemark.index.spi.TopHits;
import java.util.ArrayList;
import java.util.List;

/**
 * The state of one query in a batch. It searches one stripe of consecutive blocks at a time.
 *
 * <p>A stripe skips scores below a prediction of the final k-th score. {@link #finishSearch} searches the skipped scores
 * wherever the prediction was too high, so predictions never change the result.
 */
final class QuerySearch {
    private static final int MIN_STRIPE_BLOCK_COUNT = 2;

    private final QueryScorer scorer;
    private final Candidates candidates;
    private final TopHits topHits;
    private final ScorePredictor predictor;
    private final List<SourceSearch> sources = new ArrayList<>();
    private final List<PredictedStripe> predictedStripes = new ArrayList<>();
    private double totalMatchCount;
    private double searchedMatchCount;
    private int selectedBlockCount;

    private record PredictedStripe(SourceSearch source, int firstBlock, int endBlock, float predictedScore) {}

    QuerySearch(VectorQuery query, Candidates candidates, int minListDocumentCount) {
        VectorRequest request = query.request();
        this.candidates = candidates;
        scorer = new QueryScorer(request.getVector().toByteArray());
        topHits = new TopHits(request.getHitCount(), request.hasAfter() ? request.getAfter() : null);
        predictor = new ScorePredictor(request.getHitCount());
        EligibilitySelector selector = new EligibilitySelector(query, scorer, candidates, minListDocumentCount);
        for (PartitionSources<VectorIndex> partition : query.partitions()) {
            List<SourceRows> partitionRows = new ArrayList<>();
            for (Source<VectorIndex> source : partition.sources()) {
                SourceRows rows = new SourceRows(source, query);
                if (rows.getEstimatedMatchCount() > 0) {
                    partitionRows.add(rows);
                    totalMatchCount += rows.getEstimatedMatchCount();
                }
            }
            Eligibility eligibility = selector.selectEligibility(partitionRows);
            for (SourceRows rows : partitionRows) {
                sources.add(new SourceSearch(this, rows, selectLayout(rows, eligibility), eligibility));
            }
        }
    }

    private BlockLayout selectLayout(SourceRows rows, Eligibility eligibility) {
        InvertedLists lists = eligibility == Eligibility.CODES_AND_LISTS && rows.isScanCheaper()
                ? rows.getIndex().findLists(rows.getRange())
                : null;
        return lists == null ? new RowLayout(rows) : new ListLayout(rows, lists, scorer);
    }

    List<SourceSearch> getSources() {
        return sources;
    }

    /** Searches at most {@link BlockMasks#CAPACITY} blocks of one of {@link #getSources()}. */
    void searchBlocks(SourceSearch source, int firstBlock, int endBlock) {
        for (int block = firstBlock; block < endBlock; ) {
            float provenScore = topHits.getMinimumScore();
            float minimumScore =
                    Math.max(provenScore, predictor.predictMinimumScore(searchedMatchCount / totalMatchCount));
            // Stripes start small and grow, because the minimum score rises fastest at the start.
            int maxBlockCount = Math.clamp(selectedBlockCount / 2, MIN_STRIPE_BLOCK_COUNT, BlockMasks.CAPACITY);
            int stopBlock =
                    source.layout().selectBlocks(block, endBlock, maxBlockCount, minimumScore, candidates.selection);
            selectedBlockCount += candidates.selection.count;
            searchedMatchCount += source.layout().estimateMatchCount(block, stopBlock, candidates.selection);
            if (minimumScore > provenScore) {
                predictedStripes.add(new PredictedStripe(source, block, stopBlock, minimumScore));
            }
            searchSelection(source, minimumScore, Float.POSITIVE_INFINITY);
            block = stopBlock;
        }
    }

    Hits finishSearch() {
        for (PredictedStripe stripe : predictedStripes) {
            float provenScore = topHits.getMinimumScore();
            if (stripe.predictedScore() > provenScore) {
                stripe.source()
                        .layout()
                        .selectBlocks(
                                stripe.firstBlock(),
                                stripe.endBlock(),
                                BlockMasks.CAPACITY,
                                provenScore,
                                candidates.selection);
                searchSelection(stripe.source(), provenScore, stripe.predictedScore());
            }
        }
        return topHits.toHits();
    }

    /** Offers the selected rows with a score in [minimumScore, endScore). */
    private void searchSelection(SourceSearch source, float minimumScore, float endScore) {
        if (candidates.selection.count == 0) {
            return;
        }
        if (source.eligibility().isRestricted(minimumScore) && source.rows().isScanCheaper()) {
            CodeScanKernel.scanBlocks(
                    source.layout().getCodes(),
                    scorer.getTables(),
                    source.eligibility().computeMinimumSum(minimumScore),
                    candidates.selection);
        }
        long squaredBound = scorer.computeSquaredBound(minimumScore);
        candidates.startPasses();
        while (candidates.advancePass(
                source.layout(), source.rows().getStorage().vectors(), scorer)) {
            for (int i = 0; i < candidates.getRowCount(); i++) {
                if (QueryScorer.canReachScore(candidates.getProducts(i), squaredBound)) {
                    float score = scorer.computeScore(candidates.getProducts(i));
                    // False for NaN, the score of a zero vector.
                    if (score >= minimumScore && score < endScore) {
                        offerRow(source, candidates.getRow(i), score);
                    }
                }
            }
        }
    }

    private void offerRow(SourceSearch source, int row, float score) {
        SourceRows rows = source.rows();
        if (score >= topHits.getMinimumScore()
                && rows.isMatch(row)
                && source.eligibility().isEligible(scorer, rows.getStorage(), row, score)
                && topHits.offerHit(score, rows.getRows(), row)) {
            predictor.addHit(score);
        }
    }
}
