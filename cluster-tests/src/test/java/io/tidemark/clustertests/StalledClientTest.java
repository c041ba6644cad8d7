package io.tidemark.clustertests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.benchmarks.cluster.ManagedCluster;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.Document;
import io.tidemark.client.SearchMode;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.WriteRequest;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** P11 for clients that stall, against a broker with a 384 MiB heap and 1,024 file descriptors. */
class StalledClientTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final int WAITING_TIMEOUT_MS = 8_000;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    private static ManagedCluster cluster;
    private final List<Socket> sockets = new ArrayList<>();

    @BeforeAll
    static void loadManuals() throws IOException {
        cluster = TestLauncher.startCluster(
                directory,
                List.of("--partitions=1", "--replicas=1"),
                "sh",
                "-c",
                "ulimit -n 1024 && JDK_JAVA_OPTIONS=-Xmx384m exec \"$@\"",
                "sh");
        try (TidemarkClient client = TestClients.createRetryingClient(cluster.getBrokers())) {
            client.createCollection("manuals");
            client.createCollection("tickets");
            for (int batch = 0; batch < 10; batch++) {
                client.write("manuals", createWrite("batch-" + batch, 100));
            }
            assertThat(client.search("manuals", createSearch(1000)).hits()).hasSize(1000);
        }
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @AfterEach
    void closeSockets() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    @Test
    void unreadResponsesYieldTheirMemory() throws IOException {
        String body = "{\"query\": \"manual\", \"mode\": \"keyword\", \"limit\": 1000, \"timeout_ms\": 30000}";
        for (int index = 0; index < 6; index++) {
            Socket socket = sendText(formatHeaders("manuals/search", body.length()) + "\r\n" + body);
            assertThat(readStatus(socket)).isEqualTo("HTTP/1.1 200");
        }
        requireLargeRequestsToSucceed();
    }

    @Test
    void responsesThatExceedTheMemoryTogetherAllComplete() {
        try (JsonApi api = new JsonApi(cluster.getBrokers().getFirst())) {
            Map<String, ?> search = Map.of("query", "manual", "mode", "keyword", "limit", 1000, "timeout_ms", 30_000);
            assertThat(api.sendBatch("/v1/collections/manuals/search", search, 4))
                    .containsExactly(200, 200, 200, 200);
        }
    }

    @Test
    void downloadAboveTheMinimumRateCompletesWhileOthersWaitForMemory() throws Exception {
        String body = "{\"query\": \"manual\", \"mode\": \"keyword\", \"limit\": 600, \"timeout_ms\": 30000}";
        Socket socket = sendText(formatHeaders("manuals/search", body.length()) + "Connection: close\r\n\r\n" + body);
        assertThat(readStatus(socket)).isEqualTo("HTTP/1.1 200");
        List<Socket> scans = startWaitingScans();

        RateLimiter rateLimiter = RateLimiter.create(1_000_000);
        for (int count = 0; count < 200; count++) {
            rateLimiter.acquire(16 << 10);
            socket.getInputStream().readNBytes(16 << 10);
        }
        int remainingBytes = socket.getInputStream().readAllBytes().length;

        finishScans(scans);
        assertThat(200 * (16 << 10) + remainingBytes).isGreaterThan(600 * 30_000);
    }

    @Test
    void waitingScansLeaveMemoryForAnotherCollectionsResponse() throws IOException {
        List<Socket> scans = startWaitingScans();
        try (JsonApi api = new JsonApi(cluster.getBrokers().getFirst())) {
            Map<String, ?> search = Map.of("query", "manual", "mode", "keyword", "limit", 400, "timeout_ms", 2000);
            assertThat(api.sendRequest("POST", "/v1/collections/manuals/search", search)
                            .path("error")
                            .toString())
                    .doesNotContain("request memory");
        } finally {
            finishScans(scans);
        }
    }

    /** Together they need more than the broker's request memory, while they wait for their {@code min_ts}. */
    private List<Socket> startWaitingScans() throws IOException {
        String body = "{\"min_ts\": %d, \"timeout_ms\": 4000}".formatted((System.currentTimeMillis() + 600_000) * 1000);
        List<Socket> scans = new ArrayList<>();
        for (int index = 0; index < 20; index++) {
            scans.add(sendText(formatHeaders("tickets/scan", body.length()) + "\r\n" + body));
        }
        return scans;
    }

    private static void finishScans(List<Socket> scans) throws IOException {
        for (Socket scan : scans) {
            assertThat(readStatus(scan)).isNotEqualTo("HTTP/1.1 400");
        }
    }

    @Test
    void unreadScansOfALargeDocumentExhaustNoHeap() throws IOException {
        long commitTs = loadCollection("attachments", 1, _ -> Map.of("attachment", "a".repeat(15_000_000)));

        sendWithoutReading("/v1/collections/attachments/scan", formatRead(commitTs, "\"limit\": 1"), 40);

        // Forty such pages exceed the request memory and the temporary files together, so some cannot have been held.
        List<Integer> receivedSizes = new ArrayList<>();
        for (Socket socket : sockets) {
            try {
                receivedSizes.add(socket.getInputStream().readNBytes(15_000_000).length);
            } catch (SocketException _) {
                receivedSizes.add(0);
            }
        }
        assertThat(receivedSizes).anyMatch(size -> size < 15_000_000);
    }

    @Test
    void unreadLongArraysExhaustNoHeap() throws IOException {
        long commitTs = loadCollection("arrays", 1, _ -> Map.of("tags", Collections.nCopies(100_000, "\u0001")));

        sendWithoutReading("/v1/collections/arrays/get", formatRead(commitTs, "\"ids\": [\"0\"]"), 100);
    }

    @Test
    void unreadBatchesOfSmallResponsesExhaustNoHeap() throws IOException {
        long commitTs = loadCollection("notes", 1, _ -> Map.of("note", "a".repeat(100_000)));

        sendWithoutReading("/v1/batch", formatBatch("notes/get", formatRead(commitTs, "\"ids\": [\"0\"]"), 256), 24);
    }

    @Test
    void unreadFacetsExhaustNoHeap() throws IOException {
        long commitTs = loadCollection("links", 1000, index -> Map.of("url", "a".repeat(1000) + index));
        String search = formatRead(
                commitTs, "\"query\": \"refund\", \"mode\": \"keyword\", \"facets\": [\"url\"], \"facet_limit\": 1000");

        sendWithoutReading("/v1/batch", formatBatch("links/search", search, 8), 60);
    }

    @Test
    void waitingChunkedSearchesLeaveMemoryForAnotherCollection() throws IOException {
        String query = "\"query\": \"" + "refund ".repeat(3000) + "\"";
        String head =
                "POST /v1/collections/%s/search HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n";
        UnaryOperator<String> encoder = body -> "%x\r\n%s\r\n0\r\n\r\n".formatted(body.length(), body);

        requireSuccessBesideWaitingRequests(
                head.formatted("tickets") + encoder.apply(formatWaitingRead(query)),
                2,
                head.formatted("manuals") + encoder.apply(formatRead(0, query)));
    }

    @Test
    void waitingBatchesLeavePermitsForAnotherCollection() throws IOException {
        String query = "\"query\": \"refund\", \"mode\": \"keyword\"";

        requireSuccessBesideWaitingRequests(
                formatRequest("/v1/batch", formatBatch("tickets/search", formatWaitingRead(query), 256)),
                64,
                formatRequest("/v1/batch", formatBatch("manuals/search", formatRead(0, query), 1)));
    }

    @Test
    void waitingBatchesLeaveMemoryForAnotherCollection() throws IOException {
        String query = "\"query\": \"refund\", \"mode\": \"keyword\"";

        requireSuccessBesideWaitingRequests(
                formatRequest(
                        "/v1/batch", formatBatch("tickets/search", formatWaitingRead(query + " ".repeat(500_000)), 1)),
                70,
                formatRequest("/v1/collections/manuals/search", formatRead(0, query + " ".repeat(1_000_000))));
    }

    @Test
    void answeredRequestsOfAWaitingBatchHoldNoPermitsOrMemory() throws IOException {
        String gets = formatBatch("manuals/get", formatRead(0, "\"ids\": [\"none\"]" + " ".repeat(10_000)), 255);
        String waiting = formatBatch(
                "tickets/get", formatRead((System.currentTimeMillis() + 600_000) * 1000, "\"ids\": [\"none\"]"), 1);
        for (int count = 0; count < 13; count++) {
            Socket socket = sendText(formatRequest("/v1/batch", gets + waiting));
            Scanner responses = new Scanner(socket.getInputStream(), UTF_8);
            // A chunk header can split a few of the status lines.
            assertThat(responses
                            .findAll("\"status\":(\\d+)}|HTTP/1.1 (4\\d+)")
                            .limit(250)
                            .map(match -> match.group(1)))
                    .hasSize(250)
                    .containsOnly("200");
        }
    }

    @Test
    void batchUploadsLeaveMemoryForAnotherCollectionsBatch() throws Exception {
        String upload = formatRequest("/v1/batch", formatBatch("tickets/write", "{}" + " ".repeat(2_000_000), 1));
        String search = formatBatch(
                "manuals/search", formatRead(0, "\"query\": \"refund\", \"limit\": 1" + " ".repeat(2_500_000)), 1);
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            // Twelve fit at a time, and each takes longer than the search would wait for them.
            for (int count = 0; count < 40; count++) {
                Socket socket = sendText(upload.substring(0, 20_000));
                var _ = threads.submit(() -> {
                    for (int offset = 20_000; offset < 2_000_000; offset += 15_000) {
                        socket.getOutputStream().write(" ".repeat(15_000).getBytes(UTF_8));
                        Thread.sleep(50);
                    }
                    return true;
                });
            }
            // A broker does not show which requests have reserved memory.
            Thread.sleep(500);
            try {
                assertThat(readStatus(sendLastRequest(formatRequest("/v1/batch", search))))
                        .isEqualTo("HTTP/1.1 200");
            } finally {
                closeSockets();
            }
        }
    }

    @Test
    void waitingSearchesLeaveConnectionsForAnotherCollection() throws IOException {
        String query = "\"query\": \"refund\", \"mode\": \"keyword\"";

        requireSuccessBesideWaitingRequests(
                formatRequest("/v1/collections/tickets/search", formatWaitingRead(query)),
                520,
                formatRequest("/v1/collections/manuals/search", formatRead(0, query)));
    }

    /** Requires that {@code request} succeeds before the first waiting request ends. */
    private void requireSuccessBesideWaitingRequests(String waitingRequest, int waitingCount, String request)
            throws IOException {
        for (int index = 0; index < waitingCount; index++) {
            sendText(waitingRequest);
        }
        // A broker does not show which requests wait for a snapshot.
        Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));

        Socket socket = sendLastRequest(request);
        socket.setSoTimeout(WAITING_TIMEOUT_MS - 2_000);
        assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8)).contains("\"hits\"");
        // The next test starts with a free broker.
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(WAITING_TIMEOUT_MS - 1_000));
    }

    /** Sends each request once the previous response has begun, and then requires that the broker still works. */
    private void sendWithoutReading(String path, String body, int requestCount) throws IOException {
        for (int index = 0; index < requestCount; index++) {
            assertThat(readStatus(sendLastRequest(formatRequest(path, body)))).isIn("HTTP/1.1 200", "HTTP/1.1 429");
        }
        requireLargeRequestsToSucceed();
    }

    private static long loadCollection(String name, int documentCount, IntFunction<Map<String, ?>> attributeFactory) {
        try (JsonApi api = new JsonApi(cluster.getBrokers().getFirst())) {
            api.sendRequest("PUT", "/v1/collections/" + name, Map.of());
            List<?> upserts = IntStream.range(0, documentCount)
                    .mapToObj(index -> Map.of(
                            "id",
                            Integer.toString(index),
                            "text",
                            "refund",
                            "attributes",
                            attributeFactory.apply(index)))
                    .toList();
            return api.sendRequest(
                            "POST",
                            "/v1/collections/" + name + "/write",
                            Map.of("upserts", upserts, "timeout_ms", 30_000))
                    .required("commit_ts")
                    .asLong();
        }
    }

    private static String formatRead(long minTs, String fields) {
        return "{%s, \"min_ts\": %d, \"timeout_ms\": 30000}".formatted(fields, minTs);
    }

    private static String formatWaitingRead(String fields) {
        return "{%s, \"min_ts\": %d, \"timeout_ms\": %d}"
                .formatted(fields, (System.currentTimeMillis() + 600_000) * 1000, WAITING_TIMEOUT_MS);
    }

    private static String formatBatch(String path, String body, int requestCount) {
        return "{\"path\": \"/v1/collections/%s\"}\n%s\n".formatted(path, body).repeat(requestCount);
    }

    private static String formatRequest(String path, String body) {
        return "POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s"
                .formatted(path, body.length(), body);
    }

    @Test
    void stalledUploadsYieldTheirMemory() throws IOException {
        for (int index = 0; index < 11; index++) {
            // The broker asks for the body once it has reserved the memory.
            Socket socket = sendText(formatHeaders("manuals/write", 4 << 20) + "Expect: 100-continue\r\n\r\n");
            assertThat(readStatus(socket)).isEqualTo("HTTP/1.1 100");
        }
        requireLargeRequestsToSucceed();
    }

    @Test
    void silentConnectionsYieldToNewOnes() throws IOException {
        for (int index = 0; index < 1100; index++) {
            sendText(index % 2 == 0 ? "" : "GET /healthz HTTP/1.1\r\nHo");
        }
        assertThat(getHealthStatus()).isEqualTo("HTTP/1.1 200");
    }

    @Test
    void thePortReopensAfterAFailedAccept() throws Exception {
        assumeThat(Path.of("/usr/bin/prlimit")).exists();
        setDescriptorLimit(3);
        try {
            await().atMost(TIMEOUT).ignoreExceptions().until(() -> {
                // A failure to open a file is logged with its path, and does not close the port.
                boolean hasFailed = Files.readString(cluster.getLogFile("broker-0"))
                        .lines()
                        .anyMatch(line -> line.contains("accept(..) failed") && line.contains("Too many open files"));
                if (!hasFailed) {
                    sendText("");
                }
                return hasFailed;
            });
        } finally {
            setDescriptorLimit(1024);
        }
        await().atMost(TIMEOUT).ignoreExceptions().until(() -> getHealthStatus().equals("HTTP/1.1 200"));
        assertThat(cluster.getLogFile("broker-0")).content().contains("after a failed accept");
    }

    private static void setDescriptorLimit(int limit) throws Exception {
        String pid = Long.toString(cluster.getNode("broker-0").pid());
        assertThat(new ProcessBuilder("prlimit", "--pid", pid, "--nofile=" + limit + ":")
                        .start()
                        .waitFor())
                .isZero();
    }

    private static void requireLargeRequestsToSucceed() {
        try (TidemarkClient client = new TidemarkClient(cluster.getBrokers(), ClientOptions.NO_RETRIES)) {
            assertThat(client.search("manuals", createSearch(1000)).hits()).hasSize(1000);
            assertThat(client.write("tickets", createWrite("ticket", 280))).isPositive();
        }
    }

    private static WriteRequest createWrite(String idPrefix, int documentCount) {
        return WriteRequest.ofUpserts(IntStream.range(0, documentCount)
                        .mapToObj(index -> new Document(idPrefix + "-" + index, "manual page ".repeat(2500)))
                        .toList())
                .withTimeoutMs(30_000);
    }

    private static SearchRequest createSearch(int limit) {
        return SearchRequest.of("manual")
                .withMode(SearchMode.KEYWORD)
                .withLimit(limit)
                .withTimeoutMs(30_000);
    }

    private static String formatHeaders(String path, int contentLength) {
        return "POST /v1/collections/%s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n"
                .formatted(path, contentLength);
    }

    private String getHealthStatus() throws IOException {
        return readStatus(sendText("GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n"));
    }

    private static String readStatus(Socket socket) throws IOException {
        return new String(socket.getInputStream().readNBytes("HTTP/1.1 200".length()), UTF_8);
    }

    private Socket sendLastRequest(String request) throws IOException {
        return sendText(request.replace("Host: localhost", "Host: localhost\r\nConnection: close"));
    }

    private Socket sendText(String text) throws IOException {
        URI broker = cluster.getBrokers().getFirst();
        Socket socket = new Socket(broker.getHost(), broker.getPort());
        sockets.add(socket);
        // Below the broker's own timeouts, which would otherwise make these tests pass.
        socket.setSoTimeout(45_000);
        socket.getOutputStream().write(text.getBytes(UTF_8));
        return socket;
    }
}
