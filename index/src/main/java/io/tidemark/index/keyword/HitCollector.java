package io.tidemark.index.keyword;

import static io.tidemark.index.keyword.ImpactKernels.getSum;

import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.api.proto.SearchAfter;
import io.tidemark.text.Bm25Formula;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Buffers candidates with their upper bounds, and supplies the threshold that all blocks share. Until the buffer is
 * scored, the threshold is a prediction. Scoring happens at the end, best bounds first, for little more than k rows; or
 * earlier if the buffer overflows, as it does on many ties.
 */
final class HitCollector {
    private final @Nullable SearchAfter after;
    private final int hitCount;
    private final float predictionFactor;
    private final List<QueryBlock> blocks;
    private final ScoredRowSink sink;
    private final CandidateScorer scorer;
    private final ThresholdEstimator estimator;

    // The buffer, in the order of arrival.
    private final float[] bounds;
    private final int[] blockIndexes;
    private final int[] buffered;
    private int count;

    // Estimates of the selected rows, in all blocks and in the finished ones.
    private double totalRows;
    private double scannedRows;

    private boolean isPredicting = true;
    /** Rows whose bound is below this may have been skipped. */
    private float assumedThreshold;

    HitCollector(List<QueryBlock> blocks, Bm25 bm25, KeywordRequest request, ScoredRowSink sink) {
        after = request.hasAfter() ? request.getAfter() : null;
        hitCount = sink.getDepth();
        this.sink = sink;
        predictionFactor = 1 - request.getFloor().getMargin();
        scorer = new CandidateScorer(blocks, bm25, sink);
        double maxScore = request.getConditions().getPrefix().isEmpty() ? 0 : Bm25Formula.PREFIX_SCORE;
        for (int term = 0; term < request.getTermsCount(); term++) {
            maxScore += bm25.getIdf(term);
        }
        this.blocks = blocks;
        estimator = new ThresholdEstimator(hitCount, (float) maxScore);
        bounds = new float[3 * hitCount + 256];
        blockIndexes = new int[bounds.length];
        buffered = new int[bounds.length];
        for (QueryBlock block : blocks) {
            totalRows += block.estimateRows(block.terms().rowCount);
            isPredicting &= !block.selection().readsText();
        }
    }

    /** Replaces predictions by the k-th score that {@code firstPass} found, which is a true lower bound. */
    void disablePrediction(HitCollector firstPass) {
        isPredicting = false;
        assumedThreshold = Math.max(0, firstPass.sink.getMinimumScore());
    }

    /** Blocks are scanned in order. */
    void finishBlock(int blockIndex) {
        scannedRows +=
                blocks.get(blockIndex).estimateRows(blocks.get(blockIndex).terms().rowCount);
    }

    /** Returns a non-negative score. A row whose upper bound is below it need not be collected. */
    float getThreshold() {
        return Math.max(assumedThreshold, sink.getMinimumScore());
    }

    /**
     * Adds eligible candidates of one block, in the form that {@link ImpactKernels} defines.
     *
     * @param endRow the block has been scanned up to this row
     */
    void addCandidates(
            int blockIndex, int[] candidates, int candidateCount, double boundPerSum, double scorePerSum, int endRow) {
        if (isPredicting) {
            float afterScore = after == null ? Float.POSITIVE_INFINITY : after.getScore();
            for (int i = 0; i < candidateCount; i++) {
                int sum = getSum(candidates[i]);
                if (sum * boundPerSum < afterScore) {
                    estimator.addScore((float) (sum * scorePerSum));
                }
            }
            double scannedShare =
                    totalRows == 0 ? 1 : (scannedRows + blocks.get(blockIndex).estimateRows(endRow)) / totalRows;
            assumedThreshold = Math.max(assumedThreshold, predictionFactor * estimator.predictThreshold(scannedShare));
        }
        float threshold = getThreshold();
        for (int i = 0; i < candidateCount; i++) {
            float bound = (float) (getSum(candidates[i]) * boundPerSum);
            bounds[count] = bound;
            blockIndexes[count] = blockIndex;
            buffered[count] = candidates[i];
            count += bound >= threshold ? 1 : 0;
            if (count == bounds.length) {
                discardBelow(threshold);
                if (count > bounds.length * 3 / 4) {
                    scoreCandidates();
                    threshold = getThreshold();
                }
            }
        }
    }

    /** Empties the buffer. The best bounds go first, because their scores rule out most of the others. */
    void scoreCandidates() {
        discardBelow(getThreshold());
        float firstBound = count > hitCount ? findLeadingBound() : 0;
        scoreRange(firstBound, Float.POSITIVE_INFINITY);
        scoreRange(getThreshold(), firstBound);
        count = 0;
    }

    /** Returns true if no row of {@code block}, whose scores are at most {@code maxScore}, can be a hit. */
    boolean isOutranked(SegmentBlock block, float maxScore) {
        if (count >= hitCount) {
            scoreCandidates();
        }
        return sink.isOutranked(block, maxScore);
    }

    /** Returns true if no skipped row can be a hit. Call it after {@link #scoreCandidates()}. */
    boolean isExact() {
        return assumedThreshold == 0 || assumedThreshold <= sink.getMinimumScore();
    }

    /** Returns a bound that at least {@code hitCount} candidates reach, and few more. */
    private float findLeadingBound() {
        float low = getThreshold();
        float high = low;
        for (int i = 0; i < count; i++) {
            high = Math.max(high, bounds[i]);
        }
        for (int step = 0; step < 10; step++) {
            float middle = (low + high) / 2;
            int middleBits = Float.floatToRawIntBits(middle);
            int belowCount = 0;
            for (int i = 0; i < count; i++) {
                belowCount += (Float.floatToRawIntBits(bounds[i]) - middleBits) >>> 31;
            }
            if (count - belowCount >= hitCount) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Scores the candidates whose bound is in [minimum, end) and can still reach the top hits. */
    private void scoreRange(float minimum, float end) {
        for (int i = 0; i < count; i++) {
            if (bounds[i] < end && bounds[i] >= minimum && bounds[i] >= sink.getMinimumScore()) {
                scorer.addCandidate(blockIndexes[i], buffered[i]);
            }
        }
        scorer.scoreBatch();
    }

    private void discardBelow(float threshold) {
        int retainedCount = 0;
        for (int i = 0; i < count; i++) {
            bounds[retainedCount] = bounds[i];
            blockIndexes[retainedCount] = blockIndexes[i];
            buffered[retainedCount] = buffered[i];
            retainedCount += bounds[i] >= threshold ? 1 : 0;
        }
        count = retainedCount;
    }
}
