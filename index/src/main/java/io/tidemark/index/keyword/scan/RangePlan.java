package io.tidemark.index.keyword.scan;

import static io.tidemark.index.keyword.scan.TierOrder.estimateCost;

import io.tidemark.index.keyword.postings.Gains;
import io.tidemark.index.keyword.postings.LengthRange;
import io.tidemark.index.keyword.postings.Postings;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the tiers that a scan adds up in one range, and bounds the others. Not thread-safe.
 *
 * <p>A row's <i>sum</i> is {@code scale} times the sum of {@code idf * gain} over the added tiers, rounded up. That hardly
 * depends on the row's length, which enters when the sum is divided by {@code 1 + norm}. A term is <i>open</i> if none of
 * its tiers is added, and <i>half open</i> if only its counted tier is. Every row is then assumed to have it once, so that
 * tier adds only the excess.
 *
 * <p>A cost is in postings of a single list.
 */
final class RangePlan {

    /** The most that the postings of a range can carry into a sparse sum. */
    static final int MAX_CARRY = 4096;

    private static final int MAX_SUM = 32_700 - MAX_CARRY;

    /** Each added term rounds a sum up by at most 2, which must leave a part of {@link #MAX_SUM} to the weights. */
    private static final int MAX_ADDED_TERM_COUNT = 12_288;

    /** This many columns share a byte for each row. */
    static final int COLUMN_GROUP_SIZE = 8;
    /** The units into which their highest sum is divided. Each column rounds up by at most one. */
    static final int MAX_COLUMN_UNITS = 254 - COLUMN_GROUP_SIZE;

    private static final int TYPICAL_ROWS_PER_DENSE_POSTING = 8;
    /** Visiting all rows, which the first bitmap or column requires. It replaces a second visit of the postings. */
    private static final int TILE_ROWS_PER_COST = 12;

    /** The cost of refining a candidate that one posting makes. Its length often rules it out before any lookup. */
    private static final int SUFFICIENT_POSTING_COST = 10;

    /** The cost of refining one candidate and looking it up in one term. */
    static final int LOOKUP_COST = 40;

    /**
     * A tier that is not essential is added for the margin only if it costs at most this many times as much as those before
     * it.
     */
    private static final int MAX_COST_RATIO = 4;

    /** The margin grows while the lookups of a range cost more than this share of its tiers. */
    private static final double MAX_LOOKUP_SHARE = 0.25;

    private static final double MARGIN_FACTOR = 1.15;
    private static final double MIN_MARGIN = 0.05;
    private static final double INITIAL_MARGIN = 0.45;

    /** The units that rounding usually adds to a column's summand, with a margin. */
    private static final double TYPICAL_COLUMN_ROUNDING = 0.7;

    private static final byte CLOSED = 0;
    private static final byte HALF_OPEN = 1;
    private static final byte OPEN = 2;

    /** The terms that the range has, in query order. */
    final int[] presentTerms;

    int presentCount;

    // The terms whose lists are added.
    final int[] countedListTerms;
    int countedListCount;
    final int[] singleListTerms;
    int singleListCount;
    /** The terms whose bitmap or column is added. */
    final int[] denseTerms;

    int denseCount;
    /** Those of them that have a column. */
    final int[] columnTerms;

    int columnCount;
    int addedCost;
    /** An upper bound of the sums. */
    int maxSum;

    /** Whether a term stays open only for {@link #MAX_ADDED_TERM_COUNT}, so that a row with a sum of 0 can be a hit. */
    boolean isTruncated;

    /** The result of {@link #listLookupTerms}. */
    final int[] lookupTerms;

    private int lookupTermCount;

    /** The sum of the maximum scores of the terms whose column is added. */
    private double columnScore;

    private final Bm25 bm25;
    private final TierOrder tierOrder;
    private int[] tiers = {};
    private final byte[] states;

    /** By term, its highest score in the range. */
    private final double[] maxScores;
    /** By term, its highest {@code idf * gain} in the range. */
    private final double[] maxGains;

    private double scale;
    private double inverseScale;

    /** What a sum of 1 scores in the range's shortest row. */
    private double scorePerSum;

    /** The sum of the maximum scores of the open terms. */
    private double openScore;

    /** The sum of the single weights of the half-open terms. */
    private int assumedSum;

    /** The share of the threshold that a candidate must obtain from the added tiers. It follows the results of earlier ranges. */
    private double margin = INITIAL_MARGIN;

    RangePlan(Bm25 bm25) {
        this.bm25 = bm25;
        tierOrder = new TierOrder(bm25);
        int termCount = bm25.getTermCount();
        presentTerms = new int[termCount];
        countedListTerms = new int[termCount + 1];
        singleListTerms = new int[termCount + 1];
        denseTerms = new int[termCount];
        columnTerms = new int[termCount];
        lookupTerms = new int[termCount + 1];
        states = new byte[termCount];
        maxScores = new double[termCount];
        maxGains = new double[termCount];
    }

