package io.tidemark.index.vector;

import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.VectorRequest;
import io.tidemark.index.spi.TopHits;
import org.jspecify.annotations.Nullable;

/** One query's top hits. It rejects most of a long run of tied duplicates without reading their ids. */
final class HitCollector {
    private final TopHits topHits;
    /** NaN on the first page. */
    private final float afterScore;

    private @Nullable SourceRows rejectedSource;
    private float rejectedScore;
    private int rejectedRow;

    HitCollector(VectorRequest request) {
        topHits = new TopHits(request.getHitCount(), request.hasAfter() ? request.getAfter() : null);
        afterScore = request.hasAfter() ? request.getAfter().getScore() : Float.NaN;
    }

    float getMinimumScore() {
        return topHits.getMinimumScore();
    }

    @SuppressWarnings("ReferenceEquality")
    void offerHit(float score, SourceRows source, int row) {
        // A segment is in id order, so a later row with the score of a rejected one ranks below it.
        if (score == rejectedScore && source == rejectedSource && row > rejectedRow) {
            return;
        }
        if (!topHits.offerHit(score, source.getRows(), row) && score != afterScore && source.isSegment()) {
            rejectedSource = source;
            rejectedScore = score;
            rejectedRow = row;
        }
    }

    Hits toHits() {
        return topHits.toHits();
    }
}
