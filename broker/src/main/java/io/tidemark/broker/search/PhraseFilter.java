package io.tidemark.broker.search;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.TextConditions;
import io.tidemark.api.proto.TextConditions.Match;
import io.tidemark.text.PhraseMatcher;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Applies a hybrid query's phrases to the hits that only the vector lane ranked, because that lane has no text. */
final class PhraseFilter {
    private PhraseFilter() {}

    /** Returns true if every document that satisfies the query's phrases is among {@code keywordHitCount} hits. */
    static boolean isKeywordRankingExhaustive(SearchRequest request, int keywordHitCount) {
        TextConditions conditions = request.parsedQuery().conditions();
        return conditions != null
                && keywordHitCount < request.rankWindow()
                && (conditions.getMatch() == Match.FILTER
                        || (conditions.getMatch() == Match.ANY && conditions.getRequiredPhrasesCount() > 0));
    }

    static List<RankedHit> removeViolations(
            SnapshotRead read, SearchRequest request, List<RankedHit> fused, int keywordHitCount) {
        TextConditions conditions = request.parsedQuery().conditions();
        if (conditions == null || conditions.getRequiredPhrasesCount() + conditions.getExcludedPhrasesCount() == 0) {
            return fused;
        }
        Set<ByteString> acceptedIds = new HashSet<>();
        if (!isKeywordRankingExhaustive(request, keywordHitCount)) {
            PhraseMatcher matcher = new PhraseMatcher(conditions);
            List<ByteString> uncheckedIds = fused.stream()
                    .filter(hit -> hit.keyword() == null)
                    .map(RankedHit::id)
                    .toList();
            read.createFetcher(FieldSelection.TEXT).visitDocuments(uncheckedIds, document -> {
                if (matcher.matchesText(document.getText())) {
                    acceptedIds.add(document.getId());
                }
            });
        }
        return fused.stream()
                .filter(hit -> hit.keyword() != null || acceptedIds.contains(hit.id()))
                .toList();
    }
}
