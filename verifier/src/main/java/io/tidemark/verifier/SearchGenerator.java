package io.tidemark.verifier;

import io.tidemark.client.Boost;
import io.tidemark.client.Facet;
import io.tidemark.client.Filter;
import io.tidemark.client.HighlightOptions;
import io.tidemark.client.LaneWeights;
import io.tidemark.client.MatchMode;
import io.tidemark.client.SearchMode;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.Sort;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One client's random searches. Half use no optional feature, because the servers have separate paths for those. */
record SearchGenerator(RandomValues values) {
    private static final int MAX_QUERY_LENGTH = 400;
    private static final List<String> FIELDS =
            List.of("text", "attributes", "attributes.status", "attributes.mixed", "attributes.missing");
    private static final List<Double> WEIGHTS = List.of(0.3, 1.0, 2.0, 1000.0);
    private static final List<String> ATTRIBUTES =
            List.of("priority", "updated", "status", "tags", "mixed", "amount", "sparse", "missing");
    private static final List<Object> STRING_BOUNDS =
            List.of("", "1", "a".repeat(64), "a".repeat(70) + "b", "a".repeat(71), "b", "open", "tag-2", "ｚ");
    private static final List<List<String>> SYNONYMS = List.of(
            List.of("w1", "W7", "absent"),
            List.of("w2", "w1"),
            List.of("w4", "refunds", "Café"),
            List.of("wifi", "w5", "卡"),
            List.of("sim", "환불", "w8"));
    private static final List<Number> INTERVALS = List.of(1L, 7L, 100L, 0.1, 2.5, Long.MAX_VALUE);
    private static final List<Filter> FILTERS = List.of(
            new Filter.Equal("status", "open"),
            new Filter.In("tags", List.of("tag-1", "tag-2")),
            new Filter.And(List.of(
                    new Filter.Range("priority", null, 2L, 4L, null),
                    new Filter.Not(new Filter.Equal("status", "closed")))),
            new Filter.Or(List.of(new Filter.Equal("priority", 0L), new Filter.Equal("missing", true))),
            new Filter.In("mixed", List.of(1L, "1", false)),
            new Filter.Not(new Filter.Equal("sparse", "1")),
            new Filter.Not(new Filter.Or(
                    List.of(new Filter.Equal("sparse", true), new Filter.Range("sparse", 0L, null, null, null)))));

    int generatePageCount() {
        return values.drawChance(0.03) ? values.drawInteger(2, 8) : 1;
    }

    SearchRequest generateSearch() {
        boolean usesFeatures = values.drawChance(0.5);
        boolean hasTypos = usesFeatures && values.drawChance(0.25);
        String query = generateQuery(usesFeatures);
        SearchRequest request = SearchRequest.of(hasTypos ? misspellQuery(query) : query)
                .withMode(values.drawChance(0.4) ? SearchMode.HYBRID : values.pickElement(List.of(SearchMode.values())))
                .withVector(values.pickVector())
                .withLimit(values.pickElement(List.of(3, 10, 10, 30)))
                .withExact(values.drawChance(0.7))
                .withFilter(values.drawChance(0.3) ? generateFilter() : null);
        if (!usesFeatures) {
            return addSearchFields(addWeights(request));
        }
        SearchRequest ranked = request.mode() == SearchMode.VECTOR
                ? request
                : addKeywordFeatures(request)
                        .withTypos(hasTypos)
                        .withSynonyms(values.drawChance(0.2) ? values.pickSubset(SYNONYMS) : null);
        return addSearchFields(addWeights(addReranking(ranked)))
                .withFields(generateFields())
                .withExplain(values.drawChance(0.25))
                .withHighlight(
                        values.drawChance(0.3)
                                ? new HighlightOptions(
                                        values.drawInteger(1, 4), values.pickElement(List.of(10, 40, 160)))
                                : null);
    }

    @Nullable
    List<String> generateFields() {
        if (values.drawChance(0.7)) {
            return null;
        }
        List<String> fields = new ArrayList<>(values.pickSubset(FIELDS));
        if (values.pickVector() != null && values.drawChance(0.5)) {
            fields.add("vector");
        }
        Objects.requireNonNullElse(values.pickTextFields(0.4), List.<String>of())
                .forEach(name -> fields.add("texts." + name));
        return fields;
    }

    private SearchRequest addSearchFields(SearchRequest request) {
        List<String> names = values.pickTextFields(0.5);
        boolean ranksKeywords = request.mode() != SearchMode.VECTOR
                && (request.weights() == null
                        || !Objects.equals(request.weights().keyword(), 0.0));
        return names == null || names.isEmpty() || (!ranksKeywords && request.vector() == null)
                ? request
                : request.withSearchFields(names);
    }

    private SearchRequest addKeywordFeatures(SearchRequest request) {
        boolean hasFacets = values.drawChance(0.25);
        SearchRequest result = request.withMatch(
                        values.pickElement(List.of(MatchMode.ANY, MatchMode.ANY, MatchMode.ALL, MatchMode.FILTER)))
                .withPhrases(values.drawChance(0.6))
                .withExclusions(values.drawChance(0.6))
                .withPrefix(values.drawChance(0.4))
                .withCount(values.drawChance(0.3))
                .withFacets(hasFacets ? values.pickSubset(WriteGenerator.ATTRIBUTE_NAMES) : null)
                .withFacetLimit(values.pickElement(List.of(2, 10, 100)))
                .withSort(values.drawChance(0.3) ? generateSort() : null);
        if (!hasFacets && values.drawChance(0.2)) {
            for (String field : values.pickSubset(ATTRIBUTES)) {
                result = result.plusFacet(new Facet(field, values.pickElement(INTERVALS)));
            }
        }
        return result;
    }

