package io.tidemark.benchmarks.peer;

import io.tidemark.client.Document;
import io.tidemark.client.Filter;
import io.tidemark.client.Json;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.lucene.util.VectorUtil;
import org.jspecify.annotations.Nullable;

/**
 * Formats the JSON bodies for OpenSearch.
 *
 * @param isAscii whether all loaded text is ASCII, for which a faster tokenizer finds the same words as Tidemark's
 */
record OpenSearchRequests(PeerSettings settings, RepeatedTexts repeatedTexts, boolean isAscii) {
    /** The repeated texts that a query considers. A filter lowers the last hit's score, so more can reach it. */
    private static final int UNFILTERED_TEXT_COUNT = 4;

    private static final int FILTERED_TEXT_COUNT = 24;

    /** The Maven package of the k-NN plugin lacks the native Faiss library, so the engine is Lucene. */
    String formatIndexDefinition() {
        return """
                {"settings": {"number_of_shards": 1, "number_of_replicas": 0, "replication.type": "%s",
                  "refresh_interval": -1, "knn": true, "knn.derived_source.enabled": false,
                  "merge_on_flush.enabled": false, "translog.durability": "request",
                  "translog.flush_threshold_size": "2gb", "merge.scheduler.auto_throttle": false,
                  "analysis": {
                    "tokenizer": {"words": {"type": "char_group", "tokenize_on_chars": ["whitespace", "punctuation", "symbol"]}},
                    "analyzer": {"words": {"tokenizer": "words", "filter": ["lowercase", "asciifolding"]},
                      "multilingual": {"tokenizer": "standard",
                        "filter": ["cjk_width", "lowercase", "decimal_digit", "asciifolding", "cjk_bigram"]}}}},
                 "mappings": {"_source": {"includes": ["text", "attributes", "visible_ts"]},
                  "dynamic_templates": [{"integers": {"path_match": "integers.*", "mapping": {"type": "long"}}}],
                  "properties": {
                    "number": {"type": "integer", "index": false},
                    "visible_ts": {"type": "long", "index": false, "doc_values": false},
                    "attributes": {"type": "object", "enabled": false},
                    "terms": {"type": "keyword", "doc_values": false},
                    "text": {"type": "text", "analyzer": "%s", "index_options": "freqs"},
                    "vector": {"type": "knn_vector", "dimension": 64, "data_type": "%s",
                      "method": {"name": "hnsw", "engine": "lucene", "space_type": "%s",
                        "parameters": {"m": %d, "ef_construction": %d}}}}}}
                """.formatted(
                        settings.getString("index.replication"),
                        isAscii ? "words" : "multilingual",
                        settings.getString("index.vector_type"),
                        getSpaceType(),
                        settings.getInteger("index.m"),
                        settings.getInteger("index.ef_construction"));
    }

    private boolean usesBytes() {
        return settings.getString("index.vector_type").equals("byte");
    }

    private String getSpaceType() {
        return usesBytes() ? "cosinesimil" : "innerproduct";
    }

    private List<? extends Number> embedText(String text) {
        List<Integer> vector = PeerFields.embedText(text);
        return usesBytes() ? vector : PeerFields.normalizeVector(vector);
    }

    /** The k-NN plugin's mapping from similarity to score. */
    private float toScore(float cosine) {
        return usesBytes() ? Math.max(0, (1 + cosine) / 2) : VectorUtil.scaleMaxInnerProductScore(cosine);
    }

    float toCosine(float score) {
        return usesBytes() ? 2 * score - 1 : score >= 1 ? score - 1 : 1 - 1 / score;
    }

    String formatBulk(List<PeerDatabase.Change> changes) {
        StringBuilder body = new StringBuilder();
        for (PeerDatabase.Change change : changes) {
            Document document = change.document();
            body.append(document == null ? "{\"delete\"" : "{\"index\"")
                    .append(":{\"_id\":\"")
                    .append(change.number())
                    .append("\"}}\n");
            if (document != null) {
                body.append(formatDocument(change, document)).append('\n');
            }
        }
        return body.toString();
    }

    private String formatDocument(PeerDatabase.Change change, Document document) {
        Map<String, Object> integers = new HashMap<>(document.attributes());
        integers.values().removeIf(value -> !(value instanceof Long));
        List<String> terms = new ArrayList<>(PeerFields.listTerms(change.collection(), document));
        Map<String, Object> fields = new HashMap<>(Map.of(
                "number", change.number(),
                "text", document.text(),
                "attributes", document.attributes(),
                "terms", terms,
                "integers", integers));
        List<? extends Number> vector = embedText(document.text());
        String repeatedTerm = repeatedTexts.findTerm(document.text());
        if (repeatedTerm != null) {
            terms.add(repeatedTerm);
        } else if (!vector.isEmpty()) {
            fields.put("vector", vector);
        }
        return Json.MAPPER.writeValueAsString(fields);
    }

