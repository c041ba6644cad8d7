package io.tidemark.broker.json;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.AnalyzerKind;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.Filter;
import io.tidemark.broker.api.search.ReadParser;
import io.tidemark.broker.api.write.WriteParser;
import io.tidemark.broker.catalog.ClientVectors;
import io.tidemark.broker.search.SearchRequest;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.json.JsonMapper;

class RequestParserTest {
    private static final Consumer<byte[]> SEARCH = ReadParser::parseSearch;
    private static final Consumer<byte[]> WRITE = WriteParser::parseWrite;

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {                                                        | not valid JSON
            []                                                       | must be a JSON object
            {}                                                       | 'query' is required
            {"query": "a"} {}                                        | content after
            {"query": 1}                                             | 'query' must be a string, but is 1
            {"query": "a", "limt": 5}                                | Unknown field 'limt'
            {"query": "a", "query": "b"}                             | "query"
            {"query": "\\udc00"}                                     | 'query' is not valid Unicode
            {"query": "a", "limit": 1.0}                             | 'limit' must be an integer from 1 to 1000
            {"query": "a", "min_ts": 99999999999999999999}           | 'min_ts' must be an integer
            {"query": "a", "min_ts": 2, "snapshot_ts": 1}            | below 'min_ts'
            {"query": "a", "mode": "fuzzy"}                          | 'mode' must be hybrid, keyword or vector
            {"query": "a", "filter": {"field": "f"}}                 | 'filter' must have exactly one of
            {"query": "a", "filter": {"field": "f", "eq": 1, "lt": 2}} | 'filter' must have exactly one of
            {"query": "a", "filter": {"field": "f", "or": []}}       | 'filter' must not have 'field'
            {"query": "a", "filter": {"or": [{"eq": 1}]}}            | 'filter.or[0]' lacks 'field'
            {"query": "a", "filter": {"field": "f", "in": [1, null]}} | 'filter.in[1]' must be a string
            {"query": "a", "filter": {"not": {"field": "f", "gt": true}}} | 'filter.not.gt' must be an integer
            {"query": "a", "match": "some"}                          | 'match' must be any, all or filter
            {"query": "a", "mode": "vector", "prefix": true}         | 'prefix' needs the keyword lane
            {"query": "a", "mode": "hybrid", "sort": {"field": "f"}} | 'sort' orders keyword matches
            {"query": "a", "sort": {"order": "asc"}}                 | 'sort' lacks 'field'
            {"query": "a", "mode": "keyword", "weights": {}}         | 'weights' applies only to a hybrid search
            {"query": "a", "weights": {"keyword": 0, "vector": -0.0}} | 'weights' must have a lane above 0
            {"query": "a", "weights": {"vector": 1e999}}             | 'weights.vector' must be a number from 0 to 1000
            {"query": "a", "fields": ["id"]}                         | 'fields[0]' must be text, attributes
            {"query": "a", "highlight": {"snippet_length": 9}}       | 'highlight.snippet_length' must be an integer
            {"query": "a", "vector": [1, 1e39]}                      | 'vector[1]' must be a number within the range
            {"query": "a", "vector": []}                             | 'vector' must not be empty
            {"vector": [1]}                                          | 'query' is required
            """)
    void describesAnInvalidSearch(String body, String message) {
        assertRefused(SEARCH, body.getBytes(UTF_8), message);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {"text": "a"}                                         | 'upserts[0]' lacks 'id'
            {"id": "a"}                                           | 'upserts[0]' lacks 'text'
            {"id": "", "text": ""}                                | 'upserts[0].id' must not be empty
            {"id": "\\ud800", "text": ""}                         | 'upserts[0].id' is not valid Unicode
            {"id": "deleted", "text": ""}                         | 'deletes[0]' repeats the id 'deleted'
            {"id": "a", "text": "", "title": ""}                  | Unknown field 'upserts[0].title'
            {"id": "a", "text": "", "attributes": {"n": 1e999}}   | 'upserts[0].attributes.n' must be a number within the range
            {"id": "a", "text": "", "attributes": {"n": {}}}      | but is an object
            {"id": "a", "text": "", "attributes": {"n": [true]}}  | 'upserts[0].attributes.n[0]' must be a string
            {"id": "a", "text": "", "attributes": {"n": 1, "n": null}} | "n"
            {"id": "a", "text": "", "attributes": {"\\ud800": 1}} | surrogate
            {"id": "a", "text": "", "version": -1}                | 'upserts[0].version' must be an integer from 0
            {"id": "a", "text": "", "vector": ["1"]}              | 'upserts[0].vector[0]' must be a number
            ], "patches": [{"id": "a"}                            | 'patches[0]' lacks 'attributes'
            ], "patches": [{"id": "a", "vector": null}            | 'patches[0]' lacks 'attributes' or 'vector'
            ], "deletes": [{"id": "a", "if_commit_ts": null}      | 'deletes[0].if_commit_ts'
            ], "deletes": [{"id": "a", "if_commit_ts": -1}        | 'deletes[0].if_commit_ts'
            ], "deletes": [{"id": "a", "if_commit_ts": 1, "version": 1} | 'deletes[0]' has both 'version' and 'if_commit_ts'
            ], "patches": [{"id": "a", "text": ""}                | Unknown field 'patches[0].text'
            ], "patches": [{"id": "deleted", "attributes": {}}    | 'deletes[0]' repeats the id
            """)
    void describesAnInvalidDocument(String document, String message) {
        assertRefused(
                WRITE, ("{\"upserts\": [" + document + "], \"deletes\": [\"deleted\"]}").getBytes(UTF_8), message);
    }