    /** Moves to a range, with all of its terms open. Returns false if none of its rows can reach {@code minBound}. */
    boolean selectRange(@Nullable Postings[] postings, LengthRange range, double minBound) {
        float minNorm = bm25.approximateNorm((float) range.minLength());
        presentCount = 0;
        openScore = 0;
        for (int term = 0; term < postings.length; term++) {
            Postings termPostings = postings[term];
            int maxFrequency = termPostings == null ? 0 : termPostings.getMaxFrequency(range);
            int presentBit = -maxFrequency >>> 31;
            maxScores[term] = bm25.getIdf(term) * Gains.computeImpact(maxFrequency, minNorm);
            openScore += maxScores[term];
            states[term] = (byte) (OPEN * presentBit);
            presentTerms[presentCount] = term;
            presentCount += presentBit;
        }
        return presentCount > 0 && openScore >= minBound;
    }

    /**
     * Chooses the tiers. Without {@code candidateCount} and {@link #isTruncated}, they include the <i>essential</i> ones: a row that has none of
     * those misses {@code minBound}.
     *
     * @param candidateCount the number of candidates if the caller supplies them, or else -1
     */
    void chooseTiers(@Nullable Postings[] postings, LengthRange range, double minBound, int candidateCount) {
        computeScale(postings, range);
        scorePerSum = inverseScale / (1 + bm25.approximateNorm((float) range.minLength()));
        assumedSum = 0;

        countedListCount = 0;
        singleListCount = 0;
        addedCost = 0;
        maxSum = 0;
        denseCount = 0;
        lookupTermCount = -1;
        columnCount = 0;
        columnScore = 0;
        isTruncated = false;
        int addedTermCount = 0;
        tiers = tierOrder.getTiers(postings, range);
        for (int tier : tiers) {
            int term = TierOrder.getTerm(tier);
            if (states[term] != (TierOrder.isSingle(tier) ? HALF_OPEN : OPEN)) {
                continue;
            }
            Postings termPostings = Objects.requireNonNull(postings[term]);
            int cost = estimateCost(termPostings, range, tier);
            if (denseCount == 0 && isDense(termPostings, range, tier)) {
                cost += Math.max(0, range.rowCount() / TILE_ROWS_PER_COST - addedCost);
            }
            double missingScore = minBound - (openScore + assumedSum * scorePerSum);
            if (candidateCount >= 0 && cost > LOOKUP_COST / 2 * candidateCount) {
                continue;
            }
            if (missingScore > 0
                    && cost > 0
                    && (missingScore > margin * minBound || cost > (long) MAX_COST_RATIO * addedCost)
                    && cost
                            > SUFFICIENT_POSTING_COST
                                    * countSufficientPostings(
                                            postings, range, missingScore / scorePerSum, candidateCount)) {
                break;
            }
            if (states[term] == OPEN && ++addedTermCount > MAX_ADDED_TERM_COUNT) {
                isTruncated = true;
                break;
            }
            addTier(termPostings, range, tier, cost);
        }
        maxSum -= assumedSum;
    }

    /** Scales the weights so that no sum overflows. Each term rounds up by at most 2, and a column also by its unit. */
    private void computeScale(@Nullable Postings[] postings, LengthRange range) {
        float maxNorm = bm25.approximateNorm((float) range.maxLength());
        double total = 0;
        double saturatedTotal = 0;

        double maxIdf = 0;
        for (int i = 0; i < presentCount; i++) {
            Postings termPostings = Objects.requireNonNull(postings[presentTerms[i]]);
            int maxFrequency = termPostings.getMaxFrequency(range);
            double idf = bm25.getIdf(presentTerms[i]);
            double termTotal = idf * Gains.computeGain(maxFrequency, maxNorm);

            maxGains[presentTerms[i]] = termTotal;
            boolean hasColumn = termPostings.hasColumn(range);
            double paddedTotal =
                    hasColumn ? termTotal * (1 + (double) COLUMN_GROUP_SIZE / MAX_COLUMN_UNITS) : termTotal;
            total += paddedTotal;
            saturatedTotal += hasColumn || maxFrequency == Postings.SATURATED_FREQUENCY ? paddedTotal : 0;

            maxIdf = Math.max(maxIdf, idf);
        }
        // An unsaturated gain of a list is at most its frequency, which bounds the sum of a row that is shorter than a
        // long query.
        double maxTotal = Math.min(total, maxIdf * range.maxLength() + saturatedTotal);
        int termRounding = 2 * Math.min(presentCount, MAX_ADDED_TERM_COUNT);
        int rounding = termRounding + (maxTotal < total ? range.maxLength() : 0);
        scale = Math.max((MAX_SUM - termRounding) / total, (MAX_SUM - rounding) / maxTotal);

        inverseScale = 1 / scale;
    }

    /** Returns the cost of all tiers of the selected range. */
    long estimateFullCost(@Nullable Postings[] postings, LengthRange range) {
        long cost = 0;
        for (int i = 0; i < presentCount; i++) {
            Postings termPostings = Objects.requireNonNull(postings[presentTerms[i]]);
            cost += estimateCost(termPostings, range, 2 * presentTerms[i]);
            cost += estimateCost(termPostings, range, 2 * presentTerms[i] + 1);
        }
        return cost;
    }

