package io.tidemark.index.keyword;

import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.api.proto.SearchAfter;
import io.tidemark.index.spi.Rows;
import io.tidemark.index.spi.TopHits;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns candidates with upper bounds into exact hits, and supplies the threshold that all blocks share.
 *
 * <p>It starts by <i>deferring</i>: candidates are buffered, the threshold is a prediction, and exact scoring happens
 * at the end, best bound first, for little more than k rows. If the buffer overflows, as it does on many ties, each
 * further candidate is scored at once.
 */
final class HitCollector {
    private static final int MAX_DEFERRED_BLOCKS = 1 << 16;
    private static final int SCORE_CACHE_SIZE = 64;

    private final List<QueryBlock> blocks;
    private final Bm25 scorer;
    private final @Nullable SearchAfter after;
    private final TopHits topHits;
    private final ThresholdEstimator estimator;

    /** The bound's float bits, the block's index and the row, in 32, 16 and 16 bits. */
    private final long[] deferred;

    /** Stored so that the compiler cannot remove the loads. */
    private final int[] prefetchResults;

    private int deferredCount;
    private boolean isDeferring;
    private double scannedShare;
    /** Rows whose bound is below this may have been skipped. */
    private float assumedThreshold;

    /** A direct-mapped cache from block index and term vector key, complemented, to the exact score. */
    private final long[] cachedKeys = new long[SCORE_CACHE_SIZE];

    private final float[] cachedScores = new float[SCORE_CACHE_SIZE];
    /** The last segment block in which a row lost, and its score. Later rows have higher ids, so they lose a tie. */
    private int rejectedBlockIndex = -1;

    private float rejectedScore;

    HitCollector(List<QueryBlock> blocks, Bm25 scorer, KeywordRequest request) {
        this.blocks = blocks;
        this.scorer = scorer;
        after = request.hasAfter() ? request.getAfter() : null;
        topHits = new TopHits(request.getHitCount(), after);
        double maxScore = 0;
        for (int term = 0; term < request.getTermsCount(); term++) {
            maxScore += scorer.getIdf(term);
        }
        estimator = new ThresholdEstimator(request.getHitCount(), (float) maxScore);
        deferred = new long[4 * request.getHitCount() + 512];
        prefetchResults = new int[request.getHitCount()];
        isDeferring = blocks.size() <= MAX_DEFERRED_BLOCKS;
    }

    /** Replaces predictions by the k-th score that {@code firstPass} found, which is a true lower bound. */
    void disablePrediction(HitCollector firstPass) {
        isDeferring = false;
        assumedThreshold = Math.max(0, firstPass.topHits.getMinimumScore());
    }

    /** Returns a non-negative score. A row whose upper bound is below it need not be collected. */
    float getThreshold() {
        return Math.max(assumedThreshold, topHits.getMinimumScore());
    }

    /** Declares the share of all rows that will have been scanned after the next candidates. */
    void setScannedShare(double share) {
        scannedShare = share;
    }

    void updateThreshold() {
        if (isDeferring) {
            assumedThreshold = Math.max(assumedThreshold, estimator.predictThreshold(scannedShare));
        }
    }

    /** The candidates of a block must arrive consecutively and in row order. */
    void collectCandidate(int blockIndex, int row, float upperBound, float approximateScore) {
        if (upperBound < assumedThreshold) {
            return;
        }
        QueryBlock block = blocks.get(blockIndex);
        if (!isDeferring) {
            collectImmediately(block, blockIndex, row, upperBound);
        } else if (isEligible(block, row)) {
            if (after == null || upperBound < after.getScore()) {
                estimator.addScore(approximateScore);
            }
            deferred[deferredCount++] = ((long) Float.floatToRawIntBits(upperBound) << Integer.SIZE)
                    | ((long) blockIndex << Character.SIZE)
                    | row;
            if (deferredCount == deferred.length) {
                updateThreshold();
                discardDeferredBelowThreshold();
                if (deferredCount > deferred.length * 3 / 4) {
                    scoreDeferred();
                }
            }
        }
    }

