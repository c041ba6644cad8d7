package io.tidemark.broker.search;

import io.tidemark.api.proto.TextConditions;
import io.tidemark.broker.search.Aggregation.FacetCount;
import java.util.List;

/** Estimates the heap of a search's query and ranking. Documents and annotations are reserved where they are created. */
final class SearchSizes {
    private static final long TERM_BYTES = 64;
    private static final long CONDITION_MEMORY_FACTOR = 8;
    /** The objects of a hit or of a facet's value, without the contents of its string. */
    private static final long ENTRY_BYTES = 128;

    private SearchSizes() {}

    static long estimateQueryBytes(SearchRequest request) {
        TextConditions conditions = request.parsedQuery().conditions();
        return TERM_BYTES * request.terms().size()
                + (conditions == null ? 0 : CONDITION_MEMORY_FACTOR * conditions.getSerializedSize());
    }

    /** Returns the size of the readers' responses, which the search holds only until it has ranked its page. */
    static long estimateWorkingBytes(SearchRequest request) {
        long candidateCount = request.mode() == SearchMode.HYBRID ? 2L * request.rankWindow() : request.limit();
        if (request.mode() == SearchMode.HYBRID && request.parsedQuery().restrictsVectorLane()) {
            candidateCount += 2 * ConditionalVectorRanking.MAX_PAGE_SIZE;
        }
        boolean hasFacets = !request.response().aggregation().facetFields().isEmpty();
        return ENTRY_BYTES * candidateCount + (hasFacets ? ResponseSizeLimit.DEFAULT_BYTES : 0);
    }

    static long estimateRankingBytes(PageRanking ranking) {
        long sizeBytes = 0;
        for (RankedHit hit : ranking.hits()) {
            sizeBytes += ENTRY_BYTES + hit.id().size();
        }
        for (List<FacetCount> facet : ranking.counts().facets().values()) {
            for (FacetCount count : facet) {
                sizeBytes +=
                        ENTRY_BYTES + (long) Character.BYTES * count.value().getSerializedSize();
            }
        }
        return sizeBytes;
    }
}
