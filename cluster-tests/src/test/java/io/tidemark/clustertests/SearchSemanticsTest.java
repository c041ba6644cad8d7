package io.tidemark.clustertests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Strings;
import com.google.common.collect.ObjectArrays;
import io.tidemark.api.Limits;
import io.tidemark.api.SortKey;
import io.tidemark.cli.cluster.LocalCluster;
import io.tidemark.client.Analyzer;
import io.tidemark.client.CollectionSettings;
import io.tidemark.client.DenseVector;
import io.tidemark.client.Document;
import io.tidemark.client.Filter;
import io.tidemark.client.HighlightOptions;
import io.tidemark.client.Hit;
import io.tidemark.client.LaneWeights;
import io.tidemark.client.MatchMode;
import io.tidemark.client.SearchMode;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.SearchResponse;
import io.tidemark.client.Sort;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkClientException;
import io.tidemark.client.WriteRequest;
import io.tidemark.verifier.reference.ReferenceCollection;
import io.tidemark.verifier.reference.ResponseChecker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Searches whose wrong answer would look plausible, on one cluster of real processes. Each test has its own collection. */
class SearchSemanticsTest {
    private static final int TIMEOUT_MS = 30_000;
    private static LocalCluster cluster;
    private static TidemarkClient client;

    private String collection;

