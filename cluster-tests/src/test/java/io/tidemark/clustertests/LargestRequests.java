package io.tidemark.clustertests;

import static java.util.Map.entry;

import com.google.common.base.Strings;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import io.tidemark.api.Limits;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Valid requests that together have every field at its limit. {@link LimitsTest} sends them, and {@link LargestRequestsTest} checks that. */
final class LargestRequests {
    /** A string without a limit of its own fills most of a request. */
    static final int UNLIMITED_STRING_BYTES = Limits.MAX_REQUEST_BYTES - (1 << 20);

    static final int MAX_CONDITION_COUNT = 50_000;
    static final int MAX_SYNONYM_BYTES = 256;
    static final int MAX_FACET_COUNT = 16;
    static final int MAX_SELECTED_FIELD_COUNT = 1_000;
    static final String ATTRIBUTE_PREFIX = "attributes.";

    private static final long MAX_TIMESTAMP = (1L << 53) - 1;
    private static final int DOCUMENT_COUNT = 1_100;
    private static final int DOCUMENTS_PER_WRITE = 50;
    private static final int MAX_WEIGHT = 1_000;

    record Request(String operationId, Map<String, ?> body) {}

    private LargestRequests() {}

    /** Returns the requests for a collection with text fields and vectors, in order. The first creates it. */
    static List<Request> listOptionRequests() {
        List<String> textFields = createList(Limits.MAX_TEXT_FIELD_COUNT, LargestRequests::getTextFieldName);
        List<Integer> vector = createList(Limits.MAX_VECTOR_DIMENSION_COUNT, index -> index % 7);
        Map<String, ?> settings = Map.of(
                "partitions",
                8,
                "analyzer",
                "multilingual_english",
                "analyzer_revision",
                2,
                "version_unit",
                "microseconds",
                "text_fields",
                createMap(textFields, _ -> Limits.MAX_TEXT_FIELD_WEIGHT),
                "vector_dimensions",
                vector.size());
        List<?> documents = createList(
                DOCUMENT_COUNT,
                id -> Map.of(
                        "id",
                        "d" + id,
                        "texts",
                        createMap(textFields, field -> "kettle " + getQueryWord(id + field)),
                        "attributes",
                        createMap(createList(MAX_FACET_COUNT, LargestRequests::getAttributeName), _ -> id),
                        "vector",
                        vector));
        Map<String, ?> longestDocument = Map.of(
                "id",
                "longest",
                "texts",
                Map.of(textFields.getFirst(), "refund a kettle ".repeat(Limits.MAX_TEXT_BYTES / 16)),
                "version",
                Long.MAX_VALUE);
        List<String> fields = createList(MAX_SELECTED_FIELD_COUNT, name -> ATTRIBUTE_PREFIX + getAttributeName(name));
        Map<String, ?> keywordOptions = createKeywordOptions(textFields, fields);
        Map<String, ?> reranking =
                Map.of("boosts", createList(16, LargestRequests::createBoost), "collapse", getAttributeName(0));
        Map<String, ?> vectorOptions = Map.of("vector", vector, "exact", true);
        Map<String, ?> hybridOptions =
                Map.of("mode", "hybrid", "weights", Map.of("keyword", MAX_WEIGHT, "vector", MAX_WEIGHT));
        List<?> sortKeys = createList(3, key -> Map.of("field", getAttributeName(key), "order", "asc"));
        List<Request> requests = Lists.newArrayList(new Request("create_collection", settings));
        Lists.partition(documents, DOCUMENTS_PER_WRITE)
                .forEach(upserts -> requests.add(
                        createRequest("write", Map.of("upserts", upserts, "commit_deadline_ts", MAX_TIMESTAMP))));
        Collections.addAll(
                requests,
                createRequest(
                        "write",
                        Map.of(
                                "upserts",
                                List.of(longestDocument),
                                "patches",
                                List.of(Map.of("id", "d0", "vector", vector)))),
                createRequest("search", keywordOptions, reranking, Map.of("mode", "keyword")),
                createRequest("search", keywordOptions, reranking, vectorOptions, hybridOptions),
                createRequest("search", keywordOptions, Map.of("sort", sortKeys)),
                createRequest(
                        "search", reranking, vectorOptions, Map.of("mode", "vector", "limit", Limits.MAX_HIT_COUNT)),
                createRequest("get", Map.of("ids", List.of("d0", "longest"), "fields", fields)));
        return requests;
    }

