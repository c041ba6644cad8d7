package io.tidemark.index.vector;

/**
 * The rule for which rows of a partition a search can return.
 *
 * <p>A row is eligible unless its codes, or its list, underestimate its exact score by more than a margin. The required
 * values rise with the score, so a scan at the values that one score requires finds every eligible row with at least that
 * score. The constants determine results: all replicas must use the same. See journal/vector-lane.md for their tuning.
 */
enum Eligibility {
    ALL(Double.NaN),
    CODES(0.09),
    /** The code margin is wider, because the two tests share the allowed misses. */
    CODES_AND_LISTS(0.10);

    /** Rows that score at most this are always eligible. */
    static final float ALWAYS_ELIGIBLE_SCORE = 0.25f;

    /** Higher scores require no more, so that near duplicates of the query are always found. */
    private static final float SCORE_CAP = 0.7f;

    private static final double CODE_SLOPE = 0.82;
    private static final double LIST_SLOPE = 0.58;
    private static final double LIST_MARGIN = 0.29;

    private final double codeMargin;

    Eligibility(double codeMargin) {
        this.codeMargin = codeMargin;
    }

    /** Returns true if the rule can exclude a row with {@code score}. */
    boolean isRestricted(float score) {
        return this != ALL && score > ALWAYS_ELIGIBLE_SCORE;
    }

    /** Returns the table sum that an eligible row needs at a restricted {@code score}. */
    byte computeMinimumSum(float score) {
        return (byte) ProductQuantizer.convertToTableSum(CODE_SLOPE * Math.min(score, SCORE_CAP) - codeMargin);
    }

    /** Returns the query's score for a row's list that {@link #CODES_AND_LISTS} requires at {@code score}. */
    static int computeMinimumListScore(float score) {
        return score > ALWAYS_ELIGIBLE_SCORE
                ? (int) Math.ceil((LIST_SLOPE * Math.min(score, SCORE_CAP) - LIST_MARGIN) * ListQuantizer.SCORE_SCALE)
                : Integer.MIN_VALUE;
    }

    boolean isEligible(QueryScorer scorer, VectorStorage storage, int row, float score) {
        return !isRestricted(score)
                || (scorer.computeTableSum(storage, row) >= computeMinimumSum(score)
                        && (this == CODES || scorer.computeListScore(storage, row) >= computeMinimumListScore(score)));
    }
}
