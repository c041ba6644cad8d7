package io.tidemark.broker.search;

import com.google.protobuf.ByteString;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.AnalyzerKind;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.Filter;
import io.tidemark.api.proto.Sort;
import io.tidemark.api.proto.TextConditions.Match;
import io.tidemark.broker.admission.LargeRequestParser;
import io.tidemark.broker.catalog.ClientVectors;
import io.tidemark.broker.catalog.CollectionTextFields;
import io.tidemark.broker.query.ParsedQuery;
import io.tidemark.broker.query.QuerySyntax;
import io.tidemark.broker.snapshot.SnapshotRequest;
import io.tidemark.query.Deadline;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A validated search with its defaults applied.
 *
 * @param searchFields sorted and distinct; empty if the request names none
 * @param textFieldMask the field mask of {@code searchFields}; valid in a result of {@link #bindCollection}
 * @param vector the client's query vector as little-endian float32 components, or empty
 */
public record SearchRequest(
        ParsedQuery parsedQuery,
        QuerySyntax syntax,
        List<String> searchFields,
        int textFieldMask,
        ByteString vector,
        SearchMode mode,
        @Nullable Filter filter,
        @Nullable Sort sort,
        Reranking reranking,
        LaneWeights weights,
        int limit,
        int rankWindow,
        boolean exact,
        ResponseOptions response,
        SnapshotRequest snapshot,
        int timeoutMs,
        OptionalLong cursorTtlMs,
        @Nullable String cursor) {

    /** Returns the query as sent. */
    public ByteString query() {
        return parsedQuery.text();
    }

    /** Returns the distinct tokens that score. */
    public List<ByteString> terms() {
        return parsedQuery.terms();
    }

    /** The built-in embedding of a document depends on all of its text fields, so {@code search_fields} rules it out. */
    boolean omitsVectorLane() {
        return !searchFields.isEmpty() && vector.isEmpty();
    }

    /** Returns true if this search is a listing unless its query has a term. */
    boolean canBeListing() {
        return syntax.match() == Match.FILTER && vector.isEmpty();
    }

    /** Runs {@code parser}, which analyzes the query and the synonyms, on a thread that suits their size. */
    <T> T runParser(String collectionName, Deadline deadline, Supplier<T> parser) {
        int size = query().size();
        for (List<String> group : syntax.synonyms()) {
            // Each word of a group is related to each other one.
            size += group.size() * group.size()
                    + group.stream().mapToInt(String::length).sum();
        }
        return LargeRequestParser.parseText(collectionName, size, deadline, parser);
    }

    /**
     * Checks this search against the collection's settings, and returns it in the collection's tokens. A listing, which has
     * neither terms nor a vector to rank by, becomes a keyword search, so that no rank window ends it. It loses its boosts, because its scores are 0.
     */
    public SearchRequest bindCollection(Collection collection) {
        ParsedQuery boundQuery = parsedQuery.applyAnalyzer(collection.getAnalyzer());
        boolean isListing = canBeListing() && boundQuery.terms().isEmpty();
        SearchMode boundMode = isListing ? SearchMode.KEYWORD : mode;
        if (!vector.isEmpty()) {
            ClientVectors.checkLength("vector", vector, collection);
        } else if (collection.getVectorDimensionCount() > 0 && boundMode != SearchMode.KEYWORD) {
            throw new TidemarkException(
                    ErrorCode.INVALID_REQUEST,
                    "'vector' is required, because collection '" + collection.getName() + "' has vector_dimensions "
                            + collection.getVectorDimensionCount() + "; pass it, or set 'mode' to keyword");
        }
        int boundMask = CollectionTextFields.computeSearchMask(searchFields, collection);
        if (omitsVectorLane()
                && boundMode != SearchMode.KEYWORD
                && (mode == SearchMode.VECTOR || weights.keyword() == 0)) {
            throw new TidemarkException(
                    ErrorCode.INVALID_REQUEST,
                    "'search_fields' needs the keyword lane, because the built-in embedding covers all text fields;"
                            + " set 'mode' to keyword, or to hybrid with a keyword weight above 0");
        }
        return new SearchRequest(
                boundQuery,
                syntax,
                searchFields,
                boundMask,
                vector,
                boundMode,
                filter,
                sort,
                isListing ? new Reranking(List.of(), reranking.collapseField()) : reranking,
                weights,
                limit,
                rankWindow,
                exact,
                response,
                snapshot,
                timeoutMs,
                cursorTtlMs,
                cursor);
    }

    SearchRequest withFilter(@Nullable Filter newFilter) {
        return copyWith(parsedQuery, newFilter, exact);
    }

    SearchRequest withExact() {
        return copyWith(parsedQuery, filter, /* isExact= */ true);
    }

    SearchRequest applyAnalyzer(AnalyzerKind analyzer) {
        return copyWith(parsedQuery.applyAnalyzer(analyzer), filter, exact);
    }

    SearchRequest applyCorrections(Map<ByteString, ByteString> corrections) {
        return copyWith(parsedQuery.applyCorrections(corrections), filter, exact);
    }

    private SearchRequest copyWith(ParsedQuery newQuery, @Nullable Filter newFilter, boolean isExact) {
        return new SearchRequest(
                newQuery,
                syntax,
                searchFields,
                textFieldMask,
                vector,
                mode,
                newFilter,
                sort,
                reranking,
                weights,
                limit,
                rankWindow,
                isExact,
                response,
                snapshot,
                timeoutMs,
                cursorTtlMs,
                cursor);
    }
}