    @BeforeAll
    static void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
        cluster =
                LocalCluster.start(new LocalCluster.Options(directory, 0, 3, 1, 3, Map.of("flush_interval", "500ms")));
        client = TestClients.createRetryingClient(cluster.getBrokers());
    }

    @AfterAll
    static void stopCluster() throws Exception {
        client.close();
        cluster.close();
    }

    @BeforeEach
    void createCollection(TestInfo test) {
        collection = "c" + Integer.toHexString(test.getDisplayName().hashCode());
        client.createCollection(collection);
    }

    @Test
    void defaultWeightsKeepTheOnlyDocumentWithARareTokenOnPageOne() {
        Random random = new Random(1);
        writeDocuments(IntStream.range(700_000, 701_000)
                .mapToObj(number -> new Document(
                        "t" + number,
                        (number % 10 == 9 ? "Refund" : "Question") + " for order " + number + ": "
                                + joinWords(random.ints(40, 0, 2_000))))
                .toList());

        for (int number = 700_000; number < 701_000; number += 50) {
            assertThat(listIds(sendSearch(SearchRequest.of("refund for order " + number))))
                    .contains("t" + number);
        }
    }

    @Test
    void hybridMatchAllKeepsExactlyTheVectorHitsWithEveryWord() {
        List<Document> documents = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            // The keyword lane ranks the short full matches first, and the vector lane those with few distinct tokens.
            documents.add(new Document("short" + index, "broken kettle " + joinWords(IntStream.range(0, 12))));
            documents.add(new Document("long" + index, "broken kettle" + " lid".repeat(60)));
        }
        documents.add(new Document("partial", "broken"));
        writeDocuments(documents);
        SearchRequest prefix = SearchRequest.of("broken kett")
                .withPrefix(true)
                .withRankWindow(3)
                .withExact(true);

        assertThat(listIds(sendSearch(prefix))).contains("partial", "long0", "long1");
        assertThat(listIds(sendSearch(prefix.withMatch(MatchMode.ALL))))
                .containsExactly("short0", "short1", "short2", "long0", "long1", "long2");
        SearchResponse everyMatch = sendSearch(
                SearchRequest.of("broken kettle").withMatch(MatchMode.ALL).withRankWindow(6));
        assertThat(listIds(everyMatch)).hasSize(6).doesNotContain("partial");
        assertThat(everyMatch.windowExhausted()).isFalse();
        assertThat(sendSearch(SearchRequest.of("broken toaster").withMatch(MatchMode.ALL))
                        .hits())
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            支付失败请重试 | 支付失败，请重试 | 支付失败后请重试
            网络错误，请 | 网络错误请稍后再试 | 网络，请
            退款 | 退・款 | 款退
            ครับ | ขอเงินคืนครับ | สมัคร รับเงินคืน
            ครับ | ครับผม | โชค รับ
            ร รับ | สมัคร รับเงิน | ขอ รับ
            ค | สมัคร | รับ
            환불 | 환불을 | 교환 불가
            ID | I'd show my ID | I'd need a refund
            lune | la lune | l'une
            dsouza | D'Souza | Souza
            obrien | O'Brien | Brien
            """)
    void phraseSelectsAndExcludesOnlyTheTextThatContainsIt(String phrase, String matchingText, String otherText) {
        writeDocuments(List.of(
                new Document("matching", matchingText + " ticket"), new Document("other", otherText + " ticket")));

        for (MatchMode match : MatchMode.values()) {
            Map.of("\"%s\"", "matching", "ticket \"%s\"", "matching", "ticket -\"%s\"", "other")
                    .forEach((format, expectedId) -> assertThat(
                                    listIds(sendSearch(SearchRequest.of(format.formatted(phrase))
                                            .withPhrases(true)
                                            .withExclusions(true)
                                            .withMatch(match))))
                            .as("%s with match %s", format, match)
                            .containsExactly(expectedId));
        }
    }

    @ParameterizedTest
    @CsvSource({"ALL, broken kettle", "ANY, \"broken kettle\"", "ANY, lid -toaster"})
    void onlyDocumentsThatSatisfyTheConditionsExhaustAWindow(MatchMode match, String query) {
        SearchRequest request = SearchRequest.of(query)
                .withMatch(match)
                .withPhrases(true)
                .withExclusions(true)
                .withRankWindow(1);

        writeDocuments(List.of(new Document("a", "broken kettle"), new Document("b", "toaster")));
        assertThat(sendSearch(request).windowExhausted()).isFalse();
        writeDocuments(List.of(new Document("c", "broken kettle")));
        assertThat(sendSearch(request).windowExhausted()).isTrue();
    }

    /** The nearest 4,000 vectors belong to documents that violate each condition. */
    @Test
    void vectorWindowHoldsTheNearestDocumentsThatSatisfyTheConditions() {
        collection += "-vectors";
        client.createCollection(collection, CollectionSettings.DEFAULT.withVectorDimensions(2));
        Random random = new Random(1);
        List<Document> documents = IntStream.range(0, 6_000)
                .mapToObj(index -> new Document(
                                "t" + index,
                                (index < 4_000 ? "Android" : index % 70 == 0 ? "old iPhone" : "iPhone")
                                        + " app freezes",
                                Map.of("open", random.nextBoolean()))
                        .withVector(
                                index % 11 == 0
                                        ? null
                                        : DenseVector.of(1, (index < 4_000 ? 0 : 1) + random.nextInt(500) / 500f)))
                .toList();
        ReferenceCollection reference = new ReferenceCollection(Analyzer.MULTILINGUAL);
        reference.applyWrite(writeDocuments(documents), WriteRequest.ofUpserts(documents));

        Map.of(
                        "hang -android", MatchMode.ANY,
                        "-\"android app\"", MatchMode.FILTER,
                        "\"iphone app\"", MatchMode.ANY,
                        "\"old iphone\"", MatchMode.ANY,
                        "freezes iph", MatchMode.ALL)
                .forEach((query, match) -> {
                    for (Filter filter : Arrays.asList(null, new Filter.Equal("open", true))) {
                        SearchRequest request = SearchRequest.of(query)
                                .withMatch(match)
                                .withPhrases(true)
                                .withExclusions(true)
                                .withPrefix(true)
                                .withFilter(filter)
                                .withVector(DenseVector.of(1, 0))
                                .withRankWindow(40)
                                .withLimit(30)
                                .withExact(true);
                        List<SearchResponse> pages = listPages(request);
                        assertThat(pages.getFirst().hits())
                                .as(query)
                                .anyMatch(hit ->
                                        hit.vector() != null && hit.vector().rank() == 1);
                        assertThat(ResponseChecker.checkPages(reference, request, pages))
                                .as(query)
                                .isEmpty();
                    }
                });
    }

    @Test
    void laneOfWeightZeroAddsNoHit() {
        writeDocuments(IntStream.range(0, 5)
                .mapToObj(index -> new Document("t" + index, index == 2 ? "invoice" : "kettle"))
                .toList());

        SearchResponse response =
                sendSearch(SearchRequest.of("invoice").withRankWindow(3).withWeights(new LaneWeights(1, 0)));

        assertThat(listIds(response)).containsExactly("t2");
        assertThat(response.windowExhausted()).isFalse();
    }

    @Test
    void listingWithoutTermsPagesThroughAllMatches() {
        List<String> ids = IntStream.range(100, 350).mapToObj(id -> "t" + id).toList();
        client.createCollection(collection + "-vectors", CollectionSettings.DEFAULT.withVectorDimensions(2));

        for (String name : List.of(collection, collection + "-vectors")) {
            collection = name;
            writeDocuments(ids.stream().map(id -> new Document(id, "kettle")).toList());
            for (String query : List.of("", " ? ", "-spam")) {
                assertThat(listAllIds(SearchRequest.of(query)
                                .withExclusions(true)
                                .withMatch(MatchMode.FILTER)
                                .withLimit(50)))
                        .isEqualTo(ids);
            }
        }
    }

    @Test
    void hybridQueryWithoutTermsHasNoHitsWithClientVectors() {
        collection += "-vectors";
        client.createCollection(collection, CollectionSettings.DEFAULT.withVectorDimensions(2));
        DenseVector vector = DenseVector.of(1, 0);
        writeDocuments(List.of(new Document("a", "kettle").withVector(vector)));

        for (String query : List.of("-spam", "“?”", "")) {
            SearchRequest request = SearchRequest.of(query).withExclusions(true).withVector(vector);
            assertThat(listIds(sendSearch(request))).isEmpty();
            assertThat(listIds(sendSearch(request.withMatch(MatchMode.ALL)))).isEmpty();
            assertThat(listIds(sendSearch(request.withMatch(MatchMode.FILTER)))).containsExactly("a");
        }
    }

    @Test
    void checksFilterTypesAgainstTheDocumentsThatAreLiveAtTheSnapshot() {
        long stringTs = writeDocuments(List.of(new Document("a", "note", Map.of("private", "true"))));
        long mixedTs = writeDocuments(List.of(new Document("b", "", Map.of("private", false))));
        long replacedTs = writeDocuments(List.of(new Document("b", "note")));
        long emptyArrayTs = writeDocuments(List.of(new Document("a", "note", Map.of("private", List.of()))));
        long deletedTs =
                client.write(collection, WriteRequest.ofDeletes(List.of("a")).withTimeoutMs(TIMEOUT_MS));

        for (SearchMode mode : SearchMode.values()) {
            for (String query : List.of("note", "!")) {
                SearchRequest request = SearchRequest.of(query)
                        .withMode(mode)
                        .withFilter(new Filter.Not(new Filter.Equal("private", true)));
                for (long snapshotTs : List.of(stringTs, replacedTs, emptyArrayTs)) {
                    assertRefused(request.withSnapshotTs(snapshotTs), "field 'private' with type boolean");
                }
                assertThat(sendSearch(request.withSnapshotTs(mixedTs)).unknownFields())
                        .isEmpty();
                assertThat(sendSearch(request.withSnapshotTs(deletedTs)).unknownFields())
                        .containsExactly("private");
                for (List<Object> operands : List.<List<Object>>of(List.of(), List.of(true, "true"))) {
                    assertThat(sendSearch(request.withSnapshotTs(emptyArrayTs)
                                            .withFilter(new Filter.In("private", operands)))
                                    .unknownFields())
                            .isEmpty();
                }
            }
        }
    }

    @Test
    void commandLineReportsUnknownFieldsAndKeepsBoundsExact() {
        long commitTs = writeDocuments(List.of(new Document("a", "note", Map.of("priority", 1))));

        CommandResult result = runSearchCommand(
                commitTs,
                "--filter={\"not\": {\"field\": \"privat\", \"eq\": true}}",
                "--sort=creatd",
                "--facet=priority",
                "--facet=tagz",
                "note");

        assertThat(result.requireSuccess()).contains("note");
        assertThat(result.errors()).contains("'privat'", "'creatd'", "'tagz'").doesNotContain("priority");
        for (String bound : List.of("0.5", "1.5", "1e30")) {
            String output = runSearchCommand(
                            commitTs, "--filter={\"field\": \"priority\", \"gte\": " + bound + "}", "note")
                    .requireSuccess();
            assertThat(output.contains("note")).as(output).isEqualTo(bound.equals("0.5"));
        }
        assertThat(runSearchCommand(commitTs, "--filter={\"field\": \"priority\", \"gte\": \"2026-03-01\"}", "note")
                        .errors())
                .contains("field 'priority' with type string");
        for (String bound : List.of("true", "9223372036854775808")) {
            assertThat(runSearchCommand(commitTs, "--filter={\"field\": \"priority\", \"gte\": " + bound + "}", "note")
                            .errors())
                    .contains("gte must be an integer");
        }
        assertThat(runSearchCommand(commitTs, "--filter={\"field\": \"priority\", \"gte\": null}", "note")
                        .errors())
                .contains("must have exactly one of eq, in, a range");
    }

    @Test
    void pagesThroughASortOfEveryType() {
        String longPrefix = "m".repeat(SortKey.MAX_COMMON_PREFIX_BYTES);
        List<Object> values = List.of(
                -1,
                10,
                "",
                "10",
                "9",
                "Z",
                List.of("y", "aa"),
                "b",
                longPrefix,
                longPrefix + "aaa",
                longPrefix + "b",
                "ｚ",
                "😀",
                false,
                true,
                List.of());
        writeDocuments(IntStream.range(0, values.size())
                .mapToObj(index ->
                        new Document(Integer.toHexString(15 - index), "note", Map.of("key", values.get(index))))
                .toList());

        for (int limit : List.of(1, 3, 100)) {
            SearchRequest request = SearchRequest.of("note").withLimit(limit);
            assertThat(String.join("", listAllIds(request.withSort(Sort.ascending("key")))))
                    .isEqualTo("fedcba9876543210");
            assertThat(String.join("", listAllIds(request.withSort(Sort.descending("key")))))
                    .isEqualTo("ef3495678abcd120");
        }
        writeDocuments(List.of(new Document("x", "note", Map.of("key", longPrefix + "ab"))));
        assertRefused(SearchRequest.of("note").withSort(Sort.descending("key")), "cannot order documents '6' and 'x'");
    }

    @Test
    void acceptsAQueryAtBothLimitsWithEveryOption(@TempDir Path directory) throws IOException {
        String words = joinWords(IntStream.range(0, Limits.MAX_QUERY_TOKEN_COUNT));
        String query = Strings.padEnd((words + " ").repeat(6), Limits.MAX_QUERY_BYTES, ' ');
        // From 128 documents on, each term takes two bytes of a cursor.
        long commitTs = writeDocuments(IntStream.range(100, 230)
                .mapToObj(id -> new Document("t" + id, id == 100 ? query : words))
                .toList());
        SearchRequest request = SearchRequest.of(query).withLimit(100).withFields(List.of());

        for (SearchMode mode : SearchMode.values()) {
            assertThat(listAllIds(request.withMode(mode).withRankWindow(200)))
                    .hasSize(130)
                    .doesNotHaveDuplicates();
        }
        Hit hit = sendSearch(request.withLimit(1)
                        .withMatch(MatchMode.ALL)
                        .withExplain(true)
                        .withHighlight(HighlightOptions.DEFAULT))
                .hits()
                .getFirst();
        assertThat(hit.keyword().terms()).hasSize(Limits.MAX_QUERY_TOKEN_COUNT);
        assertThat(hit.highlights()).isNotEmpty();
        assertThat(listIds(sendSearch(SearchRequest.of('"' + query.strip()).withPhrases(true))))
                .containsExactly("t100");
        Path queryFile = Files.writeString(directory.resolve("query.txt"), query);
        assertThat(runSearchCommand(commitTs, "--query-file=" + queryFile).requireSuccess())
                .contains("t100");
        assertRefused(SearchRequest.of(query + " "), "limit is 262144");
        assertRefused(SearchRequest.of(words + " zzz"), "8192");
    }

    /** Spells each number with the letters a to j. */
    private static String joinWords(IntStream numbers) {
        return numbers.mapToObj(number -> Integer.toString(number)
                        .chars()
                        .mapToObj(digit -> Character.toString(digit - '0' + 'a'))
                        .collect(Collectors.joining()))
                .collect(Collectors.joining(" "));
    }

    private long writeDocuments(List<Document> documents) {
        return client.write(collection, WriteRequest.ofUpserts(documents).withTimeoutMs(TIMEOUT_MS));
    }

    private SearchResponse sendSearch(SearchRequest request) {
        return client.search(collection, request.withTimeoutMs(TIMEOUT_MS));
    }

    private List<String> listAllIds(SearchRequest request) {
        return listPages(request).stream()
                .flatMap(page -> listIds(page).stream())
                .toList();
    }

    private List<SearchResponse> listPages(SearchRequest request) {
        List<SearchResponse> pages = new ArrayList<>(List.of(sendSearch(request)));
        while (pages.getLast().nextCursor() != null) {
            pages.add(sendSearch(request.withCursor(pages.getLast().nextCursor())));
        }
        return pages;
    }

    private static List<String> listIds(SearchResponse response) {
        return response.hits().stream().map(Hit::id).toList();
    }

    private CommandResult runSearchCommand(long minTs, String... arguments) {
        String[] options = {"--collection=" + collection, "--min-ts=" + minTs, "--timeout-ms=" + TIMEOUT_MS};
        return CommandResult.runCommand(
                cluster.getBrokers().getFirst(), "search", ObjectArrays.concat(options, arguments, String.class));
    }

    private void assertRefused(SearchRequest request, String expectedText) {
        assertThatThrownBy(() -> sendSearch(request))
                .hasMessageContaining(expectedText)
                .isInstanceOfSatisfying(
                        TidemarkClientException.class,
                        failure -> assertThat(failure.getError().code()).isEqualTo("invalid_request"));
    }
}
