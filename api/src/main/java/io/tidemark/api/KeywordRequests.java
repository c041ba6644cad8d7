package io.tidemark.api;

import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.api.proto.TextConditions;

/** Properties of a keyword request on which brokers and readers must agree. */
public final class KeywordRequests {
    private KeywordRequests() {}

    /** Returns true if the request has text conditions, a sort, a match count or facets. */
    public static boolean computesAllMatches(KeywordRequest request) {
        TextConditions conditions = request.getConditions();
        return conditions.getMatch() != TextConditions.Match.ANY
                || conditions.getRequiredPhrasesCount() + conditions.getExcludedPhrasesCount() > 0
                || !conditions.getPrefix().isEmpty()
                || request.hasSort()
                || request.getReturnsMatchCount()
                || request.getFacetFieldsCount() > 0;
    }
}
