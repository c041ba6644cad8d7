package io.tidemark.clustertests;

import static io.tidemark.clustertests.LargestRequests.createList;
import static io.tidemark.clustertests.LargestRequests.padNumber;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Futures;
import io.tidemark.api.Limits;
import io.tidemark.benchmarks.cluster.ManagedCluster;
import io.tidemark.client.Document;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.WriteRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * P11 for requests at the documented limits, with 448 MiB of heap in every process, while another collection on the same
 * partitions is searched with the default timeout, with and without the {@code min_ts} of a new write. {@code
 * -Dtidemark.fullLimits=true}, which {@code bin/test} passes, adds the volumes that take minutes.
 */
class LimitsTest {
    private static final boolean IS_FULL = Boolean.getBoolean("tidemark.fullLimits");
    private static final Duration TIMEOUT = Duration.ofMinutes(5);
    private static final int BATCH_SIZE = 256;
    private static final String LONGEST_TEXT = "refund a kettle ".repeat(Limits.MAX_TEXT_BYTES / 16);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    private static ManagedCluster cluster;
    private static JsonApi api;

    private final Random random = new Random(1);
    private final List<String> neighbourFailures = new CopyOnWriteArrayList<>();
    private final ScheduledExecutorService neighbourExecutor = Executors.newSingleThreadScheduledExecutor();
    private Future<?> neighbourSearches;
    private String path;
    private long commitTs;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestLauncher.startCluster(
                directory,
                List.of("--partitions=8", "--replicas=1", "--set=flush_interval=1s"),
                "env",
                "JDK_JAVA_OPTIONS=-Xmx448m -XX:ActiveProcessorCount=4");
        api = new JsonApi(cluster.getBrokers().getFirst());
        try (TidemarkClient client = TestClients.createRetryingClient(cluster.getBrokers())) {
            client.createCollection("neighbour");
            client.write(
                    "neighbour", WriteRequest.ofUpserts(createList(100, id -> new Document("t" + id, "refund " + id))));
        }
        await().atMost(TIMEOUT)
                .until(() -> sendNeighbourSearch(Map.of("query", "refund"))
                                .path("hits")
                                .size()
                        == 10);
    }

    @AfterAll
    static void stopCluster() {
        api.close();
        cluster.close();
    }

    @BeforeEach
    void startNeighbourSearches(TestInfo test) {
        path = "/v1/collections/" + test.getTestMethod().orElseThrow().getName();
        neighbourSearches =
                neighbourExecutor.scheduleWithFixedDelay(this::searchNeighbour, 0, 50, TimeUnit.MILLISECONDS);
    }

    private static JsonNode sendNeighbourSearch(Map<String, ?> search) {
        return api.sendRequest("POST", "/v1/collections/neighbour/search", search);
    }

    private void searchNeighbour() {
        checkNeighbourSearch(Map.of("query", "refund"));
        JsonNode write = api.sendRequest(
                "POST",
                "/v1/collections/neighbour/write",
                Map.of("upserts", List.of(Map.of("id", "t0", "text", "refund again"))));
        if (write.has("commit_ts")) {
            checkNeighbourSearch(
                    Map.of("query", "refund", "min_ts", write.path("commit_ts").asLong()));
        } else {
            neighbourFailures.add(write.toString());
        }
    }

    private void checkNeighbourSearch(Map<String, ?> search) {
        JsonNode response = sendNeighbourSearch(search);
        if (response.path("hits").size() != 10) {
            neighbourFailures.add(response.toString());
        }
    }

    @AfterEach
    void checkNeighbourAndNodes() {
        try (neighbourExecutor) {
            checkNodeLogs();
            waitUntilFlushed();
            assertThat(api.sendRequest("DELETE", path, null).has("dropped_ts")).isTrue();
            searchNeighbour();
            assertThat(neighbourSearches).isNotDone();
        }
        checkNodeLogs();
        assertThat(neighbourFailures).isEmpty();
    }

    @Test
    void mostOperationsWithTheLongestIds() {
        createCollection(Map.of());
        List<String> ids = createList(Limits.MAX_OPERATION_COUNT, id -> padNumber(id, Limits.MAX_ID_BYTES));
        commitWrite("upserts", Lists.transform(ids, id -> Map.of("id", id, "text", "kettle ".repeat(160))));
        commitWrite("patches", Lists.transform(ids, id -> Map.of("id", id, "attributes", Map.of("open", true))));

        assertThat(sendRead("get", Map.of("ids", ids)).path("documents").size()).isEqualTo(ids.size());
        assertThat(sendRead("search", Map.of("query", "kettle", "limit", 1000, "rank_window", 1000, "explain", true))
                        .path("hits")
                        .size())
                .isEqualTo(1000);
        commitWrite("deletes", ids);
        assertThat(countMatches(Map.of("and", List.of()))).isZero();
    }

    @Test
    void longestTextsOfDistinctTokens() {
        createCollection(Map.of());
        List<String> texts = createList(15, _ -> createHanText(Limits.MAX_TEXT_BYTES / 3));
        commitWrite("upserts", createList(texts.size(), id -> Map.of("id", "d" + id, "text", texts.get(id))));
        patchDocuments(texts.size());

        String query = texts.getFirst().substring(0, Limits.MAX_QUERY_TOKEN_COUNT / 2);
        assertThat(sendRead("search", Map.of("query", query, "highlight", true, "explain", true))
                        .at("/hits/0/id")
                        .asString())
                .isEqualTo("d0");
    }

    @Test
    void largestResponses() {
        createCollection(Map.of());
        int count = IS_FULL ? 300 : 75;
        writeDocuments(count, 15, id -> Map.of("id", "d" + id, "text", LONGEST_TEXT));
        patchDocuments(count);

        assertThat(sendRead("get", Map.of("ids", createList(64, id -> "d" + id), "fields", List.of("text")))
                        .path("documents")
                        .size())
                .isEqualTo(64);
        assertThat(api.sendRequest("POST", path + "/search", addSnapshot(Map.of("query", "kettle", "limit", 1000)))
                        .at("/error/message")
                        .asString())
                .contains("exceed the limit of 67108864 bytes");
        Map<String, Object> highlight = Map.of("snippet_count", 20, "snippet_length", 2000);
        assertThat(sendRead("search", Map.of("query", "a kettle", "limit", 63, "highlight", highlight))
                        .at("/hits/62/highlights")
                        .size())
                .isEqualTo(20);
        assertThat(sendRead("scan", Map.of("limit", 10_000))
                        .at("/documents/0/text")
                        .asString()
                        .length())
                .isEqualTo(Limits.MAX_TEXT_BYTES);
        assertThat(api.sendRequest("GET", path + "/changes?after_ts=0&limit=10000", null)
                        .at("/changes/0/upserts")
                        .size())
                .isEqualTo(15);
        commitWrite("deletes", createList(count, id -> "d" + id));
        assertThat(countMatches(Map.of("and", List.of()))).isZero();
    }

    @Test
    void batchesOfExpensiveRequests() {
        createCollection(Map.of());
        writeDocuments(30, 15, id -> Map.of("id", "d" + id, "text", LONGEST_TEXT));
        assertThat(countMatches(Map.of("and", List.of()))).isEqualTo(30);

        sendBatch("search", Map.of("query", "\"kettle a refund\"", "phrases", true, "mode", "keyword"));
        sendBatch("search", Map.of("query", "a kettle", "highlight", true));
        sendBatch("get", Map.of("ids", createList(30, id -> "d" + id)));
        sendBatch("write", Map.of("patches", List.of(Map.of("id", "d0", "attributes", Map.of("open", true)))));
    }

    /** The other fields of these operations are numbers and flags, whose cost does not depend on a body's size. */
    @Test
    void operatorRequestsWithTheLongestStrings() {
        createCollection(Map.of());
        JsonNode document = api.sendRequest("GET", "/openapi.json", null);
        UnaryOperator<JsonNode> resolver = schema ->
                schema.has("$ref") ? document.at(schema.get("$ref").asString().substring(1)) : schema;
        List<String> fieldNames = new ArrayList<>();
        document.get("paths")
                .forEachEntry((route, methods) -> methods.forEachEntry((method, operation) -> {
                    JsonNode schema = resolver.apply(operation.at("/requestBody/content/application~1json/schema"));
                    schema.path("properties").forEachEntry((name, property) -> {
                        if (operation.at("/tags/0").asString().equals("documents")
                                || !resolver.apply(property)
                                        .path("type")
                                        .toString()
                                        .contains("string")) {
                            return;
                        }
                        Map<String, Object> body = new HashMap<>();
                        for (JsonNode required : schema.path("required")) {
                            boolean isString = schema.get("properties")
                                    .get(required.asString())
                                    .path("type")
                                    .toString()
                                    .contains("string");
                            body.put(required.asString(), isString ? "a" : 1);
                        }
                        body.put(name, createLongestString());
                        fieldNames.add(name);
                        requireShortRefusals(
                                name,
                                () -> api.sendRequest(
                                                method.toUpperCase(Locale.ROOT),
                                                route.replace("/v1/collections/{name}", path),
                                                body)
                                        .toString());
                    });
                }));
        assertThat(fieldNames).contains("source", "origin", "update", "node", "new", "copy");
    }

    @Test
    void batchLinesAtTheSizeLimit() {
        createCollection(Map.of());
        String longest = createLongestString();
        for (String line : List.of("{\"path\": \"/%s\"}", "{\"path\": \"/v1/collections/%s/search\"}", "{\"%s\": 1}")) {
            byte[] body = (line.replace("%s", longest) + "\n{}").getBytes(UTF_8);
            requireShortRefusals(
                    line,
                    () -> new String(api.sendBytes("POST", "/v1/batch", body).readAllBytes(), UTF_8));
        }

        assertThat(api.sendBatch(
                        path + "/get",
                        addSnapshot(Map.of("ids", createList(250, id -> id + "a".repeat(250)))),
                        BATCH_SIZE))
                .hasSize(BATCH_SIZE)
                .containsOnly(200);
    }

    /** Its first character makes a Java string take two bytes for each. */
    private static String createLongestString() {
        return "\u20ac" + "a".repeat(Limits.MAX_REQUEST_BYTES - 200);
    }

    /** Sends {@code request} three times at once. Each response must be an error that does not repeat the body. */
    private static void requireShortRefusals(String description, Callable<String> request) {
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<String> response : createList(3, _ -> threads.submit(request))) {
                String body = Futures.getUnchecked(response);
                assertThat(body.length())
                        .as("the response's length for %s", description)
                        .isLessThan(2_000);
                assertThat(body).as(description).contains("\"error\"").doesNotContain("\"internal\"");
            }
        }
    }

    @Test
    void writeFarAboveTheSizeLimit() {
        createCollection(Map.of());
        Map<String, ?> write = Map.of("upserts", createList(100, id -> Map.of("id", "d" + id, "text", LONGEST_TEXT)));

        assertThat(api.sendRequest("POST", path + "/write", write)
                        .at("/error/code")
                        .asString())
                .isEqualTo("payload_too_large");
    }

    @Test
    void largestAttributes() {
        createCollection(Map.of());
        Map<String, String> widest = new HashMap<>();
        createList(Limits.MAX_ATTRIBUTE_COUNT, name -> padNumber(name, Limits.MAX_ATTRIBUTE_NAME_BYTES))
                .forEach(name -> widest.put(name, name));
        commitWrite("upserts", List.of(Map.of("id", "widest", "text", "", "attributes", widest)));
        // Together, two of these arrays are just within the limits of a patched document.
        List<String> elements = createList(Limits.MAX_ARRAY_ELEMENT_COUNT, element -> padNumber(element, 100));
        int count = IS_FULL ? 16 : 2;
        for (int id = 0; id < count; id++) {
            commitWrite(
                    "upserts", List.of(Map.of("id", "d" + id, "text", "kettle", "attributes", Map.of("a", elements))));
            commitWrite("patches", List.of(Map.of("id", "d" + id, "attributes", Map.of("b", elements))));
        }

        assertThat(countMatches(Map.of("field", "b", "in", elements.subList(0, Limits.MAX_FILTER_VALUE_COUNT))))
                .isEqualTo(count);
        List<String> fields =
                createList(1000, name -> "attributes." + padNumber(name, Limits.MAX_ATTRIBUTE_NAME_BYTES));
        assertThat(sendRead("get", Map.of("ids", List.of("widest", "d0"), "fields", fields))
                        .at("/documents/0/attributes")
                        .size())
                .isEqualTo(widest.size());
        assertThat(sendRead("get", Map.of("ids", List.of("d0", "d1")))
                        .at("/documents/1/attributes/b")
                        .size())
                .isEqualTo(elements.size());
        assertThat(sendRead("scan", Map.of()).at("/documents/0/attributes/b").size())
                .isEqualTo(elements.size());
        sendBatch("get", Map.of("ids", List.of("d0")));
    }

    @Test
    void manyRowsWithLongArrays() {
        createCollection(Map.of("partitions", 1));
        List<String> elements = createList(4200, element -> Integer.toString(element, Character.MAX_RADIX));
        int count = IS_FULL ? 32_768 : 1024;
        writeDocuments(count, 256, id -> Map.of("id", "d" + id, "text", "", "attributes", Map.of("tags", elements)));

        assertThat(countMatches(Map.of("field", "tags", "eq", elements.getLast())))
                .isEqualTo(count);
        assertThat(sendRead("search", Map.of("match", "filter", "mode", "keyword", "facets", List.of("tags")))
                        .at("/facets/tags/0/count")
                        .asInt())
                .isEqualTo(count);
    }

    @Test
    void largestFacets() {
        createCollection(Map.of());
        List<String> values = createList(Limits.MAX_FACET_VALUE_COUNT, value -> padNumber(value, 41));
        // Strings of this length are indexed as digests.
        List<String> longValues = createList(65_536, value -> padNumber(value, 64));
        writeDocuments(
                16,
                2,
                id -> Map.of(
                        "id",
                        "d" + id,
                        "text",
                        "kettle",
                        "attributes",
                        Map.of("f" + id, id == 0 ? longValues : values)));

        Map<String, Object> search = Map.of(
                "query", "kettle", "fields", List.of(), "facets", createList(16, id -> "f" + id), "facet_limit", 1000);
        assertThat(sendRead("search", search).path("facets"))
                .extracting(JsonNode::size)
                .hasSize(16)
                .containsOnly(1000);
        // One of these searches takes several seconds by itself.
        sendBatch("search", addSnapshot(search));
    }

    @Test
    void largestFilters() {
        createCollection(Map.of());
        writeDocuments(10_000, 10_000, id -> Map.of("id", "d" + id, "text", "kettle", "attributes", Map.of("n", id)));
        Object widest = Map.of(
                "or",
                createList(Limits.MAX_FILTER_VALUE_COUNT - 1, id -> negateFilter(Map.of("field", "n", "eq", id), 4)));

        assertThat(countMatches(widest)).isEqualTo(9999);
        assertThat(sendRead("search", Map.of("query", "kettle", "filter", widest))
                        .path("hits")
                        .size())
                .isEqualTo(10);
        assertThat(countMatches(negateFilter(Map.of("field", "n", "eq", 0), Limits.MAX_FILTER_DEPTH - 1)))
                .isEqualTo(9999);
    }

    @Test
    void longestQuery() {
        createCollection(Map.of());
        String query = String.join("", createList(Limits.MAX_QUERY_TOKEN_COUNT, token -> padNumber(token, 31) + " "));
        writeDocuments(20, 20, id -> Map.of("id", "d" + id, "text", query));

        // Each number but 0 also has a variant without its leading zeros.
        assertThat(sendRead("search", Map.of("query", query, "match", "all", "highlight", true, "explain", true))
                        .at("/hits/9/keyword/terms")
                        .size())
                .isEqualTo(2 * Limits.MAX_QUERY_TOKEN_COUNT - 1);
    }

    @Test
    @EnabledIfSystemProperty(named = "tidemark.fullLimits", matches = "true")
    void largestAnnotations() {
        createCollection(Map.of());
        String query = String.join(
                "",
                createList(Limits.MAX_QUERY_TOKEN_COUNT, token -> Integer.toString(token, Character.MAX_RADIX) + " "));
        writeDocuments(1000, 200, id -> Map.of("id", "d" + id, "text", query.repeat(2)));
        Map<String, Object> highlight = Map.of("snippet_count", 20, "snippet_length", 2000);
        Map<String, Object> search =
                Map.of("query", query, "mode", "keyword", "limit", 1000, "explain", true, "highlight", highlight);

        assertThat(api.sendRequest("POST", path + "/search", addSnapshot(search))
                        .at("/error/message")
                        .asString())
                .contains("of this broker's heap");
    }

    @Test
    void batchOfWritesThatAreLargeOnlyTogether() {
        createCollection(Map.of("partitions", 1));
        Map<String, Object> write = Map.of(
                "upserts",
                List.of(Map.of("id", "d", "text", createHanText(330_000))),
                "timeout_ms",
                Limits.MAX_TIMEOUT_MS);

        assertThat(api.sendBatch(path + "/write", write, 16)).hasSize(16).containsOnly(200);
        commitWrite("deletes", List.of("missing"));
        assertThat(countMatches(Map.of("and", List.of()))).isEqualTo(1);
    }

    @Test
    void mostArrayElementsInOneWrite() {
        createCollection(Map.of());
        // An element takes 3 bytes in the request, and 67 as a term with the longest name that is not a digest.
        Map<String, ?> attributes = Map.of(padNumber(0, 63), Collections.nCopies(Limits.MAX_ARRAY_ELEMENT_COUNT, ""));
        writeDocuments(55, 55, id -> Map.of("id", "d" + id, "text", "", "attributes", attributes));

        assertThat(countMatches(Map.of("field", padNumber(0, 63), "eq", ""))).isEqualTo(55);
    }

    @Test
    @EnabledIfSystemProperty(named = "tidemark.fullLimits", matches = "true")
    void mostPins() {
        createCollection(Map.of());
        assertThat(IntStream.range(0, 10_000)
                        .boxed()
                        .gather(Gatherers.mapConcurrent(
                                128, _ -> api.sendRequest("POST", "/v1/pins", Map.of("ttl_ms", 86_400_000)))))
                .allMatch(pin -> pin.has("pin_id"));

        assertThat(api.sendRequest("GET", "/v1/pins", null).path("pins").size()).isEqualTo(10_000);
        assertThat(api.sendRequest("POST", "/v1/pins", Map.of())
                        .at("/error/message")
                        .asString())
                .contains("10000");
    }

    @Test
    void mostVectorComponents() {
        int dimensionCount = Limits.MAX_VECTOR_DIMENSION_COUNT;
        createCollection(Map.of("partitions", 1, "vector_dimensions", dimensionCount));
        int writeSize = 4_194_304 / dimensionCount;
        int count = IS_FULL ? Limits.MAX_OPERATION_COUNT : writeSize;
        List<int[]> vectors =
                createList(count, _ -> random.ints(dimensionCount, -9, 10).toArray());
        writeDocuments(count, writeSize, id -> Map.of("id", "d" + id, "text", "", "vector", vectors.get(id)));
        patchDocuments(count);

        JsonNode hits = sendRead(
                        "search",
                        Map.of("mode", "vector", "vector", vectors.get(7), "limit", 1000, "fields", List.of("vector")))
                .path("hits");
        assertThat(hits.size()).isEqualTo(1000);
        assertThat(hits.at("/0/id").asString()).isEqualTo("d7");
    }

    @Test
    void everySearchOptionAtItsLimit() {
        sendRequests(LargestRequests.listOptionRequests());
    }

    @Test
    void everyDocumentAndFilterFieldAtItsLimit() {
        sendRequests(LargestRequests.listDocumentRequests());
    }

    private void sendRequests(List<LargestRequests.Request> requests) {
        for (LargestRequests.Request request : requests) {
            switch (request.operationId()) {
                case "create_collection" -> createCollection(request.body());
                case "write" -> commitWrite(request.body());
                default -> readTwoPages(request.operationId(), request.body());
            }
        }
    }

    private void readTwoPages(String operation, Map<String, ?> body) {
        JsonNode page = sendRead(operation, body);
        assertThat(page.path(operation.equals("search") ? "hits" : "documents").size())
                .isPositive();
        if (page.path("next_cursor").isString()) {
            Map<String, Object> next = new HashMap<>(body);
            next.put("cursor", page.get("next_cursor").asString());
            next.put("snapshot_ts", page.get("snapshot_ts").asLong());
            assertThat(api.sendRequest("POST", path + "/" + operation, next).get("error"))
                    .isNull();
        }
    }

    private static void checkNodeLogs() {
        cluster.listNodes()
                .forEach(node -> assertThat(cluster.getLogFile(node.name()))
                        .content()
                        .as(node.name())
                        .doesNotContain("OutOfMemoryError", " ERROR "));
    }

    private void waitUntilFlushed() {
        await().atMost(TIMEOUT)
                .failFast(LimitsTest::checkNodeLogs)
                .untilAsserted(() -> assertThat(
                                api.sendRequest("GET", "/v1/status", null).findValues("flushed_ts"))
                        .isNotEmpty()
                        .allMatch(flushedTs -> flushedTs.asLong() >= commitTs));
    }

    private void createCollection(Map<String, ?> settings) {
        assertThat(api.sendRequest("PUT", path, settings).get("error")).isNull();
    }

    private void writeDocuments(int count, int writeSize, IntFunction<Object> factory) {
        Lists.partition(createList(count, factory), writeSize).forEach(documents -> commitWrite("upserts", documents));
    }

    private void patchDocuments(int count) {
        commitWrite("patches", createList(count, id -> Map.of("id", "d" + id, "attributes", Map.of("open", true))));
        assertThat(countMatches(Map.of("field", "open", "eq", true))).isEqualTo(count);
    }

    private void commitWrite(String kind, List<?> operations) {
        commitWrite(Map.of(kind, operations, "timeout_ms", Limits.MAX_TIMEOUT_MS));
    }

    /** Repeats the write while the collection's own backlog refuses it. */
    private void commitWrite(Map<String, ?> write) {
        JsonNode response = await().atMost(TIMEOUT)
                .pollDelay(Duration.ZERO)
                .failFast(LimitsTest::checkNodeLogs)
                .until(
                        () -> api.sendRequest("POST", path + "/write", write),
                        body -> !body.at("/error/code").asString("").equals("overloaded"));
        assertThat(response.get("error")).isNull();
        commitTs = response.path("commit_ts").asLong();
    }

    private Map<String, Object> addSnapshot(Map<String, ?> body) {
        Map<String, Object> extended = new HashMap<>(body);
        extended.put("min_ts", commitTs);
        extended.put("timeout_ms", Limits.MAX_TIMEOUT_MS);
        return extended;
    }

    private JsonNode sendRead(String operation, Map<String, ?> body) {
        JsonNode response = api.sendRequest("POST", path + "/" + operation, addSnapshot(body));
        assertThat(response.get("error")).isNull();
        return response;
    }

    private int countMatches(Object filter) {
        return sendRead(
                        "search",
                        Map.of(
                                "match", "filter", "mode", "keyword", "filter", filter, "count", true, "fields",
                                List.of()))
                .path("match_count")
                .asInt();
    }

    /** Some requests must succeed. The others may exceed their own timeout or the broker's memory. */
    private void sendBatch(String operation, Map<String, Object> body) {
        Map<String, Object> extended = new HashMap<>(body);
        extended.putIfAbsent("timeout_ms", 10_000);
        assertThat(api.sendBatch(path + "/" + operation, extended, BATCH_SIZE))
                .hasSize(BATCH_SIZE)
                .contains(200)
                .isSubsetOf(200, 429, 503, 504);
    }

    private String createHanText(int length) {
        return new String(random.ints(length, 0x4E00, 0x9FA6).toArray(), 0, length);
    }

    private static Object negateFilter(Object filter, int count) {
        return count == 0 ? filter : Map.of("not", negateFilter(filter, count - 1));
    }
}
