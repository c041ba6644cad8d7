package io.tidemark.verifier.reference;

import io.tidemark.client.Hit;
import io.tidemark.client.MatchMode;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** BM25 and the match modes. One thread uses an instance. */
final class KeywordScorer implements LaneScorer {
    private final VersionTable.Snapshot snapshot;
    private final ReferenceQuery query;
    private final MatchMode matchMode;
    private final DocumentConditions conditions;
    private final List<String> terms;
    /** For match "all", a document needs a term index of each. The prefix clause stands in for the last word. */
    private final List<int[]> requiredClauses;
    /** Every token id above the query's highest shares the last element, so the scan has no unpredictable branch. */
    private final int[] termIndexByTokenId;

    private final int[] frequencies;
    private final QueryStatistics statistics;
    private final double[] idfs;
    private final BitSet documentsWithTerm = new BitSet();

    KeywordScorer(
            VersionTable.Snapshot snapshot,
            Map<String, Integer> tokenIds,
            ReferenceQuery query,
            MatchMode matchMode,
            DocumentConditions conditions,
            @Nullable QueryStatistics externalStatistics) {
        this.snapshot = snapshot;
        this.query = query;
        this.matchMode = matchMode;
        this.conditions = conditions;
        terms = query.terms();
        requiredClauses = query.clauses().stream()
                .limit(matchMode == MatchMode.ALL ? query.clauses().size() - (query.prefix() == null ? 0L : 1L) : 0)
                .map(clause -> clause.stream().mapToInt(terms::indexOf).toArray())
                .toList();
        int[] termIds =
                terms.stream().mapToInt(term -> tokenIds.getOrDefault(term, -1)).toArray();
        termIndexByTokenId = new int[Arrays.stream(termIds).max().orElse(-1) + 2];
        Arrays.fill(termIndexByTokenId, -1);
        for (int term = 0; term < termIds.length; term++) {
            if (termIds[term] >= 0) {
                termIndexByTokenId[termIds[term]] = term;
            }
        }
        frequencies = new int[terms.size()];
        long[] documentFrequencies = new long[terms.size()];
        int documentCount = snapshot.liveRows().length;

        for (int index = 0; index < documentCount; index++) {

            if (countTerms(index)) {
                documentsWithTerm.set(index);
                for (int term = 0; term < frequencies.length; term++) {
                    documentFrequencies[term] += frequencies[term] > 0 ? 1 : 0;
                }
            }
        }
        statistics = Objects.requireNonNullElseGet(
                externalStatistics,
                () -> new QueryStatistics(
                        documentCount,
                        snapshot.computeAverageLength(),
                        Arrays.stream(documentFrequencies).boxed().toList()));
        idfs = statistics.computeIdfs();
    }

    @Override
    public float scoreDocument(int index) {
        boolean hasPrefix = conditions.satisfiesPrefix(index);
        if ((matchMode != MatchMode.FILTER
                        && query.requiredPhrases().isEmpty()
                        && !hasPrefix
                        && !documentsWithTerm.get(index))
                || !conditions.satisfiesPhrases(index)) {
            return Float.NaN;
        }
        countTerms(index);
        if (matchMode == MatchMode.ALL
                && (requiredClauses.stream()
                                .anyMatch(clause -> Arrays.stream(clause).allMatch(term -> frequencies[term] == 0))
                        || (query.prefix() != null && !hasPrefix))) {
            return Float.NaN;
        }
        double score = 0;
        for (int term = 0; term < frequencies.length; term++) {
            score += frequencies[term] == 0 ? 0 : scoreTerm(index, term);
        }
        return (float) (score + (hasPrefix ? 1 : 0));
    }

    @Override
    public Hit.LaneEntry explainScore(int index, int rank) {
        float score = scoreDocument(index);
        List<Hit.TermScore> termScores = IntStream.range(0, terms.size())
                .filter(term -> frequencies[term] > 0)
                .mapToObj(term -> new Hit.TermScore(
                        terms.get(term),
                        frequencies[term],
                        statistics.documentFrequencies().get(term),
                        idfs[term],
                        scoreTerm(index, term)))
                .toList();
        Double prefixScore = query.prefix() == null ? null : Double.valueOf(conditions.satisfiesPrefix(index) ? 1 : 0);
        return new Hit.LaneEntry(rank, score, getLength(index), termScores, prefixScore, null, null, null);
    }

    private double scoreTerm(int index, int term) {
        return statistics.scoreTerm(idfs[term], frequencies[term], getLength(index));
    }

    private int getLength(int index) {
        return snapshot.getTokenEnd(index) - snapshot.getTokenStart(index);
    }

    /** Overwrites {@code frequencies} with the count of each query term, and returns whether any occurs. */
    private boolean countTerms(int index) {
        Arrays.fill(frequencies, 0);
        boolean hasTerm = false;
        int end = snapshot.getTokenEnd(index);
        int[] tokens = snapshot.tokenIds();
        for (int offset = snapshot.getTokenStart(index); offset < end; offset++) {
            int term = termIndexByTokenId[Math.min(tokens[offset], termIndexByTokenId.length - 1)];
            if (term >= 0) {
                frequencies[term]++;
                hasTerm = true;
            }
        }
        return hasTerm;
    }
}