    private SearchRequest addReranking(SearchRequest request) {
        boolean hasBoosts = request.sort() == null && values.drawChance(0.15);
        SearchRequest reranked = request.withCollapse(values.drawChance(0.15) ? values.pickElement(ATTRIBUTES) : null)
                .withBoosts(
                        hasBoosts
                                ? Stream.generate(this::generateBoost)
                                        .limit(values.drawInteger(1, 4))
                                        .toList()
                                : null);
        return reranked.equals(request) ? request : reranked.withRankWindow(values.pickElement(List.of(4, 30, 100)));
    }

    private Boost generateBoost() {
        return values.drawChance(0.5)
                ? new Boost.Conditional(generateFilter(), values.pickElement(WEIGHTS))
                : new Boost.Decay(
                        values.pickElement(List.of("priority", "updated", "amount", "mixed", "missing")),
                        values.drawInteger(-5, 100),
                        values.pickElement(INTERVALS).doubleValue(),
                        values.pickElement(WEIGHTS));
    }

    /** Deletes, inserts, replaces or swaps about one in eight code points. */
    private String misspellQuery(String query) {
        List<String> characters =
                query.codePoints().mapToObj(Character::toString).collect(Collectors.toCollection(ArrayList::new));
        for (int index = 0; index < characters.size(); index++) {
            switch (values.drawInteger(0, 32)) {
                case 0 -> characters.set(index, "");
                case 1 -> characters.set(index, characters.get(index) + "e");
                case 2 -> characters.set(index, "x");
                case 3 -> Collections.swap(characters, index, Math.max(0, index - 1));
                default -> {}
            }
        }
        return String.join("", characters);
    }

    private Sort generateSort() {
        return Stream.generate(() ->
                        new Sort(values.pickElement(ATTRIBUTES), values.pickElement(List.of(Sort.Order.values()))))
                .limit(values.drawInteger(1, 4))
                .reduce(Sort::thenBy)
                .orElseThrow();
    }

    private Filter generateFilter() {
        return switch (values.drawInteger(0, 8)) {
            case 0 -> new Filter.Exists(values.pickElement(ATTRIBUTES), values.drawChance(0.5));
            case 1 -> generateRange(List.of("amount", "mixed", "priority"), WriteGenerator.NUMBERS);
            case 2 -> generateRange(List.of("mixed", "status", "tags"), STRING_BOUNDS);
            case 3 -> new Filter.In("amount", values.pickSubset(WriteGenerator.NUMBERS));
            default -> values.pickElement(FILTERS);
        };
    }

    private Filter generateRange(List<String> fields, List<Object> bounds) {
        int boundMask = values.pickElement(List.of(1, 2, 4, 8, 5, 6, 9, 10));
        IntFunction<@Nullable Object> pickBound = bit -> (boundMask & bit) == 0 ? null : values.pickElement(bounds);
        return new Filter.Range(
                values.pickElement(fields),
                pickBound.apply(1),
                pickBound.apply(2),
                pickBound.apply(4),
                pickBound.apply(8));
    }

    /** Most searches have equal weights, because the default leaves few hits of the vector lane on a page. */
    private SearchRequest addWeights(SearchRequest request) {
        if (request.mode() != SearchMode.HYBRID || values.drawChance(0.2)) {
            return request;
        }
        return request.withWeights(values.drawChance(0.75) ? LaneWeights.EQUAL : generateWeights());
    }

    private LaneWeights generateWeights() {
        Double weight = values.pickElement(WEIGHTS);
        Double otherWeight = values.drawChance(0.3) ? null : values.pickElement(List.of(0.0, 0.3, 1.0, 2.0, 1000.0));
        return values.drawChance(0.5) ? new LaneWeights(weight, otherWeight) : new LaneWeights(otherWeight, weight);
    }

    private String generateQuery(boolean hasOperators) {
        String query = truncateQuery(
                hasOperators
                        ? generateQueryWithOperators()
                        : pickWords(values.drawChance(0.1) ? 40 : values.drawInteger(1, 6)));
        if (!values.drawChance(0.003)) {
            return query;
        }
        // Readers have a separate path for a query with thousands of terms.
        return IntStream.range(0, values.drawInteger(1_000, 7_700))
                .mapToObj(rank -> "w" + rank + " ")
                .collect(Collectors.joining("", "", query));
    }

    /** The end is cut off at random, which gives prefixes, unclosed quotes and empty queries. */
    private String generateQueryWithOperators() {
        String query = Stream.generate(
                        () -> values.pickElement(List.of("%s", "%s", "%s", "%s", "\"%s\"", "“%s”", "-%s", "-\"%s\""))
                                .formatted(pickWords(values.drawInteger(1, 4))))
                .limit(values.pickElement(List.of(1, 1, 2, 3)))
                .collect(Collectors.joining(values.drawChance(0.9) ? " " : ""));
        if (values.drawChance(0.1)) {
            return query + " ";
        }
        int length = query.codePointCount(0, query.length());
        return values.drawChance(0.6)
                ? query
                : query.substring(0, query.offsetByCodePoints(0, Math.max(0, length - values.drawInteger(1, 4))));
    }

    private String pickWords(int maxWordCount) {
        List<String> words = Arrays.asList(values.pickText().split("\\s+", -1));
        int startIndex = values.drawInteger(0, words.size());
        return String.join(" ", words.subList(startIndex, Math.min(words.size(), startIndex + maxWordCount)));
    }

    /** A script without spaces could otherwise exceed the token limit. */
    private static String truncateQuery(String query) {
        return query.codePoints()
                .limit(MAX_QUERY_LENGTH)
                .mapToObj(Character::toString)
                .collect(Collectors.joining());
    }
}
