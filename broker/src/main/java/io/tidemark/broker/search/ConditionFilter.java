package io.tidemark.broker.search;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.Statistics;
import io.tidemark.api.proto.TextConditions;
import io.tidemark.api.proto.TextConditions.Match;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Applies a hybrid query's phrases, exclusions and {@code "match": "all"} to the hits that only the vector lane ranked. That
 * lane has no text, so the keyword readers test those ids, and the result is the union of their answers.
 *
 * @param statistics those of the keyword ranking, so that no reader counts them again
 */
record ConditionFilter(SnapshotRead read, SearchRequest request, Statistics statistics) {
    /** Returns true if every document that satisfies the conditions also matches in the keyword lane. */
    private boolean requiresKeywordMatch() {
        TextConditions conditions = getConditions();
        return requiresAllWords() || conditions.getMatch() == Match.FILTER || conditions.getRequiredPhrasesCount() > 0;
    }

    List<RankedHit> removeViolations(List<RankedHit> fused, int keywordHitCount) {
        TextConditions conditions = getConditions();
        if (!requiresAllWords() && conditions.getRequiredPhrasesCount() + conditions.getExcludedPhrasesCount() == 0) {
            return fused;
        }
        boolean hasEveryMatch = requiresKeywordMatch() && keywordHitCount < request.rankWindow();
        Set<ByteString> acceptedIds = hasEveryMatch
                ? Set.of()
                : findMatchingIds(fused.stream()
                        .filter(hit -> hit.keyword() == null)
                        .map(RankedHit::id)
                        .toList());
        return fused.stream()
                .filter(hit -> hit.keyword() != null || acceptedIds.contains(hit.id()))
                .toList();
    }

    private Set<ByteString> findMatchingIds(List<ByteString> ids) {
        if (ids.isEmpty()) {
            return Set.of();
        }
        BitSet partitions = new BitSet();
        ids.forEach(id -> partitions.set(read.getPartition(id)));
        KeywordRequest.Builder keyword = KeywordRequest.newBuilder()
                .addAllTerms(request.terms())
                .addAllCandidateIds(ids)
                .setHitCount(ids.size())
                .setConditions(getConditions().toBuilder().setMatch(requiresAllWords() ? Match.ALL : Match.FILTER));
        if (statistics.getDocumentFrequenciesCount() > 0) {
            keyword.setStatistics(statistics);
        }
        return Set.copyOf(read.startQuery(
                        Lane.KEYWORD, partitions, ReaderRequest.newBuilder().setKeyword(keyword))
                .awaitResult()
                .getHits()
                .getIdsList());
    }

    private boolean requiresAllWords() {
        return getConditions().getMatch() == Match.ALL && !request.terms().isEmpty();
    }

    private TextConditions getConditions() {
        return Objects.requireNonNullElse(request.parsedQuery().conditions(), TextConditions.getDefaultInstance());
    }
}
