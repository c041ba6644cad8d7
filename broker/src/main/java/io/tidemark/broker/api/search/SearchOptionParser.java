package io.tidemark.broker.api.search;

import io.tidemark.api.Limits;
import io.tidemark.api.proto.Sort;
import io.tidemark.api.proto.TextConditions.Match;
import io.tidemark.api.proto.Value;
import io.tidemark.broker.json.FilterParser;
import io.tidemark.broker.json.JsonInput;
import io.tidemark.broker.query.HighlightOptions;
import io.tidemark.broker.search.FieldSelection;
import io.tidemark.broker.search.LaneWeights;
import io.tidemark.broker.search.SearchMode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonToken;

/** Reads the values of search options that are more than a number or a flag. */
final class SearchOptionParser {
    private static final String TEXT_PREFIX = "texts.";
    private static final String ATTRIBUTE_PREFIX = "attributes.";
    private static final int MAX_FIELD_COUNT = 1_000;
    private static final int MAX_SORT_KEY_COUNT = 3;
    private static final int MAX_FACET_FIELD_COUNT = 16;
    private static final double MIN_INTERVAL = 1e-9;
    private static final int MAX_WEIGHT = 1_000;
    private static final int MAX_SNIPPET_COUNT = 20;
    private static final int MIN_SNIPPET_LENGTH = 10;
    private static final int MAX_SNIPPET_LENGTH = 2_000;

    /** {@code intervals} has the width for those of {@code fields} that count intervals. */
    record Facets(List<String> fields, Map<String, Value> intervals) {
        static final Facets NONE = new Facets(List.of(), Map.of());
    }

    private record FacetOption(String field, @Nullable Value interval) {}

    private SearchOptionParser() {}

    static SearchMode readMode(JsonInput input) {
        return switch (input.readShortString()) {
            case "hybrid" -> SearchMode.HYBRID;
            case "keyword" -> SearchMode.KEYWORD;
            case "vector" -> SearchMode.VECTOR;
            default -> throw input.refuseType("hybrid, keyword or vector");
        };
    }

    static Match readMatch(JsonInput input) {
        return switch (input.readShortString()) {
            case "any" -> Match.ANY;
            case "all" -> Match.ALL;
            case "filter" -> Match.FILTER;
            default -> throw input.refuseType("any, all or filter");
        };
    }

    static Facets readFacets(JsonInput input) {
        input.requireArray();
        List<String> fields = new ArrayList<>();
        Map<String, Value> intervals = new HashMap<>();
        while (input.advanceElement()) {
            FacetOption facet = readFacet(input);
            if (!fields.contains(facet.field())) {
                fields.add(facet.field());
                if (facet.interval() != null) {
                    intervals.put(facet.field(), facet.interval());
                }
            } else if (!Objects.equals(intervals.get(facet.field()), facet.interval())) {
                throw input.refuseValue("repeats the field " + JsonInput.quoteText(facet.field())
                        + " with another interval; request each field once");
            }
            if (fields.size() > MAX_FACET_FIELD_COUNT) {
                throw input.refuseValue(
                        "exceeds the limit of " + MAX_FACET_FIELD_COUNT + " elements; split the request");
            }
        }
        return new Facets(fields, intervals);
    }

    private static FacetOption readFacet(JsonInput input) {
        if (input.getToken() == JsonToken.VALUE_STRING) {
            return new FacetOption(input.readAttributeName(), null);
        }
        if (input.getToken() != JsonToken.START_OBJECT) {
            throw input.refuseType("a string, or an object with field and interval");
        }
        String field = null;
        Value interval = null;
        for (String name = input.readFieldName(); name != null; name = input.readFieldName()) {
            switch (name) {
                case "field" -> field = input.readAttributeName();
                case "interval" -> interval = input.isNull() ? null : readInterval(input);
                default -> throw input.refuseField("field or interval");
            }
        }
        if (field == null) {
            throw input.refuseValue("lacks 'field'; name an attribute");
        }
        return new FacetOption(field, interval);
    }

    private static Value readInterval(JsonInput input) {
        String expected = "a number of at least " + MIN_INTERVAL;
        Value interval = FilterParser.readOperand(input, expected);
        if (interval.getIntegerValue() < 1 && interval.getDecimalValue() < MIN_INTERVAL) {
            throw input.refuseType(expected);
        }
        return interval;
    }

