package io.tidemark.index.vector;

import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.VectorRequest;
import io.tidemark.index.spi.PartitionSources;
import io.tidemark.index.spi.PartitionSources.Source;
import io.tidemark.index.spi.TopHits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The state of one query in a batch. It searches one stripe at a time: {@link #startStripe}, {@link #scanCodes} for each
 * part of the stripe, then {@link #finishStripe}.
 *
 * <p>A stripe skips scores below a prediction of the final k-th score. {@link #finishSearch} searches the skipped scores
 * wherever the prediction was too high, so predictions never change the result.
 */
final class QuerySearch {
    /** Below one filter match in this many rows, scoring every match costs less than scanning the codes. */
    private static final int MAX_SCAN_ROWS_PER_MATCH = 200;

    private final QueryScorer scorer;
    private final Candidates candidates;
    private final TopHits topHits;
    private final ScorePredictor predictor;
    private final List<SourceSearch> sources = new ArrayList<>();
    private final List<Stripe> predictedStripes = new ArrayList<>();
    private final long[] masks = new long[Stripe.MAX_BLOCK_COUNT];
    private long totalBlockCount;
    private long searchedBlockCount;
    private boolean codeScanRequired;

    QuerySearch(VectorQuery query, Candidates candidates) {
        VectorRequest request = query.request();
        this.candidates = candidates;
        scorer = new QueryScorer(request.getVector().toByteArray());
        topHits = new TopHits(request.getHitCount(), request.hasAfter() ? request.getAfter() : null);
        predictor = new ScorePredictor(request.getHitCount());
        PartitionMode mode = new PartitionMode(query, scorer, candidates, masks);
        for (PartitionSources<VectorIndex> partition : query.partitions()) {
            List<SourceRows> partitionRows = new ArrayList<>();
            for (Source<VectorIndex> source : partition.sources()) {
                SourceRows rows = new SourceRows(source, query);
                if (rows.getRange().getRowCount() > 0) {
                    partitionRows.add(rows);
                    totalBlockCount += rows.getEndBlock() - rows.getFirstBlock();
                }
            }
            boolean approximate = mode.isApproximate(partitionRows);
            for (SourceRows rows : partitionRows) {
                sources.add(new SourceSearch(this, rows, approximate));
            }
        }
    }

    List<SourceSearch> getSources() {
        return sources;
    }

    /** Stripes start small and grow, because the minimum score rises fastest at the start. */
    int getMaxStripeBlockCount() {
        return Math.clamp(searchedBlockCount, Stripe.MIN_BLOCK_COUNT, Stripe.MAX_BLOCK_COUNT);
    }

    Stripe startStripe(SourceSearch source, int firstBlock, int blockCount) {
        float provenScore = topHits.getMinimumScore();
        float predictedScore = predictor.predictMinimumScore((double) searchedBlockCount / totalBlockCount);
        Stripe stripe = new Stripe(
                source, firstBlock, blockCount, Math.max(provenScore, predictedScore), Float.POSITIVE_INFINITY);
        if (predictedScore > provenScore) {
            predictedStripes.add(stripe);
        }
        searchedBlockCount += blockCount;
        initializeMasks(stripe);
        return stripe;
    }

    /** Scans {@code blockCount} blocks, starting {@code blockOffset} blocks into the stripe. */
    void scanCodes(Stripe stripe, int blockOffset, int blockCount) {
        if (codeScanRequired) {
            CodeScanKernel.scanBlocks(
                    stripe.source().rows().getStorage().codes(),
                    stripe.firstBlock() + blockOffset,
                    blockCount,
                    scorer.getTables(),
                    QueryScorer.computeMinimumSum(stripe.minimumScore()),
                    masks,
                    blockOffset);
        }
    }

    void finishStripe(Stripe stripe) {
        SourceRows rows = stripe.source().rows();
        rows.restrictMasks(masks, stripe.firstBlock(), stripe.blockCount());
        candidates.scoreRows(
                rows.getStorage().vectors(),
                scorer,
                masks,
                stripe.firstBlock(),
                stripe.blockCount(),
                stripe.minimumScore(),
                (row, score) -> offerRow(stripe, row, score));
    }

    Hits finishSearch() {
        for (Stripe predicted : predictedStripes) {
            float provenScore = topHits.getMinimumScore();
            if (predicted.minimumScore() > provenScore) {
                Stripe stripe = new Stripe(
                        predicted.source(),
                        predicted.firstBlock(),
                        predicted.blockCount(),
                        provenScore,
                        predicted.minimumScore());
                initializeMasks(stripe);
                scanCodes(stripe, 0, stripe.blockCount());
                finishStripe(stripe);
            }
        }
        return topHits.toHits();
    }

    private void initializeMasks(Stripe stripe) {
        SourceRows rows = stripe.source().rows();
        codeScanRequired = stripe.source().approximate()
                && stripe.minimumScore() > QueryScorer.ALWAYS_ELIGIBLE_SCORE
                && rows.getEstimatedMatchCount() > rows.getRange().getRowCount() / MAX_SCAN_ROWS_PER_MATCH;
        if (!codeScanRequired) {
            Arrays.fill(masks, 0, stripe.blockCount(), -1L);
        }
    }

    private void offerRow(Stripe stripe, int row, float score) {
        SourceRows rows = stripe.source().rows();
        if (score < stripe.endScore()
                && score >= topHits.getMinimumScore()
                && rows.isMatch(row)
                && (!stripe.source().approximate() || scorer.isEligible(rows.getStorage(), row, score))
                && topHits.offerHit(score, rows.getRows(), row)) {
            predictor.addHit(score);
        }
    }
}
