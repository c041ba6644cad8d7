package io.tidemark.index.vector.search;

import com.google.common.primitives.Floats;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The best scores of a partition's leading rows so far. Further scores never lower any of its results. */
final class LeadingScores {
    private static final SearchRule.Scores UNKNOWN =
            new SearchRule.Scores(Double.NEGATIVE_INFINITY, Double.NEGATIVE_INFINITY);

    private final SearchRule rule;
    private final int leadingHitCount;
    /** Descending. */
    private final float[] bestScores;
    /** Descending. Duplicates say nothing about the tail of the scores, so an extrapolation counts them once. */
    private final float[] distinctScores;

    private int missingRowCount;

    /** Null if a score has changed since {@link #estimateCollectionScores}. */
    private SearchRule.@Nullable Scores estimate;

    LeadingScores(SearchRule rule) {
        this.rule = rule;
        leadingHitCount = rule.getLeadingHitCount();
        missingRowCount = rule.getMinScoredCount();
        bestScores = new float[Math.max(leadingHitCount, SearchRule.SAMPLE_RANK)];
        distinctScores = new float[rule.isExtrapolating() ? SearchRule.SAMPLE_RANK : 1];
        Arrays.fill(bestScores, Float.NEGATIVE_INFINITY);
        Arrays.fill(distinctScores, Float.NEGATIVE_INFINITY);
    }

    /** Returns the number of further matches that must be scored whatever their scores. */
    int getMissingRowCount() {
        return missingRowCount;
    }

    float getLastHitScore() {
        return bestScores[leadingHitCount - 1];
    }

    /** Returns the score below which a row need not be added. */
    float getMinimumScore() {
        return missingRowCount > 0 ? Float.NEGATIVE_INFINITY : Math.min(getLast(bestScores), getLast(distinctScores));
    }

    void addScore(float score) {
        missingRowCount = Math.max(0, missingRowCount - 1);
        if (score > getLast(bestScores)) {
            insertScore(bestScores, score);
            estimate = null;
        }
        if (score > getLast(distinctScores) && !Floats.contains(distinctScores, score)) {
            insertScore(distinctScores, score);
            estimate = null;
        }
    }

    /** Returns the same instance until a score changes it. */
    SearchRule.Scores estimateCollectionScores() {
        if (missingRowCount > 0) {
            return UNKNOWN;
        }
        if (estimate == null) {
            estimate = computeEstimate();
        }
        return estimate;
    }

    private SearchRule.Scores computeEstimate() {
        double top = bestScores[rule.getPartitionRank(SearchRule.TOP_RANK) - 1];
        double window = bestScores[rule.getPartitionRank(SearchRule.WINDOW_RANK) - 1];
        if (rule.isExtrapolating() && getLast(distinctScores) > 0) {
            SearchRule.Scores extrapolated = rule.extrapolateScores(getLast(distinctScores));
            top = Math.max(top, extrapolated.top());
            window = Math.max(window, extrapolated.window());
        }
        return new SearchRule.Scores(top, window);
    }

    private static float getLast(float[] scores) {
        return scores[scores.length - 1];
    }

    private static void insertScore(float[] scores, float score) {
        int index = scores.length - 1;
        for (; index > 0 && scores[index - 1] < score; index--) {
            scores[index] = scores[index - 1];
        }
        scores[index] = score;
    }
}