    private static boolean isDense(Postings postings, LengthRange range, int tier) {
        return TierOrder.isSingle(tier) ? postings.hasBitmap(range) : postings.hasColumn(range);
    }

    /**
     * Estimates the postings of the added tiers that make a row a candidate by themselves, because they reach {@code
     * missingSum}.
     */
    private long countSufficientPostings(
            @Nullable Postings[] postings, LengthRange range, double missingSum, int candidateCount) {
        float typicalGain = Gains.computeGain(2, bm25.approximateNorm((float) range.minLength()));
        long count = 0;
        for (int i = 0; i < countedListCount; i++) {
            int term = countedListTerms[i];
            if (getWeight(term) * (typicalGain - states[term]) >= missingSum) {
                count += Objects.requireNonNull(postings[term]).getCountedListSize(range);
            }
        }
        for (int i = 0; i < singleListCount; i++) {
            int term = singleListTerms[i];
            if (getWeight(term) >= missingSum) {
                count += Objects.requireNonNull(postings[term]).getSingleListSize(range);
            }
        }
        for (int i = 0; i < denseCount; i++) {
            count += getWeight(denseTerms[i]) >= missingSum ? range.rowCount() / TYPICAL_ROWS_PER_DENSE_POSTING : 0;
        }
        return candidateCount < 0 ? count : count * candidateCount / range.rowCount();
    }

    private void addTier(Postings postings, LengthRange range, int tier, int cost) {
        int term = TierOrder.getTerm(tier);
        states[term] = CLOSED;
        if (TierOrder.isSingle(tier)) {
            assumedSum -= getSingleWeight(term);

        } else {
            openScore -= maxScores[term];
            maxSum += (int) (scale * maxGains[term]) + 2;

            if (postings.hasColumn(range)) {
                columnScore += maxScores[term];
                columnTerms[columnCount++] = term;
            } else if (postings.hasBitmap(range) || postings.getSingleListSize(range) > 0) {
                states[term] = HALF_OPEN;
                assumedSum += getSingleWeight(term);
            }
        }
        if (isDense(postings, range, tier)) {
            denseTerms[denseCount++] = term;
        } else if (TierOrder.isSingle(tier)) {
            singleListTerms[singleListCount++] = term;
        } else {
            countedListTerms[countedListCount] = term;
            countedListCount += Integer.signum(cost);
        }
        addedCost = Math.min(addedCost + cost, Integer.MAX_VALUE / 2);
    }

    /** Adapts the next plans to the number of lookups that the candidates of this one needed. */
    void recordLookups(long lookupCount) {
        margin = LOOKUP_COST * lookupCount > MAX_LOOKUP_SHARE * addedCost + LOOKUP_COST
                ? Math.min(1, margin * MARGIN_FACTOR)
                : Math.max(MIN_MARGIN, margin / MARGIN_FACTOR);
    }

    /** Lists the open and half-open terms, with the most selective first, and returns their number. */
    int listLookupTerms() {
        if (lookupTermCount < 0) {
            lookupTermCount = 0;
            for (int tier : tiers) {
                int term = TierOrder.getTerm(tier);
                lookupTerms[lookupTermCount] = term;
                lookupTermCount += Integer.signum(states[term]) & tier;
            }
        }
        return lookupTermCount;
    }

    /** Returns about how much rounding and the units of columns raise a bound. */
    float getTypicalExcess() {
        double columnExcess = TYPICAL_COLUMN_ROUNDING * Math.min(columnCount, COLUMN_GROUP_SIZE) / MAX_COLUMN_UNITS;
        return (float) (presentCount * scorePerSum / 4 + columnExcess * columnScore);
    }

    int countLists() {
        return countedListCount + singleListCount;
    }

    boolean hasColumns() {
        return columnCount > 0;
    }

    boolean isHalfOpen(int term) {
        return states[term] == HALF_OPEN;
    }

    double getMaxScore(int term) {
        return maxScores[term];
    }

    /** Returns what a gain of 1 adds to a sum, before rounding. */
    float getWeight(int term) {
        return (float) (scale * bm25.getIdf(term));
    }

    /** Returns what a single occurrence adds to a sum. */
    int getSingleWeight(int term) {
        return (int) getWeight(term) + 1;
    }

    /** Returns the idf, rounded up, with which a bound assumes one occurrence of a half-open term. */
    double getAssumedIdf(int term) {
        return getSingleWeight(term) * inverseScale;
    }

    /** Returns the upper bound of a row's score, without the prefix score. */
    double computeBound(int sum, float minNorm) {
        return (sum + assumedSum) * inverseScale * (1 / (1 + minNorm)) + openScore;
    }

    /** Returns the sums below which rows miss {@code minBound}. */
    Cutoff computeCutoff(double minBound) {
        double missingSum = Math.max(0, minBound - openScore) * scale;
        return new Cutoff(missingSum * (1 + Gains.BASE_NORM) - assumedSum, missingSum * bm25.normPerToken);
    }

    record Cutoff(double base, double sumPerToken) {
        /** Returns the cutoff of a row of at least {@code minLength} tokens, which can be negative. */
        double computeSum(float minLength) {
            return base + sumPerToken * minLength;
        }
    }
}