    @Test
    void nullBoundIsAbsent() {
        Function<String, Filter> parser =
                bounds -> ReadParser.parseSearch("{\"query\":\"a\",\"filter\":{\"field\":\"priority\"%s}}"
                                .formatted(bounds)
                                .getBytes(StandardCharsets.UTF_8))
                        .filter();

        assertThat(parser.apply(",\"lt\":null,\"gte\":2")).isEqualTo(parser.apply(",\"gte\":2"));
        assertThatThrownBy(() -> parser.apply(",\"lt\":null")).hasMessageContaining("exactly one of");
    }

    @Test
    void acceptsEachLimitAndRefusesOneMore() {
        assertLimit(SEARCH, 256 << 10, count -> "{'query': '" + "a".repeat(count) + "'}");
        assertLimit(RequestParserTest::bindSearch, 8_192, count -> "{'query': '" + joinElements(count, " w#") + "'}");
        assertLimit(
                SEARCH, 32, depth -> wrapFilter("{'and': [".repeat(depth - 1) + "{'or': []}" + "]}".repeat(depth - 1)));
        assertLimit(SEARCH, 10_000, count -> wrapFilter("{'field': 'f', 'in': [" + joinElements(count, "#") + "]}"));
        assertLimit(
                RequestParserTest::bindSearch,
                8_192,
                count -> "{'exclusions': true, 'query': '" + joinElements(count, " -w#") + "'}");
        assertLimit(SEARCH, 16, count -> "{'query': 'a', 'facets': [" + joinElements(count, "'#'") + "]}");
        assertLimit(SEARCH, 1_536, count -> "{'query': 'a', 'vector': [" + joinElements(count, "#") + "]}");
        assertLimit(WRITE, 10_000, count -> "{'deletes': [" + joinElements(count, "'#'") + "]}");
        assertLimit(WRITE, 512, count -> "{'deletes': ['é" + "x".repeat(count - 2) + "']}");
        assertLimit(WRITE, 1 << 20, count -> "{'upserts': [{'id': 'a', 'text': '" + "x".repeat(count) + "'}]}");
        assertLimit(
                WRITE,
                1 << 20,
                count -> "\uFEFF{'upserts': [{'id': 'a', 'text': '\\'\\\\" + "\\u0041".repeat(count - 2) + "'}]}");
        assertLimit(WRITE, 256, count -> wrapAttributes(joinElements(count, "'#': 1")));
        assertLimit(WRITE, 100_000, count -> wrapAttributes("'a': [" + joinElements(count, "''") + "]"));
        assertLimit(WRITE, 1_024, count -> wrapAttributes("'" + "n".repeat(count) + "': 1"));
    }

    @Test
    void roundsVectorComponentsOnce() {
        SearchRequest request =
                ReadParser.parseSearch(encodeBody("{'mode': 'vector', 'vector': [7.038531e-26, 16777217, 1e-60]}"));

        assertThat(ClientVectors.decodeVector(request.vector())).containsExactly(7.038531e-26f, 16777216f, 0f);
    }

    @Test
    void acceptsOnlyUtf8() {
        ReadParser.parseSearch(encodeBody("\uFEFF{'query': 'a'}"));
        assertRefused(SEARCH, "{\"query\": \"a\"}".getBytes(UTF_16LE), "not valid JSON");
        byte[] overlong = encodeBody("{'query': 'é'}");
        overlong[11] = (byte) 0xC0;
        assertRefused(SEARCH, overlong, "not valid UTF-8");
    }

    @Test
    void appliesDefaultsForNulls() {
        SearchRequest request = ReadParser.parseSearch(
                encodeBody("{'query': 'B a b', 'limit': 250, 'cursor': null, 'filter': null, 'rank_window': null}"));

        assertThat(request.rankWindow()).isEqualTo(250);
        assertThat(request.timeoutMs()).isEqualTo(1_000);
    }

    @Test
    void parsesTheQueryOnlyUnderItsCollectionsAnalyzer() {
        SearchRequest request = ReadParser.parseSearch(encodeBody("{'query': 'Runs a run'}"));
        Collection collection =
                Collection.newBuilder().setAnalyzer(AnalyzerKind.ENGLISH).build();

        assertThat(request.terms()).isEmpty();
        assertThat(request.bindCollection(collection).terms())
                .map(term -> term.toStringUtf8())
                .containsExactly("run", "a");
    }

