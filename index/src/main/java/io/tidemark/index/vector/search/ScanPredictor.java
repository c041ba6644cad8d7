package io.tidemark.index.vector.search;

import io.tidemark.index.vector.code.QueryCode;
import io.tidemark.index.vector.code.VectorSpace;

/** Predicts, from the scores of random vectors, what the rule will require of one query. A wrong prediction costs only time. */
final class ScanPredictor {
    // How far a partition's scores can be below those of random vectors, in their standard deviations.
    private static final double SCORE_ALLOWANCE = 0.22;
    private static final double SCORE_ALLOWANCE_PER_LOG_SELECTIVITY = 0.04;

    /** A second scan of a large partition shares its memory reads with few queries, and so costs several first ones. */
    private static final double LISTED_CANDIDATE_FACTOR = 1.6;

    /** A second scan has no group, and so costs about four first ones without AVX-512 VBMI. */
    private static final double FLAT_CANDIDATE_FACTOR = 1.3;

    /** In standard deviations of an estimate's error. About 1 partition in 100 requires a level that is further below the mean. */
    private static final double STOP_LEVEL_ALLOWANCE = 0.65;

    /** A scan that expects a larger share of the matches as candidates starts at level 0. */
    private static final double MAX_PREDICTED_SHARE = 0.2;

    /** Partitions whose match counts differ by at most this share have the same prediction. */
    private static final double MATCH_COUNT_TOLERANCE = 0.2;

    private final VectorSpace space;
    private double predictedMatchCount;
    private double candidateCount;
    private int stopLevelSum;
    private int stopLevelCount;

    ScanPredictor(VectorSpace space) {
        this.space = space;
    }

    /** Returns a number of the {@code matchCount} live matches that covers the required levels for about 99% of the queries. */
    double predictCandidateCount(SearchRule rule, double matchCount) {
        if (candidateCount == 0 || Math.abs(matchCount - predictedMatchCount) > MATCH_COUNT_TOLERANCE * matchCount) {
            predictedMatchCount = matchCount;
            candidateCount = computeCandidateCount(rule, matchCount);
        }
        return candidateCount;
    }

    private static double computeCandidateCount(SearchRule rule, double matchCount) {
        double windowQuantile =
                NormalDistribution.computeQuantile(SearchRule.WINDOW_RANK / (matchCount * rule.getPartitionCount()));
        double levelQuantile = (windowQuantile - rule.getWindowLevelMargin() * Math.sqrt(QueryCode.ORTHOGONAL_VARIANCE))
                / Math.sqrt(1 + QueryCode.ORTHOGONAL_VARIANCE);
        // The required count varies with the score at the partition's rank, and more so at a lower rank.
        double allowance = (rule.usesLists() ? LISTED_CANDIDATE_FACTOR : FLAT_CANDIDATE_FACTOR)
                * (0.8 + 4 / Math.sqrt(rule.getPartitionRank(SearchRule.WINDOW_RANK)));
        return Math.max(
                1.2 * rule.getMinScoredCount(),
                allowance * matchCount * NormalDistribution.estimateProbability(levelQuantile));
    }

    /** Returns a list score that a query with {@code matchCount} live matches seldom requires less than. */
    static int predictListScore(SearchRule rule, double matchCount) {
        if (!rule.usesLists()) {
            return rule.getFirstListScore();
        }
        // The lower the scores, the more of the best rows the first lists miss, which lowers the estimate further.
        double allowance = SCORE_ALLOWANCE
                + SCORE_ALLOWANCE_PER_LOG_SELECTIVITY * Math.log(Math.max(1, rule.getDocumentCount() / matchCount));
        return rule.computeMinimumListScore(rule.computePriorScores(matchCount, allowance));
    }

    void recordStopLevel(int level) {
        stopLevelSum += level;
        stopLevelCount++;
    }

    /** Returns a level that a partition seldom requires less than. Partitions are random samples of a collection. */
    int predictStopLevel(QueryCode code, double candidateShare) {
        if (stopLevelCount == 0) {
            // Far more random vectors reach this level than are needed, in case the query's scores are lower.
            double quantile = NormalDistribution.computeQuantile(Math.sqrt(candidateShare));
            return candidateShare < MAX_PREDICTED_SHARE
                    ? code.convertToLevel(quantile / Math.sqrt(space.getComponentCount()))
                    : 0;
        }
        double allowance = STOP_LEVEL_ALLOWANCE
                * Math.sqrt((1 + 1.0 / stopLevelCount) * QueryCode.ORTHOGONAL_VARIANCE / space.getComponentCount());
        return Math.max(0, stopLevelSum / stopLevelCount - (code.convertToLevel(allowance) - code.convertToLevel(0)));
    }
}
