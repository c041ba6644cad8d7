package io.tidemark.clustertests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.cli.cluster.LocalCluster;
import io.tidemark.client.Analyzer;
import io.tidemark.client.Boost;
import io.tidemark.client.CollectionSettings;
import io.tidemark.client.DenseVector;
import io.tidemark.client.Document;
import io.tidemark.client.Facet;
import io.tidemark.client.Filter;
import io.tidemark.client.HighlightOptions;
import io.tidemark.client.MatchMode;
import io.tidemark.client.SearchMode;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.SearchResponse;
import io.tidemark.client.SearchResponse.FacetCount;
import io.tidemark.client.Sort;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.WriteRequest;
import io.tidemark.testsupport.Polling;
import io.tidemark.verifier.reference.ReferenceCollection;
import io.tidemark.verifier.reference.ResponseChecker;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;

/** Typos, synonyms, boosts and collapse on 200 partitions, of which no reader has all. Each test has its own collections. */
class RelevanceOptionsTest {
    private static final Map<String, Integer> WEIGHTS = Map.of("subject", 3, "notes", 1);
    private static final List<String> WORDS = List.of(
            "refund refunds refunded billing billed kettle settle delivery deliveries connection connecting wi-fi wifi e-mail mail 2fa mfa 7001 счет 手机壳"
                    .split(" "));

    private static LocalCluster cluster;
    private static TidemarkClient client;

