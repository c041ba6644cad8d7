package io.tidemark.index.keyword.scan;

import io.tidemark.index.keyword.postings.Gains;
import io.tidemark.index.keyword.postings.LengthRange;
import io.tidemark.index.keyword.postings.Postings;
import io.tidemark.text.Bm25Formula;
import java.util.Objects;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** Narrows candidates with the cheapest tests first, and passes the rest to the collector with tight bounds. Not thread-safe. */
final class CandidatePruner {
    /** With this many equal bounds in a batch, the range probably has more rows that tie. */
    private static final int MIN_TIE_COUNT = 16;

    /** Finding the tied rows costs about as much as scoring this many of them. */
    private static final int MIN_EXCLUDED_TIE_COUNT = 96;

    private final Bm25 bm25;
    private final RangePlan plan;
    private final CandidateBatch batch;
    private final CandidateCollector collector;
    private long lookupCount;

    /** @param density the share of the batch's span of rows that has {@code bound} */
    private record Tie(double bound, double density) {}

    CandidatePruner(Bm25 bm25, RangePlan plan, CandidateBatch batch, CandidateCollector collector) {
        this.bm25 = bm25;
        this.plan = plan;
        this.batch = batch;
        this.collector = collector;
    }

    /** Returns the bound that the terms of a row in {@code block} must reach. */
    double computeMinTermBound(QueryBlock block) {
        return collector.getMinBound() - (block.prefixRows == null ? 0 : Bm25Formula.PREFIX_SCORE);
    }

    /** Returns the number of lookups in open and half-open terms since the last call. */
    long resetLookupCount() {
        long count = lookupCount;
        lookupCount = 0;
        return count;
    }

    /**
     * Processes candidates of the block's mask, in the form of {@link ScanBuffers#candidates}.
     *
     * @param gainSpan a power of two: the sums assume the gains of the longest of this many rows
     */
    void pruneCandidates(QueryBlock block, LengthRange range, int[] candidates, int candidateCount, int gainSpan) {
        int count = candidateCount;
        for (int next = 0; next < count; ) {
            next = fillBatch(range, candidates, next, count, plan.computeCutoff(computeMinTermBound(block)));
            if (batch.count == 0) {
                return;
            }
            double minBound = collector.getMinBound();
            computeBounds(block, range, minBound);
            lookUpTerms(block.terms.postings(), range, minBound);
            // A filter would leave too few rows of a tie to recognize it.
            Tie tie = range.isSorted() && block.prefixRows == null ? findTie() : null;
            if (batch.count > 0 && block.needsRowTests()) {
                batch.retainCandidates(block.testRows(batch));
            }
            if (batch.count > 0) {
                collector.addCandidates(block, range, batch, gainSpan, plan.getTypicalExcess());
            }
            if (tie != null && batch.count > 0 && excludeLosingTies(block, range, tie)) {
                count = block.retainMaskRows(range, candidates, next, count);
            }
        }
    }

    /** Returns null unless most of the batch has the bound of its last row. */
    private @Nullable Tie findTie() {
        if (batch.count < MIN_TIE_COUNT) {
            return null;
        }
        int last = batch.count - 1;
        int tieCount = 0;
        for (int i = 0; i <= last; i++) {
            tieCount += batch.bounds[i] == batch.bounds[last] ? 1 : 0;
        }
        return tieCount < Math.max(MIN_TIE_COUNT, batch.count * 3 / 4)
                ? null
                : new Tie(batch.bounds[last], (double) tieCount / Math.abs(batch.rows[last] - batch.rows[0]));
    }

    /** If the batch's last row is in {@code tie} and loses, removes the tie's later rows from the mask and returns true. */
    private boolean excludeLosingTies(QueryBlock block, LengthRange range, Tie tie) {
        int row = batch.rows[batch.count - 1];
        int endRow = TiedRows.findLengthEnd(block.block, range, row);
        if (batch.bounds[batch.count - 1] != tie.bound()
                || tie.density() * (endRow - row) < MIN_EXCLUDED_TIE_COUNT
                || !collector.isLosing(range, row)) {
            return false;
        }
        block.excludeRows(range, TiedRows.findLaterRows(block.terms, range, row, endRow));
        return true;
    }

    /** Takes candidates from {@code start} that reach {@code cutoff}. Returns the index of the next one. */
    private int fillBatch(LengthRange range, int[] candidates, int start, int end, RangePlan.Cutoff cutoff) {
        float[] minLengths = range.minLengths();
        int shift = range.stepShift();
        int[] selected = batch.values;
        int count = 0;
        int next = start;
        for (; next < end && count < selected.length; next++) {
            int candidate = candidates[next];
            selected[count] = candidate;
            double excess = (candidate >>> Character.SIZE) - cutoff.computeSum(minLengths[(char) candidate >>> shift]);
            count += (int) (~Double.doubleToRawLongBits(excess) >>> 63);
        }
        batch.count = count;
        return next;
    }

    private void computeBounds(QueryBlock block, LengthRange range, double minBound) {
        for (int i = 0; i < batch.count; i++) {
            int candidate = batch.values[i];
            float norm = bm25.approximateNorm(range.getMinLength((char) candidate));
            batch.rows[i] = range.startRow() + (char) candidate;
            batch.norms[i] = norm;
            batch.bounds[i] = plan.computeBound(candidate >>> Character.SIZE, norm);
        }
        FixedBitSet prefixRows = block.prefixRows;
        if (prefixRows != null) {
            for (int i = 0; i < batch.count; i++) {
                batch.bounds[i] += prefixRows.get(batch.rows[i]) ? Bm25Formula.PREFIX_SCORE : 0;
            }
            batch.retainBounds(minBound);
        }
    }

    /** Replaces what the bounds assume for each open or half-open term with what the rows have. */
    private void lookUpTerms(@Nullable Postings[] postings, LengthRange range, double minBound) {
        for (int index = 0, termCount = plan.listLookupTerms(); index < termCount && batch.count > 0; index++) {
            int term = plan.lookupTerms[index];
            if (plan.isHalfOpen(term)) {
                lookUpHalfOpenTerm(Objects.requireNonNull(postings[term]), range, term);
            } else {
                lookUpOpenTerm(Objects.requireNonNull(postings[term]), range, term);
            }
            lookupCount += batch.count;
            batch.retainBounds(minBound);
        }
    }

    private void lookUpOpenTerm(Postings postings, LengthRange range, int term) {
        postings.findFrequencies(range, batch.rows, batch.count, batch.values, 0);
        double idf = bm25.getIdf(term);
        double maxScore = plan.getMaxScore(term);
        for (int i = 0; i < batch.count; i++) {
            batch.bounds[i] += idf * Gains.computeImpact(batch.values[i], batch.norms[i]) - maxScore;
        }
    }

    private void lookUpHalfOpenTerm(Postings postings, LengthRange range, int term) {
        long absentRows = ~postings.findRows(range, batch.rows, batch.count, batch.values) & (-1L >>> -batch.count);
        double assumedIdf = plan.getAssumedIdf(term);
        for (; absentRows != 0; absentRows &= absentRows - 1) {
            int i = Long.numberOfTrailingZeros(absentRows);
            batch.bounds[i] -= assumedIdf * (1 / (1 + batch.norms[i]));
        }
    }
}
