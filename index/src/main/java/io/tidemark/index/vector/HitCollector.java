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
    /** The allowance for sampling error, in standard deviations and again in hits. */
    private static final double SAFETY_FACTOR = 3;

    private final int hitCount;
    private final TopHits topHits;
    private final boolean isLaterPage;
    private final ScoreHistogram histogram;
    private final float[] pendingScores;
    private final SourceRows[] pendingSources;
    private final int[] pendingRows;
    private int pendingCount;
    private float minimumScore = Float.NEGATIVE_INFINITY;
    private float predictedScore = Float.NEGATIVE_INFINITY;

    HitCollector(VectorRequest request) {
        hitCount = request.getHitCount();
        histogram = new ScoreHistogram(hitCount);
        isLaterPage = request.hasAfter();
        topHits = new TopHits(hitCount, request.hasAfter() ? request.getAfter() : null);
        int capacity = Math.clamp((long) PENDING_HITS_PER_HIT * hitCount, MIN_PENDING_COUNT, MAX_PENDING_COUNT);
        pendingScores = new float[capacity];
        pendingSources = new SourceRows[capacity];
        pendingRows = new int[capacity];
    }

    /** Raises the minimum score, assuming that the hits so far come from a random {@code searchedFraction} of the rows. */
    void predictMinimumScore(double searchedFraction) {
        double expectedCount = hitCount * searchedFraction;
        int rank = (int)
                Math.ceil(expectedCount + SAFETY_FACTOR * (Math.sqrt(expectedCount * (1 - searchedFraction)) + 1));
        if (rank < hitCount) {
            predictedScore = Math.max(predictedScore, histogram.findScore(rank));
            minimumScore = Math.max(minimumScore, predictedScore);
        }
    }

    /** Returns false if a prediction was too high, so that hits may be missing. Call it after the last offer. */
    boolean isComplete() {
        return histogram.getLowestScore() >= predictedScore;
    }

    /** Returns a lower bound of the last hit's score, provided that {@link #isComplete} will hold. */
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
