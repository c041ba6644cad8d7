package io.tidemark.index.keyword.scan;

import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.index.keyword.block.Block;
import io.tidemark.index.keyword.postings.LengthRange;
import io.tidemark.index.keyword.term.Buffers;
import io.tidemark.index.memory.Prefetcher;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Buffers eligible candidates with their upper bounds, and supplies the threshold that all blocks share. Until the buffer is
 * scored, the threshold is a prediction. Scoring happens at the end, for little more than k rows; or earlier if the buffer
 * overflows, as it does on many ties. Not thread-safe.
 */
final class CandidateCollector {
    /** Covers float32 rounding in bounds and scores, so that a tie is never skipped. */
    private static final double RELATIVE_MARGIN = 1e-5;

    /** Covers the cancellation when float64 bounds are subtracted. */
    private static final double ABSOLUTE_MARGIN = 1e-7;

    private final Bm25 bm25;
    private final ScoredRowSink sink;
    private final ScoredRows scoredRows;

    /** Null if only exact scores raise the threshold. */
    private final @Nullable ThresholdEstimator estimator;

    private final float predictionFactor;
    private final float afterScore;

    /** Rows whose bound is below this may have been skipped. */
    private float assumedThreshold;

    // The buffer, in the order of arrival.
    private final float[] bounds;
    private final int[] rows;
    private final int[] rangeIndexes;
    private int count;

    // Read for the whole buffer before it is scored.
    private final int[] sourceRows;
    private final int[] lengths;

    private final List<BlockRange> ranges = new ArrayList<>();

    // The last row that lost, as all later rows with its signature then do.
    private @Nullable LengthRange losingRange;
    private int losingRow;
    private int prefetchedIdCount;

    private record BlockRange(QueryBlock block, LengthRange range) {}

    /** No hit scores less than {@code knownThreshold}. */
    CandidateCollector(
            Bm25 bm25,
            KeywordRequest request,
            ScoredRowSink sink,
            ScanBuffers buffers,
            @Nullable ThresholdEstimator estimator,
            float knownThreshold) {
        this.bm25 = bm25;
        this.sink = sink;
        scoredRows = buffers.scoredRows;
        this.estimator = estimator;
        assumedThreshold = Math.max(0, knownThreshold);
        predictionFactor = 1 - request.getFloor().getMargin();
        afterScore = request.hasAfter() ? request.getAfter().getScore() : Float.POSITIVE_INFINITY;
        bounds = new float[3 * sink.getDepth() + 4 * CandidateBatch.CAPACITY];
        rows = new int[bounds.length];
        rangeIndexes = new int[bounds.length];
        buffers.sourceRows = Buffers.ensureCapacity(buffers.sourceRows, bounds.length);
        buffers.lengths = Buffers.ensureCapacity(buffers.lengths, bounds.length);
        sourceRows = buffers.sourceRows;
        lengths = buffers.lengths;
    }

    /** Returns a score that is not negative. A row with a lower one need not be collected, and may have been skipped. */
    float getThreshold() {
        return Math.max(assumedThreshold, sink.getMinimumScore());
    }

    /** Returns the value that the bound of every row that reaches the threshold reaches. */
    double getMinBound() {
        return getThreshold() * (1 - RELATIVE_MARGIN) - ABSOLUTE_MARGIN;
    }

    /**
     * @param gainSpan as in {@link CandidatePruner#pruneCandidates}
     * @param typicalExcess how much rounding usually adds to a bound */
    @SuppressWarnings("ReferenceEquality")
    void addCandidates(QueryBlock block, LengthRange range, CandidateBatch batch, int gainSpan, float typicalExcess) {
        if (ranges.isEmpty() || ranges.getLast().range() != range) {
            ranges.add(new BlockRange(block, range));
        }
        // A row that may fail its text conditions must not raise the threshold.
        if (estimator != null && !block.readsText()) {
            predictThreshold(estimator, range, batch, gainSpan, typicalExcess);
        }
        for (int i = 0; i < batch.count; i++) {
            bounds[count + i] = (float) batch.bounds[i];
            rows[count + i] = batch.rows[i];
            rangeIndexes[count + i] = ranges.size() - 1;
        }
        count += batch.count;
        int limit = bounds.length - CandidateBatch.CAPACITY;
        if (count > limit) {
            discardOvertakenRows();
            if (count > limit * 3 / 4) {
                scoreCandidates();
            }
        }
    }

    private void predictThreshold(
            ThresholdEstimator histogram, LengthRange range, CandidateBatch batch, int gainSpan, float typicalExcess) {
        for (int i = 0; i < batch.count; i++) {
            // The bound assumes the shortest length of the row's step, and the estimate the longest.
            float maxNorm = bm25.approximateNorm(range.getMaxLength(
                    Math.min(range.rowCount() - 1, (batch.rows[i] - range.startRow()) | (gainSpan - 1))));
            float estimate = (float) batch.bounds[i] * (1 + batch.norms[i]) / (1 + maxNorm) - typicalExcess;
            if (estimate > 0 && batch.bounds[i] < afterScore) {
                histogram.addScore(estimate);
            }
        }
        assumedThreshold = Math.max(assumedThreshold, predictionFactor * histogram.predictThreshold());
    }