    /** As {@link #listOptionRequests}, for a collection with the default settings. */
    static List<Request> listDocumentRequests() {
        List<String> ids = createList(Limits.MAX_OPERATION_COUNT, id -> padNumber(id, Limits.MAX_ID_BYTES));
        String longestString = "x".repeat(UNLIMITED_STRING_BYTES);
        String name = getAttributeName(0);
        List<?> largeDocuments = List.of(
                Map.of("id", "text", "text", "refund a kettle ".repeat(Limits.MAX_TEXT_BYTES / 16)),
                createDocument(
                        "widest",
                        createMap(
                                createList(Limits.MAX_ATTRIBUTE_COUNT, LargestRequests::getAttributeName), _ -> true)),
                createDocument("strings", Map.of(name, createList(Limits.MAX_ARRAY_ELEMENT_COUNT, String::valueOf))),
                createDocument(
                        "integers",
                        Map.of(name, createList(Limits.MAX_ARRAY_ELEMENT_COUNT, index -> Long.MAX_VALUE - index))),
                createDocument("decimal", Map.of(name, Double.MAX_VALUE)));
        List<?> conditions = Collections.nCopies(MAX_CONDITION_COUNT - 1, Map.of("and", List.of()));
        return List.of(
                new Request("create_collection", Map.of()),
                createRequest(
                        "write",
                        Map.of("upserts", createList(ids.size(), id -> createDocument(ids.get(id), Map.of())))),
                createRequest(
                        "write",
                        Map.of(
                                "patches",
                                createList(
                                        ids.size(),
                                        id -> Map.of(
                                                "id",
                                                ids.get(id),
                                                "attributes",
                                                Map.of("n", id),
                                                "if_commit_ts",
                                                MAX_TIMESTAMP)))),
                createRequest("write", Map.of("upserts", largeDocuments)),
                createRequest(
                        "write", Map.of("upserts", List.of(createDocument("string", Map.of(name, longestString))))),
                createRequest(
                        "write",
                        Map.of("upserts", List.of(createDocument("element", Map.of(name, List.of(longestString)))))),
                createFilterSearch(Map.of("field", name, "eq", longestString)),
                createFilterSearch(Map.of("field", name, "gte", longestString, "lt", "y")),
                createFilterSearch(Map.of("not", Map.of("field", name, "gt", 0.5, "lte", Long.MAX_VALUE))),
                createFilterSearch(
                        Map.of("field", name, "in", createList(Limits.MAX_FILTER_VALUE_COUNT, String::valueOf))),
                createFilterSearch(Map.of("and", conditions)),
                createFilterSearch(Map.of("or", conditions)),
                createRequest("get", Map.of("ids", ids)),
                createRequest("scan", Map.of("limit", Limits.MAX_OPERATION_COUNT)),
                createRequest(
                        "write",
                        Map.of(
                                "deletes",
                                createList(
                                        ids.size(),
                                        id -> id % 2 == 0
                                                ? Map.of("id", ids.get(id), "version", Long.MAX_VALUE)
                                                : Map.of("id", ids.get(id), "if_commit_ts", MAX_TIMESTAMP)))));
    }

    private static Map<String, ?> createKeywordOptions(List<String> textFields, List<String> fields) {
        // The last words are a phrase that no document has, and a prefix.
        String query = IntStream.range(0, Limits.MAX_QUERY_TOKEN_COUNT - 3)
                .mapToObj(LargestRequests::getQueryWord)
                .collect(Collectors.joining(" ", "", " -\"no refund\" kettl"));
        List<?> synonyms = createList(
                1_000,
                group -> createList(
                        32,
                        word -> word == 0
                                ? getQueryWord(group)
                                : Strings.padEnd(getQueryWord(group * 32 + word), MAX_SYNONYM_BYTES, 'z')));
        List<?> facets = createList(
                MAX_FACET_COUNT,
                name -> name % 2 == 0
                        ? getAttributeName(name)
                        : Map.of("field", getAttributeName(name), "interval", 1));
        return Map.ofEntries(
                entry("query", Strings.padStart(query, Limits.MAX_QUERY_BYTES, ' ')),
                entry("match", "any"),
                entry("phrases", true),
                entry("exclusions", true),
                entry("prefix", true),
                entry("typos", true),
                entry("synonyms", synonyms),
                entry("search_fields", textFields),
                entry("filter", Map.of("field", getAttributeName(0), "exists", true)),
                entry("limit", Limits.MAX_HIT_COUNT),
                entry("rank_window", Limits.MAX_HIT_COUNT),
                entry("count", true),
                entry("facets", facets),
                entry("facet_limit", 1_000),
                entry("fields", fields),
                entry("highlight", Map.of("snippet_count", 20, "snippet_length", 2_000)),
                entry("explain", true),
                entry("cursor_ttl_ms", 31_536_000_000L));
    }

    private static Map<String, ?> createBoost(int index) {
        String name = getAttributeName(index);
        return index % 2 == 0
                ? Map.of("field", name, "origin", 0, "half_life", 100, "weight", MAX_WEIGHT)
                : Map.of(
                        "filter",
                        Map.of("field", name, "in", createList(Limits.MAX_FILTER_VALUE_COUNT / 8, value -> value)));
    }

    private static Request createFilterSearch(Map<String, ?> filter) {
        return createRequest(
                "search", Map.of("query", "kettle", "filter", filter, "highlight", true, "fields", List.of("text")));
    }

    @SafeVarargs
    private static Request createRequest(String operationId, Map<String, ?>... parts) {
        ImmutableMap.Builder<String, Object> body = ImmutableMap.builder();
        for (Map<String, ?> part : parts) {
            body.putAll(part);
        }
        return new Request(
                operationId, body.put("timeout_ms", Limits.MAX_TIMEOUT_MS).buildOrThrow());
    }

    private static Map<String, ?> createDocument(String id, Map<String, ?> attributes) {
        return Map.of("id", id, "text", "kettle", "attributes", attributes);
    }

    /** Returns a word of lower-case letters, which is one token. */
    private static String getQueryWord(int number) {
        return Integer.toString(number)
                .chars()
                .mapToObj(digit -> Character.toString('a' + digit - '0').repeat(3))
                .collect(Collectors.joining("", "word", "x"));
    }

    private static String getTextFieldName(int number) {
        return "f" + padNumber(number, Limits.MAX_TEXT_FIELD_NAME_BYTES - 1);
    }

    private static String getAttributeName(int number) {
        return padNumber(number, Limits.MAX_ATTRIBUTE_NAME_BYTES);
    }

    private static Map<String, ?> createMap(List<String> keys, IntFunction<?> valueFactory) {
        return IntStream.range(0, keys.size()).boxed().collect(Collectors.toMap(keys::get, valueFactory::apply));
    }

    static String padNumber(int number, int length) {
        return Strings.padStart(Integer.toString(number), length, '0');
    }

    static <T> List<T> createList(int count, IntFunction<T> factory) {
        return IntStream.range(0, count).mapToObj(factory).toList();
    }
}
