package io.tidemark.query.proof;

import static com.google.common.base.Preconditions.checkArgument;

import io.tidemark.api.SortKey;
import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.api.proto.Statistics;
import io.tidemark.query.merge.ComputedList;
import io.tidemark.query.merge.LaneHit;
import io.tidemark.query.merge.Ranking;
import io.tidemark.query.merge.Scored;
import io.tidemark.text.Bm25Formula;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Rescores the candidates of all partitions with the exact statistics, and proves that no other row can rank. */
public final class CandidateProof {
    /** Exceeds the rounding of an estimated score to float32, and that of the float64 sums. */
    private static final double ROUNDING_FACTOR = 1 + 1e-6;

    private CandidateProof() {}

    /**
     * Returns the exact top hits, or null if they are not proved.
     *
     * @param request has the estimated statistics with which the readers selected the candidates
     * @param result merged over all partitions
     */
    public static @Nullable List<LaneHit> proveTopHits(KeywordRequest request, ReaderResponse result) {
        CandidateColumns candidates = new CandidateColumns(result.getCandidates());
        checkArgument(candidates.maxFloor >= 0, "A result of kind %s has no floor", result.getKindCase());
        Statistics exact = result.getStatistics();
        double[] idfs = computeIdfs(exact);
        int hitCount = request.getHitCount();
        List<Ranking<LaneHit>> groups = listLeadingGroups(candidates, scoreGroups(candidates, idfs, exact), hitCount);
        Ranking<LaneHit> ranking = Ranking.mergeRankings(groups, hitCount, Scored::compareRanks);
        if (!ranking.hasTopElements(hitCount)) {
            return null;
        }
        List<LaneHit> hits = ranking.elements();
        float floor = candidates.maxFloor;
        // Scores are positive, so a floor of 0 withholds no row.
        boolean isProved = floor == 0
                || (hits.size() == hitCount
                        && hits.getLast().score() > computeScoreBound(floor, request.getStatistics(), exact, idfs));
        return isProved ? hits : null;
    }

    /** Returns the exact score of each group of rows with one signature. */
    private static float[] scoreGroups(CandidateColumns candidates, double[] idfs, Statistics exact) {
        double averageLength = Bm25Formula.computeAverageLength(exact);
        float[] scores = new float[candidates.idCounts.length()];
        int position = 0;
        for (int group = 0; group < scores.length; group++) {
            double lengthNorm = Bm25Formula.computeLengthNorm(candidates.signatures.get(position++), averageLength);
            double sum = 0;
            for (int termCount = candidates.signatures.get(position++); termCount > 0; termCount--, position += 2) {
                sum += Bm25Formula.computeTermScore(
                        idfs[candidates.signatures.get(position)], candidates.signatures.get(position + 1), lengthNorm);
            }
            scores[group] = (float) sum;
        }
        return scores;
    }

    /** Returns one ranking for each group that fewer than {@code hitCount} groups outscore. Each group has a row. */
    private static List<Ranking<LaneHit>> listLeadingGroups(CandidateColumns candidates, float[] scores, int hitCount) {
        float[] ascendingScores = scores.clone();
        Arrays.sort(ascendingScores);
        float minimumScore = scores.length > hitCount ? ascendingScores[scores.length - hitCount] : 0;
        List<Ranking<LaneHit>> groups = new ArrayList<>();
        int idEnd = 0;
        for (int group = 0; group < scores.length; group++) {
            float score = scores[group];
            int idStart = idEnd;
            idEnd += candidates.idCounts.get(group);
            if (score < minimumScore) {
                continue;
            }
            groups.add(new Ranking<>(
                    new ComputedList<>(
                            idEnd - idStart,
                            i -> new LaneHit(
                                    candidates.getId(idStart + i),
                                    score,
                                    candidates.commitTimestamps.get(idStart + i),
                                    SortKey.MISSING)),
                    candidates.isTruncated(group)));
        }
        return groups;
    }

    /**
     * Returns the highest exact score of a row whose estimated score is at most {@code floor}. A term's exact part is at most
     * its estimated part, times the ratio of the idfs, times the ratio of the average lengths if that exceeds 1. No estimated part
     * exceeds the estimated idf, so the worst row spends {@code floor} on the terms with the highest ratios.
     */
    private static float computeScoreBound(float floor, Statistics estimate, Statistics exact, double[] idfs) {
        double[] estimatedIdfs = computeIdfs(estimate);
        List<Integer> terms = new ArrayList<>();
        for (int term = 0; term < idfs.length; term++) {
            if (exact.getDocumentFrequencies(term) > 0) {
                terms.add(term);
            }
        }
        terms.sort(Comparator.comparingDouble(term -> -idfs[term] / estimatedIdfs[term]));
        double remainingScore = floor;
        double bound = 0;
        for (int term : terms) {
            double part = Math.min(remainingScore, estimatedIdfs[term]);
            bound += part * idfs[term] / estimatedIdfs[term];
            remainingScore -= part;
        }
        double lengthRatio = Bm25Formula.computeAverageLength(exact) / Bm25Formula.computeAverageLength(estimate);
        return (float) (bound * Math.max(1, lengthRatio) * ROUNDING_FACTOR);
    }

    private static double[] computeIdfs(Statistics statistics) {
        double[] idfs = new double[statistics.getDocumentFrequenciesCount()];
        Arrays.setAll(
                idfs,
                term -> Bm25Formula.computeIdf(statistics.getDocumentCount(), statistics.getDocumentFrequencies(term)));
        return idfs;
    }
}
