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
    private static final int MIN_PENDING_COUNT = 64;

    private final TopHits topHits;
    private final boolean isLaterPage;
    private final ScoreHistogram histogram;
    private final float[] pendingScores;
    private final SourceRows[] pendingSources;
    private final int[] pendingRows;
    private int pendingCount;
    private float minimumScore = Float.NEGATIVE_INFINITY;

    HitCollector(VectorRequest request) {
        int hitCount = request.getHitCount();
        histogram = new ScoreHistogram(hitCount);
        isLaterPage = request.hasAfter();
        topHits = new TopHits(hitCount, request.hasAfter() ? request.getAfter() : null);
        int capacity = Math.clamp((long) PENDING_HITS_PER_HIT * hitCount, MIN_PENDING_COUNT, MAX_PENDING_COUNT);
        pendingScores = new float[capacity];
        pendingSources = new SourceRows[capacity];
        pendingRows = new int[capacity];
    }

    /** Returns a lower bound of the last hit's score. */
    float getMinimumScore() {
        return minimumScore;
    }

    /** Offers the buffer's scored rows, which must be visible matches. It may remove some from the buffer. */
    void offerHits(SourceRows source, RowBuffer buffer) {
        if (isLaterPage) {
            buffer.retainRows(i -> !topHits.isOnEarlierPage(buffer.scores[i], source.getRows(), buffer.rows[i]));
        }
        histogram.addScores(buffer);
        minimumScore = Math.max(minimumScore, histogram.getLowestScore());
        for (int i = 0; i < buffer.count; i++) {
            if (buffer.scores[i] >= minimumScore) {
                appendPendingHit(buffer.scores[i], source, buffer.rows[i]);
            }
        }
    }

    private void appendPendingHit(float score, SourceRows source, int row) {
        pendingScores[pendingCount] = score;
        pendingSources[pendingCount] = source;
        pendingRows[pendingCount++] = row;
        if (pendingCount == pendingRows.length) {
            drainPendingHits();
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private void drainPendingHits() {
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