    @BeforeAll
    static void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
        cluster = LocalCluster.start(new LocalCluster.Options(directory, 0, 200, 2, 3, Map.of("flush_interval", "3s")));
        client = TestClients.createRetryingClient(cluster.getBrokers());
        CommandResult.runCommand(cluster.getBrokers().getFirst(), "set-replicas", "--keyword=1")
                .requireSuccess();
        Polling.createPoller(Duration.ofMinutes(2), Duration.ofMillis(200)).until(() -> {
            List<JsonNode> replicas = client.getStatusJson().findValues("keyword_readers");
            return replicas.stream().allMatch(names -> names.size() == 1)
                    && Set.copyOf(replicas).size() == 2;
        });
    }

    @AfterAll
    static void stopCluster() throws Exception {
        client.close();
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource({"200, MULTILINGUAL", "1, MULTILINGUAL_ENGLISH"})
    void pagesEqualTheReference(int partitionCount, Analyzer analyzer) {
        Random random = new Random(partitionCount);
        String collection = "random-" + partitionCount;
        client.createCollection(
                collection,
                CollectionSettings.DEFAULT
                        .withPartitions(partitionCount)
                        .withAnalyzer(analyzer)
                        .withTextFields(WEIGHTS));
        ReferenceCollection reference = new ReferenceCollection(analyzer, WEIGHTS);
        List<Long> timestamps = new ArrayList<>();
        int correctionCount = 0;
        for (int round = 0; round < 4; round++) {
            WriteRequest write = WriteRequest.ofUpserts(random.ints(400, 0, 600)
                    .distinct()
                    .mapToObj(id -> generateDocument(random, id))
                    .toList());
            timestamps.add(client.write(collection, write));
            reference.applyWrite(timestamps.getLast(), write);
            for (int query = 0; query < 60; query++) {
                SearchRequest request =
                        generateSearch(random).withSnapshotTs(timestamps.get(random.nextInt(timestamps.size())));
                List<SearchResponse> pages = readPages(collection, request, 4);
                assertThat(ResponseChecker.checkPages(reference, request, pages))
                        .as("%s", request)
                        .isEmpty();
                correctionCount += pages.getFirst().corrections().size();
            }
        }
        assertThat(correctionCount).isGreaterThan(20);
    }

    @Test
    void correctionRevealsNoWordOutsideTheFilterTheFieldsOrTheSnapshot() {
        client.createCollection("private", CollectionSettings.DEFAULT.withTextFields(WEIGHTS));
        long firstTs = client.write(
                "private",
                WriteRequest.ofUpserts(List.of(
                        Document.ofTexts("a", Map.of("subject", "kettle 7001", "notes", "fraud"), Map.of("team", 1)),
                        Document.ofTexts("b", Map.of("subject", "lawsuit"), Map.of("team", 2)),
                        Document.ofTexts("c", Map.of("subject", "merger"), Map.of("team", 1)))));
        long secondTs = client.write("private", WriteRequest.ofDeletes(List.of("c")));
        SearchRequest request = createSearch("Ketle fruad lawsit mergers 7002").withTypos(true);

        assertThat(client.search("private", request.withSnapshotTs(firstTs)).corrections())
                .isEqualTo(Map.of("ketle", "kettle", "fruad", "fraud", "lawsit", "lawsuit", "mergers", "merger"));
        assertThat(client.search(
                                "private",
                                request.withSnapshotTs(secondTs)
                                        .withFilter(new Filter.Equal("team", 1))
                                        .withSearchFields(List.of("subject")))
                        .corrections())
                .isEqualTo(Map.of("ketle", "kettle"));
    }

    @ParameterizedTest
    @EnumSource(SearchMode.class)
    void collapsedPagesAreFullAlthoughOneValueFillsTheWindow(SearchMode mode) {
        String collection = "chunks-" + mode;
        client.createCollection(collection, CollectionSettings.DEFAULT);
        long commitTs = client.write(
                collection,
                WriteRequest.ofUpserts(IntStream.range(0, 3_000)
                        .mapToObj(id -> id < 48
                                ? new Document("c-" + id, "kettle lid", Map.of("article", id / 2))
                                : new Document("c-" + id, "kettle", Map.of("article", "manual")))
                        .toList()));

        List<SearchResponse> pages = readPages(
                collection,
                createSearch("kettle").withMode(mode).withCollapse("article").withMinTs(commitTs),
                4);

        assertThat(pages).extracting(page -> page.hits().size()).containsExactly(10, 10, 5);
        assertThat(pages.stream()
                        .flatMap(page -> page.hits().stream())
                        .map(hit -> hit.attributes().get("article")))
                .doesNotHaveDuplicates()
                .startsWith("manual");
        assertThat(pages.getLast().windowExhausted()).isFalse();
    }

    @Test
    void searchCommandPassesEachOption() {
        client.createCollection("command", CollectionSettings.DEFAULT);
        long commitTs = client.write(
                "command",
                WriteRequest.ofUpserts(List.of(
                        new Document("old", "2fa reset", Map.of("ticket", 1, "day", 0)),
                        new Document("new", "mfa reset", Map.of("ticket", 1, "day", 9)),
                        new Document("newest", "mfa reset", Map.of("ticket", 1, "day", 10)))));

        String output = CommandResult.runCommand(
                        cluster.getBrokers().getFirst(),
                        "search",
                        "--collection=command",
                        "--min-ts=" + commitTs,
                        "--match=all",
                        "--typos",
                        "--synonyms=2fa,mfa",
                        "--collapse=ticket",
                        "--boost={\"field\": \"day\", \"origin\": 10, \"half_life\": 1}",
                        "2fa",
                        "rest")
                .requireSuccess();

        assertThat(output)
                .contains("Searched for 'reset' in place of 'rest'.", "newest")
                .containsOnlyOnce("fa reset");
    }

    @Test
    void refusesInvalidOptionsAndACursorOfOtherOptions() {
        client.createCollection("invalid", CollectionSettings.DEFAULT);
        long commitTs = client.write(
                "invalid",
                WriteRequest.ofUpserts(List.of(
                        new Document("a", "kettle", Map.of("day", "2026-01-01")),
                        new Document("b", "kettle", Map.of()))));
        SearchRequest request = createSearch("kettle").withLimit(1).withMinTs(commitTs);
        SearchRequest nextPage =
                request.withCursor(client.search("invalid", request).nextCursor());
        List<Boost> boosts = List.of(new Boost.Decay("day", 1, 1, 1));

        assertRefusal(request.withBoosts(boosts), "'boosts' compares field 'day' with type integer or decimal");
        assertRefusal(request.withBoosts(List.of(new Boost.Decay("day", 1, 0, 1))), "a number above 0");
        assertRefusal(request.withBoosts(boosts).withSort(Sort.ascending("day")), "which 'sort' ignores");
        assertRefusal(request.withSynonyms(List.of(List.of("2fa", "two factor"))), "splits into 2 words");
        assertRefusal(request.withTypos(true).withMode(SearchMode.VECTOR), "'typos' needs the keyword lane");
        for (SearchRequest changed : List.of(
                nextPage.withTypos(true),
                nextPage.withCollapse("day"),
                nextPage.withBoosts(boosts),
                nextPage.withSynonyms(List.of(List.of("a", "b"))))) {
            assertRefusal(changed, "belongs to a different search");
        }
    }

    @Test
    void boostRaisesANegativeScore() {
        client.createCollection("negative", CollectionSettings.DEFAULT.withVectorDimensions(2));
        long commitTs = client.write(
                "negative",
                WriteRequest.ofUpserts(List.of(
                        new Document("normal", "", Map.of()).withVector(DenseVector.of(-3, 4)),
                        new Document("urgent", "", Map.of("urgent", true)).withVector(DenseVector.of(-4, 3)))));

        SearchResponse response = client.search(
                "negative",
                createSearch("")
                        .withMode(SearchMode.VECTOR)
                        .withVector(DenseVector.of(1, 0))
                        .withMinTs(commitTs)
                        .withBoosts(List.of(new Boost.Conditional(new Filter.Equal("urgent", true), 3))));

        assertThat(response.hits())
                .map(hit -> hit.id() + " " + hit.score())
                .containsExactly("urgent -0.2", "normal -0.6");
    }

    @Test
    void intervalsStayApartAndInOrderAlthoughTheirBoundsRoundToOneDouble() {
        long base = 1_800_000_000_000_000_000L;
        client.createCollection("intervals", CollectionSettings.DEFAULT);
        List<Long> offsets = List.of(3L, 4L, 5L, 8L, 8L, 9L, 13L);
        long commitTs = client.write(
                "intervals",
                WriteRequest.ofUpserts(IntStream.range(0, offsets.size())
                        .mapToObj(id -> new Document("d-" + id, "kettle", Map.of("time", base + offsets.get(id))))
                        .toList()));

        SearchResponse response = client.search(
                "intervals", createSearch("kettle").withMinTs(commitTs).plusFacet(new Facet("time", 2.5)));

        assertThat(response.facets())
                .containsEntry(
                        "time",
                        List.of(
                                new FacetCount(new BigDecimal("1800000000000000002.5"), 2),
                                new FacetCount(base + 5, 1),
                                new FacetCount(new BigDecimal("1800000000000000007.5"), 3),
                                new FacetCount(new BigDecimal("1800000000000000012.5"), 1)));
    }

    @Test
    void collapsedSortRefusesOnlyThePageThatDependsOnTwoLongValues() {
        client.createCollection("long-values", CollectionSettings.DEFAULT);
        long commitTs = client.write(
                "long-values",
                WriteRequest.ofUpserts(IntStream.range(10, 32)
                        .mapToObj(id -> new Document(
                                "d-" + id,
                                "kettle",
                                Map.of("article", id, "title", (id < 30 ? "a" : "z".repeat(5_000)) + id)))
                        .toList()));
        SearchRequest request = createSearch("kettle")
                .withMode(SearchMode.KEYWORD)
                .withMinTs(commitTs)
                .withCollapse("article")
                .withSort(Sort.ascending("title"));

        List<SearchResponse> pages = readPages("long-values", request, 2);

        assertThat(pages).map(page -> page.hits().getLast().id()).containsExactly("d-19", "d-29");
        assertThatThrownBy(() -> client.search(
                        "long-values", request.withCursor(pages.getLast().nextCursor())))
                .hasMessageContaining("cannot order documents 'd-30' and 'd-31'");
    }

    private static void assertRefusal(SearchRequest request, String message) {
        assertThatThrownBy(() -> client.search("invalid", request)).hasMessageContaining(message);
    }

    private static SearchRequest createSearch(String query) {
        return SearchRequest.of(query).withTimeoutMs(30_000);
    }

    private static List<SearchResponse> readPages(String collection, SearchRequest request, int maxPageCount) {
        List<SearchResponse> pages = new ArrayList<>(List.of(client.search(collection, request)));
        while (pages.size() < maxPageCount && pages.getLast().nextCursor() != null) {
            pages.add(
                    client.search(collection, request.withCursor(pages.getLast().nextCursor())));
        }
        return pages;
    }

    private static Document generateDocument(Random random, int id) {
        Map<String, Object> attributes =
                new HashMap<>(Map.of("team", random.nextInt(10), "day", random.nextInt(400) / 4.0));
        long ticket = random.nextInt(1 + random.nextInt(30));
        if (random.nextInt(50) > 0) {
            attributes.put(
                    "ticket",
                    List.of(ticket, (double) ticket, "t".repeat(70) + ticket, List.of(ticket, ticket + 1), ticket > 3)
                            .get(random.nextInt(5)));
        }
        return Document.ofTexts(
                "t-" + id,
                Map.of("subject", generateWords(random, 3, 30), "notes", generateWords(random, 6, 30)),
                attributes);
    }

    private static SearchRequest generateSearch(Random random) {
        SearchRequest request = createSearch(List.of("%s %s", "%s %s", "\"%s\" %s", "%s -%s")
                        .get(random.nextInt(4))
                        .formatted(generateWords(random, 2, 2), generateWords(random, 1, 2)))
                .withExact(true)
                .withLimit(3 + random.nextInt(15))
                .withRankWindow(random.nextBoolean() ? 8 : 100)
                .withExplain(random.nextInt(4) == 0)
                .withHighlight(random.nextInt(4) == 0 ? HighlightOptions.DEFAULT : null)
                .withFilter(random.nextBoolean() ? new Filter.Equal("team", random.nextInt(10)) : null)
                .withCollapse(random.nextBoolean() ? "ticket" : null)
                .withBoosts(
                        random.nextBoolean()
                                ? null
                                : List.of(
                                        new Boost.Conditional(new Filter.Equal("team", 3), 0.5),
                                        new Boost.Decay(random.nextBoolean() ? "day" : "ticket", 20, 7.5, 2),
                                        new Boost.Conditional(new Filter.Exists("ticket", false), 3)));
        if (random.nextInt(6) == 0) {
            return request.withMode(SearchMode.VECTOR);
        }
        return request.withMode(random.nextBoolean() ? SearchMode.KEYWORD : SearchMode.HYBRID)
                .withTypos(random.nextInt(4) > 0)
                .withPhrases(true)
                .withExclusions(true)
                .withPrefix(random.nextInt(3) == 0)
                .withCount(random.nextBoolean())
                .withMatch(random.nextBoolean() ? MatchMode.ALL : MatchMode.ANY)
                .withSearchFields(random.nextBoolean() ? List.of("subject") : null)
                .withSort(request.boosts() == null && random.nextInt(3) == 0 ? Sort.ascending("day") : null)
                .withSynonyms(
                        random.nextBoolean()
                                ? null
                                : List.of(
                                        List.of("2FA", "mfa"),
                                        List.of("e-mail", "Wi-Fi", "deliveries"),
                                        List.of("mfa", "счёт")));
    }

    /** One in {@code typoInterval} words lacks a character. */
    private static String generateWords(Random random, int maxWordCount, int typoInterval) {
        return Stream.generate(() -> {
                    StringBuilder word = new StringBuilder(WORDS.get(random.nextInt(WORDS.size())));
                    return random.nextInt(typoInterval) == 0 ? word.deleteCharAt(random.nextInt(word.length())) : word;
                })
                .limit(1L + random.nextInt(maxWordCount))
                .collect(Collectors.joining(" "));
    }
}
