package io.tidemark.clustertests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Streams;
import io.tidemark.cli.cluster.LocalCluster;
import io.tidemark.client.Document;
import io.tidemark.client.Facet;
import io.tidemark.client.Filter;
import io.tidemark.client.Hit;
import io.tidemark.client.Json;
import io.tidemark.client.MatchMode;
import io.tidemark.client.Patch;
import io.tidemark.client.SearchMode;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.SearchResponse;
import io.tidemark.client.SearchResponse.FacetCount;
import io.tidemark.client.Sort;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkClientException;
import io.tidemark.client.WriteRequest;
import io.tidemark.verifier.reference.ReferenceCollection;
import io.tidemark.verifier.reference.ResponseChecker;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Filters, sorts and facets on every type of attribute, on one cluster of real processes. */
class AttributeFeaturesTest {
    private static final List<Object> NUMBERS = List.of(
            -Double.MAX_VALUE,
            Math.nextDown(-0x1p63),
            -0x1p63,
            Long.MIN_VALUE,
            Long.MIN_VALUE + 1,
            -1.5,
            -1L,
            -0.5,
            -0.0,
            0L,
            Double.MIN_VALUE,
            0.3,
            1L,
            1.0,
            1.5,
            0x1p53,
            (1L << 53) + 1,
            Long.MAX_VALUE,
            0x1p63,
            Double.MAX_VALUE);
    private static final List<Object> STRINGS = List.of(
            "",
            "a",
            "a\0",
            "a".repeat(63) + "é",
            "a".repeat(64),
            "a".repeat(65),
            "a".repeat(70) + "b",
            "a".repeat(70) + "c",
            "a".repeat(71),
            "ｚ",
            "😀");
    private static final List<Object> INTEGERS = List.of(Long.MIN_VALUE, -1L, 0L, 1L, 2L, Long.MAX_VALUE);
    private static final List<String> FIELDS = List.of("a", "b", "c", "flag", "absent");
    private static final SearchRequest ALL_DOCUMENTS = SearchRequest.of("")
            .withMode(SearchMode.KEYWORD)
            .withMatch(MatchMode.FILTER)
            .withTimeoutMs(30_000);

