package io.tidemark.broker.search;

import com.google.protobuf.ByteString;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.Filter;
import io.tidemark.api.proto.Sort;
import io.tidemark.api.proto.TextConditions.Match;
import io.tidemark.broker.catalog.ClientVectors;
import io.tidemark.broker.query.ParsedQuery;
import io.tidemark.broker.query.QuerySyntax;
import io.tidemark.broker.snapshot.SnapshotRequest;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * A validated search with its defaults applied.
 *
 * @param vector the client's query vector as little-endian float32 components, or empty
 */
public record SearchRequest(
        ParsedQuery parsedQuery,
        QuerySyntax syntax,
        ByteString vector,
        SearchMode mode,
        @Nullable Filter filter,
        @Nullable Sort sort,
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

    /**
     * Checks this search against the collection's settings, and returns it in the collection's tokens. A listing, which has
     * neither terms nor a vector to rank by, becomes a keyword search, so that no rank window ends it.
     */
    public SearchRequest bindCollection(Collection collection) {
        ParsedQuery boundQuery = parsedQuery.applyAnalyzer(collection.getAnalyzer());
        boolean isListing = syntax.match() == Match.FILTER && boundQuery.terms().isEmpty() && vector.isEmpty();
        SearchMode boundMode = isListing ? SearchMode.KEYWORD : mode;
        if (!vector.isEmpty()) {
            ClientVectors.checkLength("vector", vector, collection);
        } else if (collection.getVectorDimensionCount() > 0 && boundMode != SearchMode.KEYWORD) {
            throw new TidemarkException(
                    ErrorCode.INVALID_REQUEST,
                    "'vector' is required, because collection '" + collection.getName() + "' has vector_dimensions "
                            + collection.getVectorDimensionCount() + "; pass it, or set 'mode' to keyword");
        }
        return new SearchRequest(
                boundQuery,
                syntax,
                vector,
                boundMode,
                filter,
                sort,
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
}
