package io.tidemark.client;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_DEFAULT;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A search, whose fields docs/search.md describes. Null fields take the server's defaults. Start with {@link #of} and refine
 * with the with-methods.
 */
public record SearchRequest(
        String query,
        SearchMode mode,
        @Nullable Filter filter,
        int limit,
        @Nullable Integer rankWindow,
        boolean exact,
        @Nullable Long minTs,
        @Nullable Long snapshotTs,
        @Nullable Integer timeoutMs,
        @Nullable Long cursorTtlMs,
        @Nullable String cursor,
        @Nullable DenseVector vector,
        @Nullable MatchMode match,
        @JsonInclude(NON_DEFAULT) boolean phrases,
        @JsonInclude(NON_DEFAULT) boolean exclusions,
        @JsonInclude(NON_DEFAULT) boolean prefix,
        @JsonInclude(NON_DEFAULT) boolean count,
        @Nullable List<Facet> facets,
        @Nullable Integer facetLimit,
        @Nullable Sort sort,
        @Nullable LaneWeights weights,
        @Nullable List<String> fields,
        @Nullable HighlightOptions highlight,
        @JsonInclude(NON_DEFAULT) boolean explain,
        @Nullable List<String> searchFields,
        @JsonInclude(NON_DEFAULT) boolean typos,
        @Nullable List<List<String>> synonyms,
        @Nullable List<Boost> boosts,
        @Nullable String collapse) {
    public static final int DEFAULT_LIMIT = 10;

    public SearchRequest {
        facets = facets == null ? null : List.copyOf(facets);
        fields = fields == null ? null : List.copyOf(fields);
        searchFields = searchFields == null ? null : List.copyOf(searchFields);
        synonyms = synonyms == null ? null : synonyms.stream().map(List::copyOf).toList();
        boosts = boosts == null ? null : List.copyOf(boosts);
    }

    public SearchRequest(
            String query,
            SearchMode mode,
            @Nullable Filter filter,
            int limit,
            @Nullable Integer rankWindow,
            boolean exact,
            @Nullable Long minTs,
            @Nullable Long snapshotTs,
            @Nullable Integer timeoutMs,
            @Nullable Long cursorTtlMs,
            @Nullable String cursor) {
        this(
                query,
                mode,
                filter,
                limit,
                rankWindow,
                exact,
                minTs,
                snapshotTs,
                timeoutMs,
                cursorTtlMs,
                cursor,
                null,
                null,
                false,
                false,
                false,
                false,
                null,
                null,
                null,
                null,
                null,
                null,
                false,
                null,
                false,
                null,
                null,
                null);
    }

    /** Returns a hybrid search for the top ten hits. */
    public static SearchRequest of(String query) {
        return new SearchRequest(
                query, SearchMode.HYBRID, null, DEFAULT_LIMIT, null, false, null, null, null, null, null);
    }

    /** Returns a vector search for the top ten hits, in a collection with {@code vector_dimensions}. */
    public static SearchRequest ofVector(DenseVector vector) {
        return of("").withMode(SearchMode.VECTOR).withVector(vector);
    }

    public SearchRequest withMode(SearchMode mode) {
        return copyWith(copy -> copy.mode = mode);
    }

    public SearchRequest withFilter(@Nullable Filter filter) {
        return copyWith(copy -> copy.filter = filter);
    }

    public SearchRequest withLimit(int limit) {
        return copyWith(copy -> copy.limit = limit);
    }

    public SearchRequest withRankWindow(int rankWindow) {
        return copyWith(copy -> copy.rankWindow = rankWindow);
    }

    public SearchRequest withExact(boolean exact) {
        return copyWith(copy -> copy.exact = exact);
    }

    public SearchRequest withMinTs(long minTs) {
        return copyWith(copy -> copy.minTs = minTs);
    }

    public SearchRequest withSnapshotTs(long snapshotTs) {
        return copyWith(copy -> copy.snapshotTs = snapshotTs);
    }

    public SearchRequest withTimeoutMs(int timeoutMs) {
        return copyWith(copy -> copy.timeoutMs = timeoutMs);
    }

    public SearchRequest withCursorTtlMs(long cursorTtlMs) {
        return copyWith(copy -> copy.cursorTtlMs = cursorTtlMs);
    }

    public SearchRequest withCursor(@Nullable String cursor) {
        return copyWith(copy -> copy.cursor = cursor);
    }

    public SearchRequest withVector(@Nullable DenseVector vector) {
        return copyWith(copy -> copy.vector = vector);
    }

    public SearchRequest withMatch(@Nullable MatchMode match) {
        return copyWith(copy -> copy.match = match);
    }

    public SearchRequest withPhrases(boolean phrases) {
        return copyWith(copy -> copy.phrases = phrases);
    }

    public SearchRequest withExclusions(boolean exclusions) {
        return copyWith(copy -> copy.exclusions = exclusions);
    }

    public SearchRequest withPrefix(boolean prefix) {
        return copyWith(copy -> copy.prefix = prefix);
    }

    public SearchRequest withCount(boolean count) {
        return copyWith(copy -> copy.count = count);
    }

    public SearchRequest withFacets(@Nullable List<String> facets) {
        return copyWith(copy -> copy.facets = facets == null
                ? null
                : facets.stream().map(field -> new Facet(field, null)).toList());
    }

    /** Adds a facet to those of this request. */
    public SearchRequest plusFacet(Facet facet) {
        return copyWith(copy -> copy.facets = facets == null
                ? List.of(facet)
                : Stream.concat(facets.stream(), Stream.of(facet)).toList());
    }

    public SearchRequest withFacetLimit(int facetLimit) {
        return copyWith(copy -> copy.facetLimit = facetLimit);
    }

    /** A sort also selects keyword mode, the only one that supports it. */
    public SearchRequest withSort(@Nullable Sort sort) {
        return copyWith(copy -> {
            copy.sort = sort;
            copy.mode = sort == null ? mode : SearchMode.KEYWORD;
        });
    }

    public SearchRequest withWeights(@Nullable LaneWeights weights) {
        return copyWith(copy -> copy.weights = weights);
    }

    public SearchRequest withFields(@Nullable List<String> fields) {
        return copyWith(copy -> copy.fields = fields);
    }

    public SearchRequest withHighlight(@Nullable HighlightOptions highlight) {
        return copyWith(copy -> copy.highlight = highlight);
    }

    public SearchRequest withExplain(boolean explain) {
        return copyWith(copy -> copy.explain = explain);
    }

    /** Searches and returns only these text fields; null selects all. */
    public SearchRequest withSearchFields(@Nullable List<String> searchFields) {
        return copyWith(copy -> copy.searchFields = searchFields);
    }

    /** Replaces each word that no document has by the most frequent similar one. */
    public SearchRequest withTypos(boolean typos) {
        return copyWith(copy -> copy.typos = typos);
    }

    /** A query word also matches the other words of its groups. */
    public SearchRequest withSynonyms(@Nullable List<List<String>> synonyms) {
        return copyWith(copy -> copy.synonyms = synonyms);
    }

    public SearchRequest withBoosts(@Nullable List<Boost> boosts) {
        return copyWith(copy -> copy.boosts = boosts);
    }

    /** Returns only the best hit for each value of this attribute. */
    public SearchRequest withCollapse(@Nullable String collapse) {
        return copyWith(copy -> copy.collapse = collapse);
    }

    private SearchRequest copyWith(Consumer<MutableCopy> change) {
        MutableCopy copy = new MutableCopy();
        change.accept(copy);
        return new SearchRequest(
                query,
                copy.mode,
                copy.filter,
                copy.limit,
                copy.rankWindow,
                copy.exact,
                copy.minTs,
                copy.snapshotTs,
                copy.timeoutMs,
                copy.cursorTtlMs,
                copy.cursor,
                copy.vector,
                copy.match,
                copy.phrases,
                copy.exclusions,
                copy.prefix,
                copy.count,
                copy.facets,
                copy.facetLimit,
                copy.sort,
                copy.weights,
                copy.fields,
                copy.highlight,
                copy.explain,
                copy.searchFields,
                copy.typos,
                copy.synonyms,
                copy.boosts,
                copy.collapse);
    }

    private final class MutableCopy {
        SearchMode mode = mode();

        @Nullable
        Filter filter = filter();

        int limit = limit();

        @Nullable
        Integer rankWindow = rankWindow();

        boolean exact = exact();

        @Nullable
        Long minTs = minTs();

        @Nullable
        Long snapshotTs = snapshotTs();

        @Nullable
        Integer timeoutMs = timeoutMs();

        @Nullable
        Long cursorTtlMs = cursorTtlMs();

        @Nullable
        String cursor = cursor();

        @Nullable
        DenseVector vector = vector();

        @Nullable
        MatchMode match = match();

        boolean phrases = phrases();
        boolean exclusions = exclusions();
        boolean prefix = prefix();
        boolean count = count();

        @Nullable
        List<Facet> facets = facets();

        @Nullable
        Integer facetLimit = facetLimit();

        @Nullable
        Sort sort = sort();

        @Nullable
        LaneWeights weights = weights();

        @Nullable
        List<String> fields = fields();

        @Nullable
        HighlightOptions highlight = highlight();

        boolean explain = explain();

        @Nullable
        List<String> searchFields = searchFields();

        boolean typos = typos();

        @Nullable
        List<List<String>> synonyms = synonyms();

        @Nullable
        List<Boost> boosts = boosts();

        @Nullable
        String collapse = collapse();
    }
}
