package io.tidemark.index.vector.search;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.VectorRequest;
import io.tidemark.index.spi.TopHits;

/**
 * One query's top hits. Offers wait in a buffer while a histogram raises the minimum score, so that most of those which a
 * later offer displaces never enter the heap. Thread-safe; a caller must not be within a protected read.
 */
final class HitCollector {
    private static final int BUCKETS_PER_UNIT = 256;
    private static final int MAX_PENDING_COUNT = 4096;
    private static final int MIN_PENDING_COUNT = 32;

    private final int hitCount;

    @GuardedBy("this")
    private final TopHits topHits;

    /** Covers the scores from -1 to 1. */
    @GuardedBy("this")
    private final int[] bucketCounts = new int[2 * BUCKETS_PER_UNIT + 1];
    /** The bucket of the last hit, or 0 until there are enough hits. */
    @GuardedBy("this")
    private int lastBucket;
    /** The number of offers above {@link #lastBucket}. */
    @GuardedBy("this")
    private int higherCount;

    @GuardedBy("this")
    private final float[] pendingScores;

    @GuardedBy("this")
    private final SourceView[] pendingSources;

    @GuardedBy("this")
    private final int[] pendingRows;

    @GuardedBy("this")
    private int pendingCount;

    private volatile float minimumScore = Float.NEGATIVE_INFINITY;

    @GuardedBy("this")
    private boolean omitsMatches;

    @GuardedBy("this")
    private float omissionScore;

    HitCollector(VectorRequest request) {
        hitCount = request.getHitCount();
        topHits = new TopHits(hitCount, request.hasAfter() ? request.getAfter() : null);
        int capacity = Math.clamp(3L * hitCount, MIN_PENDING_COUNT, MAX_PENDING_COUNT);
        pendingScores = new float[capacity];
        pendingSources = new SourceView[capacity];
        pendingRows = new int[capacity];
    }

    /** Returns a lower bound of the last hit's score. */
    float getMinimumScore() {
        return minimumScore;
    }

    /** Returns true if no row below {@code score} can become a hit. */
    synchronized boolean isFullAt(float score) {
        if (minimumScore < score) {
            drainPendingHits();
        }
        return minimumScore >= score;
    }

    /** The row must be a visible match, and is offered only once. */
    void offerHit(float score, SourceView source, int row) {
        if (score >= minimumScore) {
            addHit(score, source, row);
        }
    }

    private synchronized void addHit(float score, SourceView source, int row) {
        if (topHits.isOnEarlierPage(score, source.rows(), row)) {
            return;
        }
        countScore(score);
        pendingScores[pendingCount] = score;
        pendingSources[pendingCount] = source;
        pendingRows[pendingCount++] = row;
        if (pendingCount == pendingRows.length) {
            removeDisplacedHits();
            if (pendingCount > pendingRows.length / 2) {
                drainPendingHits();
            }
        }
    }

    /** Records that a visible match is eligible for no page, and that every search whose hits go down to {@code reachedScore} scores it. */
    synchronized void recordOmittedMatch(float reachedScore) {
        omissionScore = Math.max(omissionScore, reachedScore);
        omitsMatches = true;
    }

    @GuardedBy("this")
    private void countScore(float score) {
        int bucket = (int) Math.floor(score * BUCKETS_PER_UNIT) + BUCKETS_PER_UNIT;
        bucketCounts[bucket]++;
        higherCount += (lastBucket - bucket) >>> 31;
        if (higherCount >= hitCount) {
            while (higherCount >= hitCount) {
                higherCount -= bucketCounts[++lastBucket];
            }
            minimumScore = Math.max(minimumScore, (float) (lastBucket - BUCKETS_PER_UNIT) / BUCKETS_PER_UNIT);
        }
    }

    @GuardedBy("this")
    private void removeDisplacedHits() {
        int keptCount = 0;
        for (int i = 0; i < pendingCount; i++) {
            if (pendingScores[i] >= minimumScore) {
                pendingScores[keptCount] = pendingScores[i];
                pendingSources[keptCount] = pendingSources[i];
                pendingRows[keptCount++] = pendingRows[i];
            }
        }
        pendingCount = keptCount;
    }

    @SuppressWarnings("ReferenceEquality")
    @GuardedBy("this")
    private void drainPendingHits() {
        int rejected = -1;
        for (int i = 0; i < pendingCount; i++) {
            SourceView source = pendingSources[i];
            // A segment is in id order, so a run of tied duplicates is rejected without reading their ids.
            boolean isBelowRejected = rejected >= 0
                    && pendingScores[i] == pendingScores[rejected]
                    && source == pendingSources[rejected]
                    && pendingRows[i] > pendingRows[rejected];
            if (pendingScores[i] >= minimumScore
                    && !isBelowRejected
                    && !topHits.offerHit(pendingScores[i], source.rows(), pendingRows[i])
                    && !source.isHead()) {
                rejected = i;
            }
        }
        pendingCount = 0;
        minimumScore = Math.max(minimumScore, topHits.getMinimumScore());
    }

    /** Estimates the time of {@link #toHits}, in consecutive scored rows. */
    long estimateReadCost() {
        return 16L * hitCount;
    }

    synchronized Hits toHits() {
        drainPendingHits();
        Hits hits = topHits.toHits();
        // All replicas must agree. Only a search that does not fill its page visits every row.
        boolean isFull = hits.getIdsCount() >= hitCount;
        return !omitsMatches || (isFull && omissionScore < hits.getScores(hitCount - 1))
                ? hits
                : hits.toBuilder()
                        .setOmitsMatches(!isFull)
                        .setOmissionScore(omissionScore)
                        .build();
    }
}
