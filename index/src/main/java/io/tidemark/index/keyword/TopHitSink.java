package io.tidemark.index.keyword;

import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.index.spi.Rows;
import io.tidemark.index.spi.TopHits;
import org.jspecify.annotations.Nullable;

/** Keeps the top hits by the scores of the scan. */
final class TopHitSink implements ScoredRowSink {
    final TopHits topHits;
    private final int hitCount;

    /** The segment of the last row that lost. Its later rows have higher ids, so they lose a tie. */
    private @Nullable Rows rejectedRows;

    private int rejectedRow;
    private float rejectedScore;

    TopHitSink(KeywordRequest request) {
        hitCount = request.getHitCount();
        topHits = new TopHits(hitCount, request.hasAfter() ? request.getAfter() : null);
    }

    @Override
    public int getDepth() {
        return hitCount;
    }

    @Override
    public float getMinimumScore() {
        return topHits.getMinimumScore();
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public boolean isRejected(Block block, int row, float score) {
        return block.rows == rejectedRows && score <= rejectedScore && block.toSourceRow(row) > rejectedRow;
    }

    @Override
    public void offerRow(QueryBlock queryBlock, int row, float score) {
        Block block = queryBlock.terms().block;
        int sourceRow = block.toSourceRow(row);
        if (topHits.isCompetitive(score, block.rows, sourceRow)) {
            if (queryBlock.selection().verifyRow(row)) {
                topHits.addHit(score, block.rows, sourceRow);
            }
        } else if (score == topHits.getMinimumScore()
                && block instanceof SegmentBlock
                && !topHits.isOnEarlierPage(score, block.rows, sourceRow)) {
            rejectedRows = block.rows;
            rejectedRow = sourceRow;
            rejectedScore = score;
        }
    }

    @Override
    public boolean isOutranked(SegmentBlock block, float maxScore) {
        // The first row has the lowest id.
        int row = block.toSourceRow(0);
        return !topHits.isCompetitive(maxScore, block.rows, row) && !topHits.isOnEarlierPage(maxScore, block.rows, row);
    }
}
