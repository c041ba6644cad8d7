package io.tidemark.index.vector.search;

import io.tidemark.index.io.Columns;
import io.tidemark.index.vector.code.ListScores;
import io.tidemark.index.vector.code.QueryCode;
import java.util.List;

/**
 * Finds the hits of later or larger pages in one partition. A row that is not a leading row is eligible if it scores below the last
 * leading hit, and its level and list are within the rule's margin of its own score.
 */
final class DeepSearch implements LevelCollector.RowConsumer {
    /** Affects only how a filter is applied. */
    private static final int EXPECTED_CANDIDATE_COUNT = 10_000;

    final QuerySearch query;

    private final SearchRule rule;
    private final List<SourceMatches> sources;
    private final Region firstBand;
    private final Region secondBand;
    private final float endScore;

    /** The two bands hold the leading rows, and {@code endScore} is the score of the last leading hit. */
    DeepSearch(
            QuerySearch query,
            SearchRule rule,
            List<SourceMatches> sources,
            Region firstBand,
            Region secondBand,
            float endScore) {
        this.query = query;
        this.rule = rule;
        this.sources = sources;
        this.firstBand = firstBand;
        this.secondBand = secondBand;
        this.endScore = endScore;
    }

    boolean isRequired() {
        return !query.hits.isFullAt(endScore);
    }

    /** Returns streaming scans, which offer the hits as they run. */
    List<CodeScan> startScan() {
        LevelCollector collector = new LevelCollector(query, sources, rule.usesLists(), EXPECTED_CANDIDATE_COUNT);
        QueryCode code = query.getCode();
        Region region = new Region(
                rule.computeDeepListScore(getMinimumScore()),
                ListScores.END_SCORE,
                rule.computeDeepLevel(code, getMinimumScore()),
                QueryCode.END_LEVEL);
        return collector.startScan(region, () -> {
            collector.scoreCandidates(region, this);
            return rule.computeDeepLevel(code, getMinimumScore());
        });
    }

    @Override
    public float getMinimumScore() {
        return query.hits.getMinimumScore();
    }

    @Override
    public void acceptRows(SourceView source, RowBuffer buffer) {
        for (int i = 0; i < buffer.count; i++) {
            int listScore = buffer.getListScore(i);
            int level = buffer.getLevel(i);
            if (firstBand.containsRow(listScore, level) || secondBand.containsRow(listScore, level)) {
                continue;
            }
            if (isEligible(buffer.scores[i], listScore, level)) {
                query.hits.offerHit(buffer.scores[i], source, buffer.rows[i]);
            } else {
                query.hits.recordOmittedMatch(findHighestEligibleScore(buffer.scores[i], listScore, level));
            }
        }
    }

    /** Every row is eligible with a score of 0, and positive floats are ordered as their bits are. */
    private float findHighestEligibleScore(float ineligibleScore, int listScore, int level) {
        int endBits = Columns.findFirst(
                0,
                Float.floatToIntBits(ineligibleScore),
                bits -> !isEligible(Float.intBitsToFloat(bits), listScore, level));
        return Float.intBitsToFloat(endBits - 1);
    }

    private boolean isEligible(float score, int listScore, int level) {
        return score < endScore
                && level >= rule.computeDeepLevel(query.getCode(), score)
                && listScore >= rule.computeDeepListScore(score);
    }
}
