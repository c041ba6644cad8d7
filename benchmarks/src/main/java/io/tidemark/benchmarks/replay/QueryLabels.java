package io.tidemark.benchmarks.replay;

import io.tidemark.client.Filter;
import io.tidemark.client.SearchRequest;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The groups under which a query is reported.
 *
 * @param queryClass mode, length and whether it is filtered, such as {@code hybrid/short/filtered}
 * @param filterFields the fields that its filter reads, which stand in for its selectivity
 * @param tenantSize the order of magnitude of its collection's document count
 */
public record QueryLabels(String collection, String queryClass, String filterFields, String tenantSize) {
    public static final String READ_YOUR_WRITE = "read_your_write";
    public static final String NEXT_PAGE = "next_page";

    private static final int MAX_SHORT_WORD_COUNT = 8;

    public static QueryLabels of(String collection, SearchRequest request, long documentCount) {
        long wordCount =
                request.query().strip().chars().filter(Character::isWhitespace).count() + 1;
        String length = wordCount == 1 ? "word" : wordCount <= MAX_SHORT_WORD_COUNT ? "short" : "paragraph";
        Filter filter = request.filter();
        return new QueryLabels(
                collection,
                request.mode().getJsonName() + "/" + length + (filter == null ? "/unfiltered" : "/filtered"),
                filter == null ? "none" : listFields(filter).distinct().sorted().collect(Collectors.joining("+")),
                "1e" + (Long.toString(documentCount).length() - 1));
    }

    public QueryLabels withQueryClass(String queryClass) {
        return new QueryLabels(collection, queryClass, filterFields, tenantSize);
    }

    /** Returns the names of the three groups, each with its dimension as a prefix. */
    public List<String> listGroups() {
        return List.of("class:" + queryClass, "filter:" + filterFields, "tenant_size:" + tenantSize);
    }

    private static Stream<String> listFields(Filter filter) {
        return switch (filter) {
            case Filter.Equal equal -> Stream.of(equal.field());
            case Filter.In in -> Stream.of(in.field());
            case Filter.Exists exists -> Stream.of(exists.field());
            case Filter.Range range -> Stream.of(range.field());
            case Filter.And and -> and.and().stream().flatMap(QueryLabels::listFields);
            case Filter.Or or -> or.or().stream().flatMap(QueryLabels::listFields);
            case Filter.Not not -> listFields(not.not());
        };
    }
}