    /** Scores the buffer. Returns true only if no row after {@code row}, the last candidate, is needed that has its signature. */
    @SuppressWarnings("ReferenceEquality")
    boolean isLosing(LengthRange range, int row) {
        scoreCandidates();
        return range == losingRange && row == losingRow;
    }

    /** Empties the buffer. Of many candidates, the best bounds go first, because their scores rule out most of the others. */
    void scoreCandidates() {
        discardOvertakenRows();
        readRows();
        float leadingBound = count > 3 * sink.getDepth() / 2 ? findLeadingBound() : Float.NEGATIVE_INFINITY;
        prefetchIds(leadingBound);
        scoreBounds(leadingBound, Float.POSITIVE_INFINITY);
        if (leadingBound > Float.NEGATIVE_INFINITY) {
            scoreBounds(Float.NEGATIVE_INFINITY, leadingBound);
        }
        count = 0;
        ranges.clear();
    }

    /** Reads each block's rows in one short loop, so that the cache misses overlap. */
    @SuppressWarnings("ReferenceEquality")
    private void readRows() {
        for (int start = 0, end = 0; start < count; start = end) {
            Block block = ranges.get(rangeIndexes[start]).block().block;
            while (end < count && ranges.get(rangeIndexes[end]).block().block == block) {
                end++;
            }
            block.readRows(rows, start, end, sourceRows, lengths);
        }
    }

    /** Of a tie that is larger than the sink, few rows need their ids. */
    private void prefetchIds(float minBound) {
        long checksum = 0;
        for (int i = 0; i < count && prefetchedIdCount < 3 * sink.getDepth() / 2; i++) {
            if (bounds[i] >= minBound) {
                checksum += ranges.get(rangeIndexes[i]).block().block.rows.getIdPrefix(sourceRows[i]);
                prefetchedIdCount++;
            }
        }
        Prefetcher.getForThread().keepResult(Long.hashCode(checksum));
    }

    /** Returns a bound that at least the sink's depth of candidates reach, and few more. */
    private float findLeadingBound() {
        float low = getThreshold();
        float high = low;
        for (int i = 0; i < count; i++) {
            high = Math.max(high, bounds[i]);
        }
        for (int step = 0; step < 8; step++) {
            float middle = (low + high) / 2;
            int belowCount = 0;
            for (int i = 0; i < count; i++) {
                belowCount += Float.floatToRawIntBits(bounds[i] - middle) >>> 31;
            }
            if (count - belowCount >= sink.getDepth()) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Scores the candidates whose bound is in [minimum, end) and can still reach the threshold. */
    private void scoreBounds(float minimum, float end) {
        int capacity = ScoredRows.computeCapacity(bm25.getTermCount());
        for (int next = 0; next < count; ) {
            int rangeIndex = rangeIndexes[next];
            double minBound = Math.max(minimum, getMinBound());
            scoredRows.count = 0;
            for (; next < count && rangeIndexes[next] == rangeIndex && scoredRows.count < capacity; next++) {
                if (bounds[next] >= minBound && bounds[next] < end) {
                    scoredRows.sourceRows[scoredRows.count] = sourceRows[next];
                    scoredRows.lengths[scoredRows.count] = lengths[next];
                    scoredRows.rows[scoredRows.count++] = rows[next];
                }
            }
            if (scoredRows.count > 0) {
                offerRows(ranges.get(rangeIndex));
            }
        }
    }

    private void offerRows(BlockRange blockRange) {
        scoredRows.computeScores(blockRange.block(), blockRange.range(), bm25);
        for (int i = 0; i < scoredRows.count; i++) {
            // A row from a mask may have no query term.
            if (scoredRows.scores[i] < sink.getMinimumScore()
                    || scoredRows.scores[i] == 0
                    || !sink.offerRow(blockRange.block(), scoredRows, i)) {
                losingRange = blockRange.range();
                losingRow = scoredRows.rows[i];
            }
        }
    }

    private void discardOvertakenRows() {
        float minBound = (float) getMinBound();
        int retainedCount = 0;
        for (int i = 0; i < count; i++) {
            int retainedBit = ~Float.floatToRawIntBits(bounds[i] - minBound) >>> 31;
            bounds[retainedCount] = bounds[i];
            rows[retainedCount] = rows[i];
            rangeIndexes[retainedCount] = rangeIndexes[i];
            retainedCount += retainedBit;
        }
        count = retainedCount;
    }
}
