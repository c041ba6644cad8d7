package io.tidemark.broker.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.proto.Filter;
import io.tidemark.broker.api.search.ReadParser;
import io.tidemark.broker.query.ParsedQuery;
import io.tidemark.broker.search.SearchRequest;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ParsedRequestSizesTest {
    /** A string and a reference to it. */
    private static final long MIN_ELEMENT_BYTES = 48;

    private static final int ELEMENT_COUNT = 8;

    /** An option with a {@code %s} for its list, and an element with a {@code %d}. */
    private record Option(String format, String elementFormat) {}

    private static final Map<String, Option> OPTIONS_BY_COMPONENT = Map.of(
            "synonyms", new Option("'synonyms': [[%s]]", "'w%d'"),
            "searchFields", new Option("'search_fields': [%s]", "'f%d'"),
            "filter", new Option("'filter': {'field': 'f', 'in': [%s]}", "%d"),
            "boosts", new Option("'boosts': [{'filter': {'field': 'f', 'in': [%s]}}]", "%d"),
            "textNames", new Option("'fields': [%s]", "'texts.f%d'"),
            "attributeNames", new Option("'fields': [%s]", "'attributes.f%d'"),
            "facetFields", new Option("'facets': [%s]", "'f%d'"),
            "facetIntervals", new Option("'facets': [%s]", "{'field': 'f%d', 'interval': 1}"));

    @Test
    void countsEveryElementOfEveryOption() {
        assertThat(listVariableComponents(SearchRequest.class))
                .as("the components that estimateSearchBytes must count")
                .containsExactlyInAnyOrderElementsOf(OPTIONS_BY_COMPONENT.keySet());
        OPTIONS_BY_COMPONENT.forEach(
                (name, option) -> assertThat(estimateBytes(option, ELEMENT_COUNT) - estimateBytes(option, 1))
                        .as(name)
                        .isGreaterThanOrEqualTo(MIN_ELEMENT_BYTES * (ELEMENT_COUNT - 1)));
    }

    @Test
    void countsEveryTokenThatAQueryCanHave() {
        String body = "{\"query\": \"" + "a b ".repeat(1_000) + "\"}";

        assertThat(ParsedRequestSizes.estimateSearchBytes(ReadParser.parseSearch(body.getBytes(UTF_8))))
                .isGreaterThanOrEqualTo(2_000 * MIN_ELEMENT_BYTES);
    }

    /** NFKC expands these to six kana, four Arabic words and four kanji. */
    @ParameterizedTest
    @CsvSource({"\u3316, 6", "\uFDFA, 4", "\u337F, 4"})
    void countsTheTokensThatNormalizationAdds(String character, int tokenCount) {
        String body = "{\"query\": \"" + character.repeat(1_000) + "\"}";

        assertThat(ParsedRequestSizes.estimateSearchBytes(ReadParser.parseSearch(body.getBytes(UTF_8))))
                .isGreaterThanOrEqualTo(1_000L * tokenCount * MIN_ELEMENT_BYTES);
    }

    /** A {@link ParsedQuery} is counted by the size of its text. */
    private static Stream<String> listVariableComponents(Class<?> recordType) {
        return Arrays.stream(recordType.getRecordComponents()).flatMap(component -> {
            Class<?> type = component.getType();
            if (Stream.of(Collection.class, Map.class, Filter.class).anyMatch(base -> base.isAssignableFrom(type))) {
                return Stream.of(component.getName());
            }
            return type.isRecord() && !type.equals(ParsedQuery.class) ? listVariableComponents(type) : Stream.empty();
        });
    }

    private static long estimateBytes(Option option, int elementCount) {
        String elements = IntStream.range(0, elementCount)
                .mapToObj(index -> option.elementFormat().formatted(index))
                .collect(Collectors.joining(","));
        String body = "{'query': 'a', " + option.format().formatted(elements) + "}";
        return ParsedRequestSizes.estimateSearchBytes(
                ReadParser.parseSearch(body.replace('\'', '"').getBytes(UTF_8)));
    }
}