    Map<String, ?> createKeywordQuery(PeerDatabase.Query query) {
        String tokens = String.join(
                " ",
                isAscii
                        ? PeerFields.listDistinctTokens(query.text())
                        : Stream.of(query.text().split(" ", -1)).distinct().toList());
        Map<String, ?> match = Map.of("match", Map.of("text", tokens));
        return query.filter() == null
                ? match
                : Map.of("bool", Map.of("must", match, "filter", translateFilter(query.filter())));
    }

    Map<String, ?> createVectorQuery(PeerDatabase.Query query) {
        List<? extends Number> vector = embedText(query.text());
        if (vector.isEmpty()) {
            return Map.of("match_none", Map.of());
        }
        int textCount = query.filter() == null ? UNFILTERED_TEXT_COUNT : FILTERED_TEXT_COUNT;
        List<?> repeats = repeatedTexts.listNearestTerms(query.text(), textCount).stream()
                .map(text -> Map.of(
                        "constant_score",
                        Map.of(
                                "filter",
                                Map.of("term", Map.of("terms", text.term())),
                                "boost",
                                toScore(text.cosine()))))
                .toList();
        Map<String, ?> repeatQuery = Map.of(
                "bool",
                Map.of("should", repeats, "minimum_should_match", 1, "filter", translateFilter(query.filter())));
        return Map.of("bool", Map.of("should", List.of(createNeighbourQuery(query, vector), repeatQuery)));
    }

    private Map<String, ?> createNeighbourQuery(PeerDatabase.Query query, List<? extends Number> vector) {
        if (query.effort() == PeerDatabase.EXACT_EFFORT) {
            Map<String, ?> parameters = Map.of("field", "vector", "query_value", vector, "space_type", getSpaceType());
            Map<String, ?> script = Map.of("lang", "knn", "source", "knn_score", "params", parameters);
            Map<String, ?> candidates = Map.of("bool", Map.of("filter", translateFilter(query.filter())));
            return Map.of("script_score", Map.of("query", candidates, "script", script));
        }
        Map<String, Object> search = new HashMap<>(
                Map.of("vector", vector, "k", query.depth(), "method_parameters", Map.of("ef_search", query.effort())));
        if (query.filter() != null) {
            search.put("filter", translateFilter(query.filter()));
        }
        return Map.of("knn", Map.of("vector", search));
    }

    /** Returns one search of an {@code _msearch} body. It reads no stored field and counts no hits. */
    static String formatLane(Map<String, ?> query, int depth, String preference) {
        Map<String, ?> search = Map.of(
                "query",
                query,
                "size",
                depth,
                "track_total_hits",
                false,
                "stored_fields",
                "_none_",
                "docvalue_fields",
                List.of("number"));
        return "{\"preference\":\"" + preference + "\"}\n" + Json.MAPPER.writeValueAsString(search) + "\n";
    }

    static Map<String, ?> translateFilter(@Nullable Filter filter) {
        return switch (filter) {
            case null -> Map.of("match_all", Map.of());
            case Filter.Equal equal ->
                Map.of("term", Map.of("terms", PeerFields.formatTerm(equal.field(), equal.eq())));
            case Filter.In in ->
                Map.of(
                        "terms",
                        Map.of(
                                "terms",
                                in.in().stream()
                                        .map(value -> PeerFields.formatTerm(in.field(), value))
                                        .toList()));
            case Filter.Range range -> {
                Map<?, ?> bounds = Json.MAPPER.convertValue(range, Map.class);
                bounds.keySet().removeIf("field"::equals);
                yield Map.of("range", Map.of("integers." + range.field(), bounds));
            }
            case Filter.Exists _ ->
                throw new IllegalArgumentException("The OpenSearch peer does not translate the filter " + filter);
            case Filter.And and -> Map.of("bool", Map.of("filter", translateFilters(and.and())));
            case Filter.Or or -> Map.of("bool", Map.of("should", translateFilters(or.or()), "minimum_should_match", 1));
            case Filter.Not not -> Map.of("bool", Map.of("must_not", translateFilter(not.not())));
        };
    }

    private static List<?> translateFilters(List<Filter> filters) {
        return filters.stream().map(OpenSearchRequests::translateFilter).toList();
    }
}
