package io.tidemark.client;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.annotation.JsonDeserialize;

/**
 * One page of hits at one snapshot. {@code matchCount}, {@code facets} and {@code explain} are null unless requested.
 *
 * @param nextCursor null on the last page
 * @param windowExhausted whether this is the last page although more documents match than the ranking covers
 * @param unknownFields the attributes that the search names and no document has at the snapshot
 * @param corrections the replacement of each word that {@code typos} corrected
 * @param omitsMatches whether this approximate vector search has noticed a match that is on none of its pages
 */
public record SearchResponse(
        long snapshotTs,
        long manifestVersion,
        @Nullable String nextCursor,
        List<Hit> hits,
        boolean windowExhausted,
        @Nullable Long matchCount,
        @Nullable Map<String, List<FacetCount>> facets,
        @Nullable Explanation explain,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> unknownFields,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> corrections,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean omitsMatches) {

    @JsonCreator
    public SearchResponse {
        unknownFields = Objects.requireNonNullElse(unknownFields, List.of());
        corrections = Objects.requireNonNullElse(corrections, Map.of());
    }

    public SearchResponse(
            long snapshotTs,
            long manifestVersion,
            @Nullable String nextCursor,
            List<Hit> hits,
            boolean windowExhausted,
            @Nullable Long matchCount,
            @Nullable Map<String, List<FacetCount>> facets,
            @Nullable Explanation explain,
            List<String> unknownFields,
            Map<String, String> corrections) {
        this(
                snapshotTs,
                manifestVersion,
                nextCursor,
                hits,
                windowExhausted,
                matchCount,
                facets,
                explain,
                unknownFields,
                corrections,
                false);
    }

    public SearchResponse(
            long snapshotTs,
            long manifestVersion,
            @Nullable String nextCursor,
            List<Hit> hits,
            boolean windowExhausted,
            @Nullable Long matchCount,
            @Nullable Map<String, List<FacetCount>> facets,
            @Nullable Explanation explain,
            List<String> unknownFields) {
        this(
                snapshotTs,
                manifestVersion,
                nextCursor,
                hits,
                windowExhausted,
                matchCount,
                facets,
                explain,
                unknownFields,
                Map.of());
    }

    public SearchResponse(
            long snapshotTs,
            long manifestVersion,
            @Nullable String nextCursor,
            List<Hit> hits,
            boolean windowExhausted) {
        this(snapshotTs, manifestVersion, nextCursor, hits, windowExhausted, null, null, null, List.of());
    }

    /**
     * The number of matches that have {@code value}: a String, a Long, a Double or a Boolean, or a BigDecimal for an
     * interval's bound that is no float64.
     */
    public record FacetCount(
            @JsonDeserialize(using = FacetValueDeserializer.class)
            Object value,

            long count) {
        public FacetCount {
            value = Attributes.normalizeValue(value);
        }
    }

    /** The collection's BM25 statistics, and the milliseconds that each stage took. */
    public record Explanation(long documentCount, double averageLength, Map<String, Double> stagesMs) {}
}