    private static LocalCluster cluster;
    private static TidemarkClient client;
    private final Random random = new Random(1);

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster =
                LocalCluster.start(new LocalCluster.Options(directory, 0, 3, 1, 3, Map.of("flush_interval", "500ms")));
        client = TestClients.createRetryingClient(cluster.getBrokers());
    }

    @AfterAll
    static void stopCluster() throws Exception {
        client.close();
        cluster.close();
    }

    @Test
    void randomSearchesEqualTheReferenceInHeadsAndSegments() {
        client.createCollection("neighbor");
        client.createCollection("random");
        client.setIndexingPaused(true);
        client.write("neighbor", generateWrite(100));
        ReferenceCollection reference = new ReferenceCollection();
        WriteRequest write = generateWrite(600);
        long firstTs = client.write("random", write);
        reference.applyWrite(firstTs, write);
        checkRandomSearches(reference, firstTs);

        client.setIndexingPaused(false);
        client.requestFlush();
        await().atMost(Duration.ofMinutes(1))
                .until(client::getStatus, status -> status.segmentCount() > 0 && status.deltaRowCount() == 0);
        client.setIndexingPaused(true);
        WriteRequest edits = generateWrite(100);
        long secondTs = client.write("random", edits);
        reference.applyWrite(secondTs, edits);
        checkRandomSearches(reference, secondTs);
    }

    @Test
    void patchedNumbersCompareByValue() {
        client.createCollection("patched");
        client.write(
                "patched",
                WriteRequest.ofUpserts(List.of(
                        new Document("a", "", Map.of("n", 2L, "m", 1L)),
                        new Document("b", "", Map.of()),
                        new Document("c", "", Map.of("n", 0.3)),
                        new Document("d", "", Map.of()))));
        long commitTs = client.write(
                "patched",
                WriteRequest.ofPatches(List.of(
                        new Patch("b", Map.of("n", 2.0, "m", 1.5)), new Patch("d", Map.of("n", List.of(7L, -1L))))));
        SearchRequest request = ALL_DOCUMENTS.withMinTs(commitTs);

        SearchResponse sorted = client.search(
                "patched",
                request.withSort(Sort.ascending("n").thenBy(Sort.descending("m")))
                        .plusFacet(new Facet("n", 0.1)));
        assertThat(sorted.hits()).map(hit -> hit.attributes().get("n")).containsExactly(List.of(7L, -1L), 0.3, 2.0, 2L);
        assertThat(sorted.facets())
                .containsEntry(
                        "n",
                        List.of(
                                new FacetCount(-1L, 1),
                                new FacetCount(0.3, 1),
                                new FacetCount(2L, 2),
                                new FacetCount(7L, 1)));
        assertThat(client.search("patched", request.withFilter(new Filter.Equal("n", 2.0)))
                        .hits())
                .map(Hit::id)
                .containsExactly("a", "b");
        assertThat(client.search("patched", request.withFilter(new Filter.Exists("m", false)))
                        .hits())
                .map(Hit::id)
                .containsExactly("c", "d");
    }

    @Test
    void refusesInvalidOptionsByName() {
        client.createCollection("refusals");
        long commitTs = client.write(
                "refusals",
                WriteRequest.ofUpserts(IntStream.range(0, 11)
                        .mapToObj(index -> new Document(
                                "d" + index,
                                "",
                                Map.of(
                                        "n",
                                        IntStream.range(1_000 * index, 1_000 * index + 1_000)
                                                .toArray())))
                        .toList()));
        Sort key = Sort.ascending("n");
        Map.of(
                        "3 sort keys",
                        ALL_DOCUMENTS.withSort(key.thenBy(key).thenBy(key).thenBy(key)),
                        "'filter.lt' must be a number",
                        ALL_DOCUMENTS.withFilter(new Filter.Range("n", 1L, null, "z", null)),
                        "with type string",
                        ALL_DOCUMENTS.withFilter(new Filter.Range("n", "a", null, null, null)),
                        "'facets[0].interval' must be",
                        ALL_DOCUMENTS.plusFacet(new Facet("n", 0)),
                        "another interval",
                        ALL_DOCUMENTS.withFacets(List.of("n")).plusFacet(new Facet("n", 5)),
                        "10000 intervals",
                        ALL_DOCUMENTS.plusFacet(new Facet("n", 1)))
                .forEach((message, request) -> assertThatThrownBy(
                                () -> client.search("refusals", request.withMinTs(commitTs)))
                        .isInstanceOf(TidemarkClientException.class)
                        .hasMessageContaining(message));
        for (List<?> array : List.of(List.of(1L, "a"), List.of("a", 1L), List.of(1L, 1.5))) {
            WriteRequest write = WriteRequest.ofUpserts(List.of(new Document("a", "", Map.of("n", array))));
            assertThatThrownBy(() -> client.write("refusals", write)).hasMessageContaining("attributes.n[1]' must be");
        }
    }

    private void checkRandomSearches(ReferenceCollection reference, long snapshotTs) {
        for (int round = 0; round < 150; round++) {
            SearchRequest request = generateSearch().withSnapshotTs(snapshotTs);
            assertThat(Json.MAPPER.readValue(Json.MAPPER.writeValueAsString(request), SearchRequest.class))
                    .isEqualTo(request);
            List<SearchResponse> pages = Streams.stream(client.searchPages("random", request))
                    .limit(4)
                    .toList();
            assertThat(ResponseChecker.checkPages(reference, request, pages))
                    .as("%s", request)
                    .isEmpty();
        }
    }

    private SearchRequest generateSearch() {
        if (random.nextInt(6) == 0) {
            return SearchRequest.of("ticket")
                    .withMode(SearchMode.VECTOR)
                    .withExact(true)
                    .withTimeoutMs(30_000)
                    .withFilter(generateFilter());
        }
        Sort sort = Stream.generate(() -> new Sort(pickElement(FIELDS), pickElement(List.of(Sort.Order.values()))))
                .limit(random.nextInt(1, 4))
                .reduce(Sort::thenBy)
                .orElseThrow();
        return ALL_DOCUMENTS
                .withFilter(random.nextInt(4) == 0 ? null : generateFilter())
                .withCount(true)
                .withSort(sort)
                .withLimit(pickElement(List.of(1, 7, 40, 160)))
                .withFacetLimit(100)
                .plusFacet(new Facet(
                        pickElement(FIELDS),
                        random.nextInt(3) == 0
                                ? null
                                : pickElement(List.<Number>of(1L, 7L, 0.1, 2.5, Long.MAX_VALUE, 1e308))));
    }

    private Filter generateFilter() {
        int kind = random.nextInt(6);
        if (kind == 0) {
            return new Filter.Exists(pickElement(FIELDS), random.nextBoolean());
        }
        if (kind == 1) {
            return new Filter.In("a", pickElements(NUMBERS));
        }
        int boundMask = pickElement(List.of(1, 2, 4, 8, 5, 6, 9, 10, 15));
        IntFunction<@Nullable Object> pickBound =
                bit -> (boundMask & bit) == 0 ? null : pickElement(kind < 4 ? NUMBERS : STRINGS);
        return new Filter.Range("a", pickBound.apply(1), pickBound.apply(2), pickBound.apply(4), pickBound.apply(8));
    }

    private WriteRequest generateWrite(int documentCount) {
        List<Document> documents = new ArrayList<>();
        for (int index = 0; index < documentCount; index++) {
            Map<String, Object> attributes = new LinkedHashMap<>(Map.of("flag", random.nextBoolean()));
            for (String field : List.of("a", "b", "c")) {
                if (random.nextInt(5) > 0) {
                    attributes.put(
                            field,
                            pickElement(List.of(
                                    pickElement(NUMBERS),
                                    pickElement(NUMBERS),
                                    pickElement(STRINGS),
                                    pickElements(STRINGS),
                                    pickElements(INTEGERS),
                                    random.nextBoolean())));
                }
            }
            documents.add(new Document("d" + index, "ticket", attributes));
        }
        return WriteRequest.ofUpserts(documents);
    }

    private <T> T pickElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private List<Object> pickElements(List<Object> elements) {
        return Stream.generate(() -> pickElement(elements))
                .limit(random.nextInt(4))
                .toList();
    }
}
