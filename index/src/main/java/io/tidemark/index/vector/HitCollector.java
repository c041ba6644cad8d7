package io.tidemark.index.vector;

import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.VectorRequest;
import io.tidemark.index.spi.TopHits;

/**
 * One query's top hits. Offers wait in a buffer while a histogram raises the minimum score, so that most of those which a
 * later offer displaces never enter the heap.
 */
final class HitCollector {
    private static final int PENDING_HITS_PER_HIT = 4;
    private static final int MAX_PENDING_COUNT = 4096;
    private static final int OFFERS_PER_UPDATE = 32;

    private final int hitCount;
    private final TopHits topHits;
    private final ScoreHistogram histogram = new ScoreHistogram();
    private final float[] pendingScores;
    private final SourceRows[] pendingSources;
    private final int[] pendingRows;
    private int pendingCount;
    private float minimumScore = Float.NEGATIVE_INFINITY;

    HitCollector(VectorRequest request) {
        hitCount = request.getHitCount();
        topHits = new TopHits(hitCount, request.hasAfter() ? request.getAfter() : null);
        int capacity = Math.clamp((long) PENDING_HITS_PER_HIT * hitCount, 2 * OFFERS_PER_UPDATE, MAX_PENDING_COUNT);
        pendingScores = new float[capacity];
        pendingSources = new SourceRows[capacity];
        pendingRows = new int[capacity];
    }

    /** Returns a lower bound of the last hit's score. */
    float getMinimumScore() {
        return minimumScore;
    }

    void offerHit(float score, SourceRows source, int row) {
        if (topHits.isOnEarlierPage(score, source.getRows(), row)) {
            return;
        }
        histogram.addScore(score);
        pendingScores[pendingCount] = score;
        pendingSources[pendingCount] = source;
        pendingRows[pendingCount++] = row;
        if (pendingCount == pendingRows.length) {
            drainPendingHits();
        } else if (pendingCount % OFFERS_PER_UPDATE == 0) {
            updateMinimumScore();
        }
    }

    void updateMinimumScore() {
        minimumScore = Math.max(topHits.getMinimumScore(), histogram.findScore(hitCount));
    }

    @SuppressWarnings("ReferenceEquality")
    private void drainPendingHits() {
        updateMinimumScore();
        int rejected = -1;
        for (int i = 0; i < pendingCount; i++) {
            SourceRows source = pendingSources[i];
            // A segment is in id order, so a run of tied duplicates is rejected without reading their ids.
            boolean isBelowRejected = rejected >= 0
                    && pendingScores[i] == pendingScores[rejected]
                    && source == pendingSources[rejected]
                    && pendingRows[i] > pendingRows[rejected];
            if (pendingScores[i] >= minimumScore
                    && !isBelowRejected
                    && !topHits.offerHit(pendingScores[i], source.getRows(), pendingRows[i])
                    && source.isSegment()) {
                rejected = i;
            }
        }
        pendingCount = 0;
        minimumScore = Math.max(minimumScore, topHits.getMinimumScore());
    }

    Hits toHits() {
        drainPendingHits();
        return topHits.toHits();
    }
}
