package io.tidemark.index.vector;

import io.tidemark.api.Limits;
import io.tidemark.index.vector.QueryScorer.Margin;

/**
 * The rule for how far down the levels a search of one partition must go, given the scores that it has seen. Ids hash
 * uniformly, so a partition's part of the collection's top hits is binomial. The ranks and counts determine results.
 */
final class LeadingScores {
    /** The default rank window. */
    private static final int COLLECTION_HIT_COUNT = 100;

    private static final int COLLECTION_TOP_HIT_COUNT = 10;
    /** The score at a lower rank varies so much that a scan cannot predict the required level. */
    private static final int MIN_NARROW_RANK = 16;
    /** Lists save more time for each missed hit than codes do, so the codes must then miss fewer. */
    private static final double LIST_RANK_FACTOR = 2.5;

    /** In standard deviations. It affects only the cost. */
    private static final double RANK_ALLOWANCE = 3.1;

    private static final int MIN_SCORED_COUNT = 64;

    // The indexes of the histogram's ranks.
    private static final int NARROW_INDEX = 0;
    private static final int WIDE_INDEX = 1;
    private static final int LAST_HIT_INDEX = 2;

    private final int narrowRank;
    private final int requiredCount;
    private final ScoreHistogram histogram;
    private long scoredCount;

    LeadingScores(int partitionCount, boolean usesLists) {
        narrowRank = (int) ((usesLists ? LIST_RANK_FACTOR : 1)
                * Math.max(MIN_NARROW_RANK, Math.ceilDiv(COLLECTION_HIT_COUNT, partitionCount)));
        int wideRank = Math.ceilDiv(COLLECTION_TOP_HIT_COUNT, partitionCount);
        // It covers what a broker asks of one partition for a default query.
        int leadingHitCount = computeShareBound(COLLECTION_HIT_COUNT, partitionCount, 4) + 2;
        histogram = new ScoreHistogram(narrowRank, wideRank, leadingHitCount);
        requiredCount = Math.max(MIN_SCORED_COUNT, computePageShare(partitionCount));
    }

    /** Returns an upper bound of one partition's hits on the largest page. */
    static int computePageShare(int partitionCount) {
        return computeShareBound(Limits.MAX_HIT_COUNT, partitionCount, 6);
    }

    private static int computeShareBound(int count, int partitionCount, int standardDeviations) {
        double mean = (double) count / partitionCount;
        return (int) Math.ceil(mean + standardDeviations * Math.sqrt(mean * (1 - 1.0 / partitionCount)));
    }

    /** Returns the rank that determines the required level, with an allowance for the variance of its score. */
    int getPessimisticRank() {
        return narrowRank + (int) (RANK_ALLOWANCE * Math.sqrt(narrowRank));
    }

    /** Returns the number of further matches that must be scored, so that they can fill this share of the largest page. */
    long countMissingRows() {
        return Math.max(0, requiredCount - scoredCount);
    }

    /** Returns a lower bound of the score of the last leading hit. */
    float getLastScore() {
        return histogram.getScore(LAST_HIT_INDEX);
    }

    /** Returns the score below which a row need not be added. */
    float getMinimumScore() {
        return countMissingRows() > 0 ? Float.NEGATIVE_INFINITY : histogram.getLowestScore();
    }

    void addScores(RowBuffer buffer) {
        histogram.addScores(buffer);
        scoredCount += buffer.count;
    }

    /** Returns the lowest level that must be scored, given the scores so far. Further scores never lower it. */
    int computeRequiredLevel(QueryScorer scorer) {
        // Lower levels are eligible only below the last leading hit, so its score must have a bound.
        return countMissingRows() > 0 || getLastScore() == Float.NEGATIVE_INFINITY
                ? QueryScorer.MIN_LEVEL
                : Math.min(
                        scorer.computeMinimumLevel(histogram.getScore(NARROW_INDEX), Margin.NARROW),
                        scorer.computeMinimumLevel(histogram.getScore(WIDE_INDEX), Margin.WIDE));
    }
}