    /** Scores the buffered candidates and stops deferring. */
    void scoreDeferred() {
        discardDeferredBelowThreshold();
        Arrays.sort(deferred, 0, deferredCount);
        prefetchBestDeferred();
        for (int i = deferredCount - 1; i >= 0 && getBound(deferred[i]) >= topHits.getMinimumScore(); i--) {
            int blockIndex = getBlockIndex(deferred[i]);
            int row = getRow(deferred[i]);
            BlockTerms terms = blocks.get(blockIndex).terms();
            topHits.offerHit(scoreRow(terms, blockIndex, row), terms.block.rows, terms.block.toSourceRow(row));
        }
        deferredCount = 0;
        isDeferring = false;
    }

    /** Returns true if no skipped row can be a hit. Call it after {@link #scoreDeferred()}. */
    boolean isExact() {
        return assumedThreshold == 0 || assumedThreshold <= topHits.getMinimumScore();
    }

    Hits toHits() {
        return topHits.toHits();
    }

    /** Short loops overlap the cache misses that scoring would otherwise take one after another. */
    private void prefetchBestDeferred() {
        for (int i = 0; i < Math.min(prefetchResults.length, deferredCount); i++) {
            long candidate = deferred[deferredCount - 1 - i];
            prefetchResults[i] =
                    blocks.get(getBlockIndex(candidate)).terms().block.getTermVectorKey(getRow(candidate));
        }
        for (int i = 0; i < Math.min(prefetchResults.length, deferredCount); i++) {
            long candidate = deferred[deferredCount - 1 - i];
            prefetchResults[i] =
                    blocks.get(getBlockIndex(candidate)).terms().block.prefetchTermVector(prefetchResults[i]);
        }
    }

    private void collectImmediately(QueryBlock queryBlock, int blockIndex, int row, float upperBound) {
        if (upperBound < topHits.getMinimumScore()) {
            return;
        }
        Block block = queryBlock.terms().block;
        float score = scoreRow(queryBlock.terms(), blockIndex, row);
        if (blockIndex == rejectedBlockIndex && score <= rejectedScore) {
            return;
        }
        int sourceRow = block.toSourceRow(row);
        if (isAfterCursor(score, block.rows, sourceRow)
                && isEligible(queryBlock, row)
                && !topHits.offerHit(score, block.rows, sourceRow)
                && block instanceof SegmentBlock) {
            rejectedBlockIndex = blockIndex;
            rejectedScore = score;
        }
    }

    private boolean isAfterCursor(float score, Rows rows, int sourceRow) {
        return after == null
                || score < after.getScore()
                || (score == after.getScore() && rows.compareId(sourceRow, after.getId()) > 0);
    }

    private static boolean isEligible(QueryBlock block, int row) {
        BlockTerms terms = block.terms();
        int sourceRow = terms.block.toSourceRow(row);
        return block.filter().testRow(sourceRow) && terms.block.rows.isVisible(sourceRow, terms.snapshotTs);
    }

    private float scoreRow(BlockTerms terms, int blockIndex, int row) {
        int vectorKey = terms.block.getTermVectorKey(row);
        long key = ~(((long) blockIndex << Integer.SIZE) | vectorKey);
        int slot = (vectorKey + blockIndex) & (SCORE_CACHE_SIZE - 1);
        if (cachedKeys[slot] != key) {
            cachedKeys[slot] = key;
            cachedScores[slot] = scorer.scoreRow(terms, row);
        }
        return cachedScores[slot];
    }

    private void discardDeferredBelowThreshold() {
        int retainedCount = 0;
        for (int i = 0; i < deferredCount; i++) {
            deferred[retainedCount] = deferred[i];
            retainedCount += getBound(deferred[i]) >= assumedThreshold ? 1 : 0;
        }
        deferredCount = retainedCount;
    }

    private static int getBlockIndex(long deferredCandidate) {
        return (int) deferredCandidate >>> Character.SIZE;
    }

    private static int getRow(long deferredCandidate) {
        return (int) deferredCandidate & 0xFFFF;
    }

    private static float getBound(long deferredCandidate) {
        return Float.intBitsToFloat((int) (deferredCandidate >>> Integer.SIZE));
    }
}
