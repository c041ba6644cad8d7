package io.tidemark.clustertests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.RateLimiter;
import io.tidemark.benchmarks.cluster.ManagedCluster;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.Document;
import io.tidemark.client.SearchMode;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.WriteRequest;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
                boolean hasFailed =
                        Files.readString(cluster.getLogFile("broker-0")).contains("Too many open files");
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
