package io.tidemark.index.keyword;

import static io.tidemark.index.keyword.ImpactKernels.MAX_SUM;
import static io.tidemark.index.keyword.ImpactKernels.SUM_BITS;

import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.api.proto.SearchAfter;
import io.tidemark.index.spi.Rows;
import io.tidemark.index.spi.TopHits;
import io.tidemark.text.Bm25Formula;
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

    /** The number of candidates whose cache misses overlap, once each is scored at once. */
    private static final int BATCH_SIZE = 32;

    private final List<QueryBlock> blocks;
    private final Bm25 scorer;
    private final @Nullable SearchAfter after;
    private final TopHits topHits;
    private final ThresholdEstimator estimator;

    /**
     * The bound's float bits, the block's index and the row, in 32, 16 and 16 bits. The last two are complemented, so
     * that descending order visits equal bounds in id order.
     */
    private final long[] deferred;

    /** Stored so that the compiler cannot remove the loads. */
    private final int[] prefetchResults;

    private final int[] vectorKeys = new int[BATCH_SIZE];

    private int deferredCount;
    private boolean isDeferring;
    private double scannedShare;
    /** Rows whose bound is below this may have been skipped. */
    private float assumedThreshold;

    /** A direct-mapped cache from block index and term vector key, complemented, to the exact score. */
    private final long[] cachedKeys = new long[SCORE_CACHE_SIZE];

    private final float[] cachedScores = new float[SCORE_CACHE_SIZE];
    /** The last row of a segment block that lost. Later rows of that block have higher ids, so they lose a tie. */
    private int rejectedBlockIndex = -1;

    private int rejectedRow;
    private int rejectedVectorKey;
    private float rejectedScore;

    HitCollector(List<QueryBlock> blocks, Bm25 scorer, KeywordRequest request) {
        this.blocks = blocks;
        this.scorer = scorer;
        after = request.hasAfter() ? request.getAfter() : null;
        topHits = new TopHits(request.getHitCount(), after);
        double maxScore = request.getConditions().getPrefix().isEmpty() ? 0 : Bm25Formula.PREFIX_SCORE;
        for (int term = 0; term < request.getTermsCount(); term++) {
            maxScore += scorer.getIdf(term);
        }
        estimator = new ThresholdEstimator(request.getHitCount(), (float) maxScore);
        deferred = new long[4 * request.getHitCount() + 512];
        prefetchResults = new int[Math.max(BATCH_SIZE, request.getHitCount())];
        isDeferring = blocks.size() <= MAX_DEFERRED_BLOCKS;
        for (QueryBlock block : blocks) {
            isDeferring &= !block.selection().readsText();
        }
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

    /**
     * Collects {@code count} candidates of one block, in the form that {@link ImpactKernels} defines, and may overwrite
     * them. The candidates of a block must arrive consecutively and in row order.
     */
    void collectCandidates(int blockIndex, int[] candidates, int count, double boundPerSum, double scorePerSum) {
        QueryBlock block = blocks.get(blockIndex);
        int index = 0;
        for (; index < count && isDeferring; index++) {
            int sum = candidates[index] & MAX_SUM;
            int row = candidates[index] >>> SUM_BITS;
            float upperBound = (float) (sum * boundPerSum);
            if (upperBound >= assumedThreshold && block.isEligible(row)) {
                deferCandidate(blockIndex, row, upperBound, (float) (sum * scorePerSum));
            }
        }
        while (index < count) {
            float threshold = getThreshold();
            int batchSize = 0;
            for (; index < count && batchSize < BATCH_SIZE; index++) {
                int candidate = candidates[index];
                candidates[batchSize] = candidate >>> SUM_BITS;
                batchSize += (float) ((candidate & MAX_SUM) * boundPerSum) >= threshold ? 1 : 0;
            }
            scoreBatch(block, blockIndex, candidates, batchSize);
        }
    }

    /** Scores the buffered candidates and stops deferring. */
    void scoreDeferred() {
        discardDeferredBelowThreshold();
        Arrays.sort(deferred, 0, deferredCount);
        for (int end = deferredCount; end > 0 && getBound(deferred[end - 1]) >= topHits.getMinimumScore(); ) {
            int start = Math.max(0, end - (end == deferredCount ? prefetchResults.length : BATCH_SIZE));
            prefetchDeferred(start, end);
            for (int i = end - 1; i >= start && getBound(deferred[i]) >= topHits.getMinimumScore(); i--) {
                int blockIndex = getBlockIndex(deferred[i]);
                int row = getRow(deferred[i]);
                BlockTerms terms = blocks.get(blockIndex).terms();
                int vectorKey = terms.block.getTermVectorKey(row);
                float score = scoreRow(terms, blockIndex, row, vectorKey);
                if (!isRejected(blockIndex, row, score)) {
                    offerRow(terms.block, blockIndex, row, vectorKey, score);
                }
            }
            end = start;
        }
        deferredCount = 0;
        isDeferring = false;
    }

    /** Returns true if no skipped row can be a hit. Call it after {@link #scoreDeferred()}. */
    boolean isExact() {
        return assumedThreshold == 0 || assumedThreshold <= topHits.getMinimumScore();
    }

    TopHits getTopHits() {
        return topHits;
    }

    private void deferCandidate(int blockIndex, int row, float upperBound, float approximateScore) {
        if (after == null || upperBound < after.getScore()) {
            estimator.addScore(approximateScore);
        }
        deferred[deferredCount++] = ((long) Float.floatToRawIntBits(upperBound) << Integer.SIZE)
                | Integer.toUnsignedLong(~((blockIndex << Character.SIZE) | row));
        if (deferredCount == deferred.length) {
            updateThreshold();
            discardDeferredBelowThreshold();
            if (deferredCount > deferred.length * 3 / 4) {
                scoreDeferred();
            }
        }
    }

    /** Short loops overlap the cache misses that scoring would otherwise take one after another. */
    private void prefetchDeferred(int start, int end) {
        for (int i = start; i < end; i++) {
            // A segment keeps the row's id in the cache line of its commit timestamp.
            Block block = getBlock(deferred[i]);
            prefetchResults[i - start] = (int) block.rows.getCommitTs(block.toSourceRow(getRow(deferred[i])));
        }
        for (int i = start; i < end; i++) {
            prefetchResults[i - start] = getBlock(deferred[i]).getTermVectorKey(getRow(deferred[i]));
        }
        for (int i = start; i < end; i++) {
            prefetchResults[i - start] = getBlock(deferred[i]).prefetchTermVector(prefetchResults[i - start]);
        }
    }

    /** Scores and offers {@code count} ascending rows, which are above every row of the block so far. */
    private void scoreBatch(QueryBlock queryBlock, int blockIndex, int[] rows, int count) {
        Block block = queryBlock.terms().block;
        int skippedKey = blockIndex == rejectedBlockIndex ? rejectedVectorKey : -1;
        int retainedCount = 0;
        for (int i = 0; i < count; i++) {
            vectorKeys[i] = block.getTermVectorKey(rows[i]);
        }
        for (int i = 0; i < count; i++) {
            rows[retainedCount] = rows[i];
            vectorKeys[retainedCount] = vectorKeys[i];
            retainedCount += vectorKeys[i] == skippedKey ? 0 : 1;
        }
        for (int i = 0; i < retainedCount; i++) {
            prefetchResults[i] = block.prefetchTermVector(vectorKeys[i]);
        }
        for (int i = 0; i < retainedCount; i++) {
            float score = scoreRow(queryBlock.terms(), blockIndex, rows[i], vectorKeys[i]);
            if (score >= topHits.getMinimumScore()
                    && !isRejected(blockIndex, rows[i], score)
                    && isAfterCursor(score, block.rows, block.toSourceRow(rows[i]))
                    && queryBlock.isEligible(rows[i])) {
                offerRow(block, blockIndex, rows[i], vectorKeys[i], score);
            }
        }
    }

    private boolean isRejected(int blockIndex, int row, float score) {
        return blockIndex == rejectedBlockIndex && row > rejectedRow && score <= rejectedScore;
    }

    private void offerRow(Block block, int blockIndex, int row, int vectorKey, float score) {
        int sourceRow = block.toSourceRow(row);
        if (!topHits.offerHit(score, block.rows, sourceRow)
                && block instanceof SegmentBlock
                && isAfterCursor(score, block.rows, sourceRow)) {
            rejectedBlockIndex = blockIndex;
            rejectedRow = row;
            rejectedVectorKey = vectorKey;
            rejectedScore = score;
        }
    }

    private boolean isAfterCursor(float score, Rows rows, int sourceRow) {
        return after == null
                || score < after.getScore()
                || (score == after.getScore() && rows.compareId(sourceRow, after.getId()) > 0);
    }

    private float scoreRow(BlockTerms terms, int blockIndex, int row, int vectorKey) {
        long key = ~(((long) blockIndex << Integer.SIZE) | vectorKey);
        int slot = (vectorKey + blockIndex) & (SCORE_CACHE_SIZE - 1);
        if (cachedKeys[slot] != key) {
            cachedKeys[slot] = key;
            cachedScores[slot] =
                    scorer.scoreRow(terms, row, blocks.get(blockIndex).getPrefixScore(row));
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

    private Block getBlock(long deferredCandidate) {
        return blocks.get(getBlockIndex(deferredCandidate)).terms().block;
    }

    private static int getBlockIndex(long deferredCandidate) {
        return ~(int) deferredCandidate >>> Character.SIZE;
    }

    private static int getRow(long deferredCandidate) {
        return ~(int) deferredCandidate & 0xFFFF;
    }

    private static float getBound(long deferredCandidate) {
        return Float.intBitsToFloat((int) (deferredCandidate >>> Integer.SIZE));
    }
}