    @Test
    void convertsRangesToInclusiveBounds() {
        Filter.Range range = parseRange("'gt': 1, 'gte': 0, 'lt': 5");
        Filter.Range empty = parseRange("'gt': " + Long.MAX_VALUE + ", 'lte': " + Long.MAX_VALUE);

        assertThat(List.of(range.getMinimum(), range.getMaximum())).containsExactly(2L, 4L);
        assertThat(empty.getMinimum()).isGreaterThan(empty.getMaximum());
    }

    @Test
    void mutatedBodiesAreParsedOrRefusedWithValidJson() {
        List<String> bodies = List.of(
                wrapFilter("{'and': [{'field': 'é', 'in': [1, 'a', true]}, {'not': {'field': 'p', 'gte': -2}}]}"),
                wrapAttributes("'s': '\\ud83d\\ude00', 'n': 12, 'l': ['a', 'b'], 'z': null"),
                "{'ids': ['a', 'b'], 'snapshot_ts': 5, 'timeout_ms': 10}",
                """
                {'query': '-a “b” c', 'match': 'all', 'phrases': true, 'exclusions': true, 'prefix': true, 'count': true,
                 'facets': ['f'], 'weights': {'vector': 0.5}, 'fields': ['attributes.a'], 'vector': [1, -2.5e3],
                 'highlight': {'snippet_count': 2}, 'explain': true}""",
                "{'match': 'filter', 'sort': {'field': 'f', 'order': 'asc'}}",
                """
                {'upserts': [{'id': 'a', 'text': '', 'version': 1, 'vector': [0.5]}],
                 'deletes': ['b', {'id': 'c', 'version': 2}], 'patches': [{'id': 'd', 'attributes': {'a': null}}]}""",
                "{'limit': 5, 'cursor': 'abc', 'min_ts': 1}");
        List<Consumer<byte[]>> parsers =
                List.of(SEARCH, WRITE, ReadParser::parseGet, SEARCH, SEARCH, WRITE, ReadParser::parseScan);
        List<String> fragments =
                List.of("", "{", "}", "[", "]", ",", ":", "'", "null", "1e999", "-", "\\", "\\ud800", "😀", "{}", "[]");
        Random random = new Random(1);
        JsonMapper mapper = new JsonMapper();
        for (int i = 0; i < 70_000; i++) {
            StringBuilder text = new StringBuilder(bodies.get(i % bodies.size()));
            int start = random.nextInt(text.length());
            text.replace(start, start + random.nextInt(6), fragments.get(random.nextInt(fragments.size())));
            byte[] body = encodeBody(text.toString());
            if (body.length > 0 && random.nextInt(4) == 0) {
                body[random.nextInt(body.length)] = (byte) random.nextInt(256);
            }
            try {
                parsers.get(i % parsers.size()).accept(body);
                assertThat(mapper.readTree(body).isObject()).isTrue();
            } catch (TidemarkException e) {
                ByteArrayOutputStream response = new ByteArrayOutputStream();
                Responses.describeError(e).writeObject(response);
                assertThat(mapper.readTree(response.toByteArray())
                                .at("/error/code")
                                .asString())
                        .isEqualTo("invalid_request");
            }
        }
    }

    private static Filter.Range parseRange(String bounds) {
        return ReadParser.parseSearch(encodeBody(wrapFilter("{'field': 'f', " + bounds + "}")))
                .filter()
                .getRange();
    }

    private static String wrapFilter(String filter) {
        return "{'query': 'a', 'filter': " + filter + "}";
    }

    private static String wrapAttributes(String attributes) {
        return "{'upserts': [{'id': 'a', 'text': '', 'attributes': {" + attributes + "}}]}";
    }

    /** Repeats {@code template} with each index in place of {@code #}. */
    private static String joinElements(int count, String template) {
        return IntStream.range(0, count)
                .mapToObj(index -> template.replace("#", Integer.toString(index)))
                .collect(Collectors.joining(","));
    }

    private static byte[] encodeBody(String singleQuotedJson) {
        return singleQuotedJson.replace('\'', '"').getBytes(UTF_8);
    }

    private static void assertLimit(Consumer<byte[]> parser, int limit, IntFunction<String> bodyFactory) {
        parser.accept(encodeBody(bodyFactory.apply(limit)));
        assertRefused(parser, encodeBody(bodyFactory.apply(limit + 1)), Integer.toString(limit));
    }

    private static void assertRefused(Consumer<byte[]> parser, byte[] body, String message) {
        assertThatThrownBy(() -> parser.accept(body))
                .hasMessageContaining(message)
                .isInstanceOfSatisfying(
                        TidemarkException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.INVALID_REQUEST));
    }

    private static void bindSearch(byte[] body) {
        ReadParser.parseSearch(body).bindCollection(Collection.getDefaultInstance());
    }
}
