package io.tidemark.index.keyword.scan;

import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.index.keyword.block.Block;
import io.tidemark.index.spi.TopHits;
import org.jspecify.annotations.Nullable;

/** Keeps the top hits by the scores of the scan. */
final class TopHitSink implements ScoredRowSink {
    final TopHits topHits;
    private final int hitCount;

    /** The block of the last row that lost a tie. Its later source rows have higher ids, so they lose too. */
    private @Nullable Block rejectedBlock;

    private int rejectedSourceRow;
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
    public boolean offerRow(QueryBlock queryBlock, ScoredRows rows, int index) {
        Block block = queryBlock.block;
        float score = rows.scores[index];
        int sourceRow = rows.sourceRows[index];
        if (score <= rejectedScore && block == rejectedBlock && sourceRow > rejectedSourceRow) {
            return false;
        }
        if (topHits.isCompetitive(score, block.rows, sourceRow)) {
            if (queryBlock.selection == null || queryBlock.selection.verifyRow(rows.rows[index])) {
                topHits.addHit(score, block.rows, sourceRow);
            }
        } else if (score == topHits.getMinimumScore()
                && block.hasSourceRowsInIdOrder()
                && !topHits.isOnEarlierPage(score, block.rows, sourceRow)) {
            rejectedBlock = block;
            rejectedSourceRow = sourceRow;
            rejectedScore = score;
            return false;
        }
        return true;
    }
}
