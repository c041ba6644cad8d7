package io.tidemark.broker.http;

import io.tidemark.api.proto.Filter;
import io.tidemark.broker.search.Aggregation;
import io.tidemark.broker.search.Boost;
import io.tidemark.broker.search.FieldSelection;
import io.tidemark.broker.search.GetRequest;
import io.tidemark.broker.search.SearchRequest;
import io.tidemark.broker.write.WriteRequest;
import io.tidemark.text.Analyzer;
import java.util.List;

/** Estimates the heap of a request's objects without their strings' contents, which {@link BodyReader} has reserved. */
public final class ParsedRequestSizes {
    /** A builder, its message, and their byte strings. */
    private static final long OPERATION_BYTES = 320;

    /** A message or a list entry, and its string. */
    private static final long VALUE_BYTES = 96;

    private static final long CONDITION_BYTES = 2 * VALUE_BYTES;

    /** A phrase keeps a byte string of 48 bytes for each word, which can be one letter and a space after normalization. */
    private static final long BYTES_PER_QUERY_BYTE = 24;

    private ParsedRequestSizes() {}

    public static long estimateWriteBytes(WriteRequest request) {
        return OPERATION_BYTES * request.operations().size();
    }

    public static long estimateGetBytes(GetRequest request) {
        return VALUE_BYTES * request.ids().size() + VALUE_BYTES * countNames(request.fields());
    }

    public static long estimateSearchBytes(SearchRequest request) {
        Filter filter = request.filter();
        Aggregation aggregation = request.response().aggregation();
        long valueCount = (long) countNames(request.response().fields())
                + request.searchFields().size()
                + aggregation.facetFields().size()
                + aggregation.facetIntervals().size();
        for (List<String> group : request.syntax().synonyms()) {
            valueCount += 1 + group.size();
        }
        long sizeBytes =
                BYTES_PER_QUERY_BYTE * (request.query().size() + Analyzer.estimateExpansionBytes(request.query()))
                        + VALUE_BYTES * valueCount
                        + (filter == null ? 0 : estimateFilterBytes(filter));
        for (Boost boost : request.reranking().boosts()) {
            sizeBytes += switch (boost) {
                case Boost.Decay _ -> VALUE_BYTES;
                case Boost.Conditional conditional -> estimateFilterBytes(conditional.filter());
            };
        }
        return sizeBytes;
    }

    private static int countNames(FieldSelection fields) {
        return fields.textNames().size() + fields.attributeNames().size();
    }

    private static long estimateFilterBytes(Filter filter) {
        long operandBytes = switch (filter.getKindCase()) {
            case IN -> VALUE_BYTES * filter.getIn().getValuesCount();

            case AND -> estimateChildrenBytes(filter.getAnd());
            case OR -> estimateChildrenBytes(filter.getOr());
            case NOT -> estimateFilterBytes(filter.getNot());
            case RANGE, STRING_RANGE, EXISTS, KIND_NOT_SET -> 0;
        };
        return CONDITION_BYTES + operandBytes;
    }

    private static long estimateChildrenBytes(Filter.Children children) {
        return children.getFiltersList().stream()
                .mapToLong(ParsedRequestSizes::estimateFilterBytes)
                .sum();
    }
}