    /** Reads one key, or an array of them. */
    static Sort readSort(JsonInput input) {
        if (input.getToken() != JsonToken.START_ARRAY) {
            return readSortKey(input);
        }
        List<Sort> keys = new ArrayList<>();
        while (input.advanceElement()) {
            if (keys.size() == MAX_SORT_KEY_COUNT) {
                throw input.refuseValue("exceeds the limit of " + MAX_SORT_KEY_COUNT + " sort keys; remove some");
            }
            keys.add(readSortKey(input));
        }
        return keys.reversed().stream()
                .reduce((next, key) -> key.toBuilder().setNext(next).build())
                .orElseThrow(() -> input.refuseValue("must have a key; omit it to order by score"));
    }

    private static Sort readSortKey(JsonInput input) {
        input.requireObject();
        String field = null;
        boolean isAscending = false;
        for (String name = input.readFieldName(); name != null; name = input.readFieldName()) {
            switch (name) {
                case "field" -> field = input.readAttributeName();
                case "order" -> isAscending = !input.isNull() && readIsAscending(input);
                default -> throw input.refuseField("field or order");
            }
        }
        if (field == null) {
            throw input.refuseValue("lacks 'field'; name an attribute");
        }
        return Sort.newBuilder().setField(field).setIsAscending(isAscending).build();
    }

    static LaneWeights.Overrides readWeights(JsonInput input) {
        input.requireObject();
        Double keyword = null;
        Double vector = null;
        for (String name = input.readFieldName(); name != null; name = input.readFieldName()) {
            switch (name) {
                case "keyword" -> keyword = input.isNull() ? null : input.readNonNegativeNumber(MAX_WEIGHT);
                case "vector" -> vector = input.isNull() ? null : input.readNonNegativeNumber(MAX_WEIGHT);
                default -> throw input.refuseField("keyword or vector");
            }
        }
        if (keyword != null && vector != null && keyword + vector == 0) {
            throw input.refuseValue("must have a lane above 0");
        }
        return new LaneWeights.Overrides(keyword, vector);
    }

    static FieldSelection readFields(JsonInput input) {
        List<String> names = input.readDistinctElements(MAX_FIELD_COUNT, SearchOptionParser::readFieldName);
        return new FieldSelection(
                names.contains("text") || names.contains("texts"),
                selectSuffixes(names, TEXT_PREFIX),
                names.contains("attributes"),
                selectSuffixes(names, ATTRIBUTE_PREFIX),
                names.contains("vector"));
    }

    private static Set<String> selectSuffixes(List<String> names, String prefix) {
        return names.stream()
                .filter(name -> name.startsWith(prefix))
                .map(name -> name.substring(prefix.length()))
                .collect(Collectors.toSet());
    }

    /** Sorts the names, so that a cursor does not depend on their order. */
    static List<String> readSearchFields(JsonInput input) {
        List<String> names = input.readDistinctElements(
                Limits.MAX_TEXT_FIELD_COUNT, element -> element.readString(Limits.MAX_TEXT_FIELD_NAME_BYTES));
        if (names.isEmpty()) {
            throw input.refuseValue("must name a text field; omit it to search all of them");
        }
        return names.stream().sorted().toList();
    }

    /** Returns null for false and null. */
    static @Nullable HighlightOptions readHighlight(JsonInput input) {
        if (input.isNull() || input.getToken().isBoolean()) {
            return input.readFlag() ? HighlightOptions.DEFAULT : null;
        }
        if (input.getToken() != JsonToken.START_OBJECT) {
            throw input.refuseType("true, false or an object");
        }
        int count = HighlightOptions.DEFAULT.snippetCount();
        int length = HighlightOptions.DEFAULT.snippetLength();
        for (String name = input.readFieldName(); name != null; name = input.readFieldName()) {
            switch (name) {
                case "snippet_count" -> count = input.readOptionalInteger(1, MAX_SNIPPET_COUNT, count);
                case "snippet_length" ->
                    length = input.readOptionalInteger(MIN_SNIPPET_LENGTH, MAX_SNIPPET_LENGTH, length);
                default -> throw input.refuseField("snippet_count or snippet_length");
            }
        }
        return new HighlightOptions(count, length);
    }

    private static boolean readIsAscending(JsonInput input) {
        return switch (input.readShortString()) {
            case "asc" -> true;
            case "desc" -> false;
            default -> throw input.refuseType("asc or desc");
        };
    }

    private static String readFieldName(JsonInput input) {
        String name = input.readShortString();
        if (!name.startsWith(ATTRIBUTE_PREFIX)
                && !name.startsWith(TEXT_PREFIX)
                && !List.of("text", "texts", "attributes", "vector").contains(name)) {
            throw input.refuseType("text, attributes, attributes.NAME, texts, texts.NAME or vector");
        }
        return name;
    }
}
