package io.tidemark.clustertests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.awaitility.Awaitility.await;

import io.tidemark.benchmarks.cluster.ManagedCluster;
import io.tidemark.client.CollectionUsage;
import io.tidemark.client.Document;
import io.tidemark.client.GetRequest;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.WriteRequest;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Usage by collection, the slow-query log and {@code --monitor-port}. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class UsageTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    @TempDir
    static Path directory;

    private static ManagedCluster cluster;
    private static List<TidemarkClient> clients;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestLauncher.startCluster(
                directory, List.of("--partitions=2", "--set=flush_interval=500ms", "--set=slow_query_threshold=1ms"));
        clients = cluster.getBrokers().stream()
                .map(broker -> TestClients.createRetryingClient(List.of(broker)))
                .toList();
    }

    @AfterAll
    static void stopCluster() {
        clients.forEach(TidemarkClient::close);
        cluster.close();
    }

    @Test
    @Order(1)
    void slowReadIsLoggedWithItsStagesAndWithoutItsText() throws IOException {
        TidemarkClient client = clients.getFirst();
        client.createCollection("slow");
        long commitTs = client.write("slow", WriteRequest.ofUpserts(List.of(new Document("a", "confidential"))));
        client.search(
                "slow",
                SearchRequest.of("confidential").withMinTs(commitTs + 1_000_000).withTimeoutMs(30_000));

        String log = Files.readString(cluster.getLogFile("broker-0"));
        assertThat(log).doesNotContain("confidential");
        JsonNode entry = JsonMapper.shared()
                .readTree(log.lines()
                        .filter(line -> line.contains("SlowQueryLog") && line.contains("\"outcome\":\"ok\""))
                        .map(line -> line.substring(line.indexOf('{')))
                        .findFirst()
                        .orElseThrow());
        assertThat(entry.get("collection").stringValue()).isEqualTo("slow");
        assertThat(entry.at("/request/query").stringValue()).isEqualTo("<12 characters>");
        assertThat(entry.get("stages_ms").propertyNames()).contains("snapshot", "keyword", "vector", "fetch");
        assertThat(entry.at("/stages_ms/snapshot").doubleValue())
                .isPositive()
                .isLessThan(entry.get("duration_ms").doubleValue());
    }

    @Test
    @Order(2)
    void everyBrokerReportsTheRequestsOfAll() {
        TidemarkClient first = clients.getFirst();
        List.of("busy", "idle").forEach(first::createCollection);
        for (TidemarkClient client : clients) {
            long commitTs = client.write("busy", WriteRequest.ofUpserts(List.of(new Document("a", "refund"))));
            for (int i = 0; i < 3; i++) {
                client.search(
                        "busy", SearchRequest.of("refund").withMinTs(commitTs).withTimeoutMs(30_000));
            }
            client.getDocuments("busy", GetRequest.of(List.of("a")).withTimeoutMs(30_000));
            assertThatThrownBy(() ->
                            client.search("busy", SearchRequest.of("refund").withLimit(0)))
                    .hasMessageContaining("limit");
        }

        for (TidemarkClient client : clients) {
            CollectionUsage usage = client.getUsage("busy");
            assertThat(List.of(usage.searchCount(), usage.readCount(), usage.writeCount(), usage.errorCount()))
                    .containsExactly(6L, 2L, 2L, 2L);
            assertThat(usage.storedBytes()).isEqualTo("a".length() + "refund".length());
            assertThat(List.of(usage.readerSeconds(), usage.searchSeconds(), (double) usage.writeBytes()))
                    .allMatch(total -> total > 0);
            assertThat(usage.missingNodeCount()).isZero();
            assertThat(client.getUsage("idle").searchCount()).isZero();
        }
        assertThat(CommandResult.runCommand(cluster.getBrokers().getFirst(), "usage")
                        .requireSuccess())
                .contains("READER_SECONDS", "busy", "idle");
        first.deleteCollection("busy");
        assertThatThrownBy(() -> first.getUsage("busy")).hasMessageContaining("collection_not_found");
        first.createCollection("busy");
        assertThat(first.getUsage("busy").searchCount()).isZero();
    }

    @Test
    @Order(3)
    void storedBytesFollowsEachCollectionsOwnDocumentsThroughAFlush() {
        TidemarkClient client = clients.getFirst();
        Random random = new Random(1);
        client.setIndexingPaused(true);
        Map<String, Integer> maxLengths = Map.of("large", 2000, "small", 20);
        List<Runnable> checks = new ArrayList<>();
        maxLengths.keySet().stream().sorted().forEach(name -> {
            client.createCollection(name);
            List<Document> documents = IntStream.range(0, 4000)
                    .mapToObj(i -> new Document("d" + i, "a ".repeat(random.nextInt(maxLengths.get(name) / 2))))
                    .toList();
            client.write(name, WriteRequest.ofUpserts(documents).withTimeoutMs(30_000));
            client.write(
                    name,
                    WriteRequest.ofDeletes(
                            documents.stream().limit(1000).map(Document::id).toList()));
            long expectedBytes = documents.stream()
                    .skip(1000)
                    .mapToLong(
                            document -> document.id().length() + document.text().length())
                    .sum();
            checks.add(() -> {
                CollectionUsage usage = client.getUsage(name);
                assertThat(usage.documentCount()).isEqualTo(3000);
                assertThat(usage.storedBytes()).isCloseTo(expectedBytes, withinPercentage(10));
            });
        });
        checks.forEach(Runnable::run);
        client.setIndexingPaused(false);
        await().atMost(TIMEOUT)
                .until(() -> client.getStatusJson().get("delta_row_count").asLong() == 0);
        checks.forEach(Runnable::run);
    }

    @Test
    @Order(4)
    void eachRoleReportsItsOwnReadinessAndMetrics() throws IOException {
        String manual = Files.readString(Path.of("../docs/monitoring.md"));
        List<Process> processes = new ArrayList<>();
        try {
            List<URI> monitors = new ArrayList<>();
            for (String name : List.of("log-2", "indexer-0", "keyword-reader-1", "vector-reader-1", "broker-1")) {
                cluster.killNode(name);
                if (name.equals("broker-1")) {
                    assertThat(clients.getFirst().getUsage("idle").missingNodeCount())
                            .isOne();
                }
                int port;
                try (ServerSocket socket = new ServerSocket(0)) {
                    port = socket.getLocalPort();
                }
                List<String> command = new ArrayList<>(cluster.getNode(name).command());
                command.add("--monitor-port=" + port);
                processes.add(new ProcessBuilder(command)
                        .redirectErrorStream(true)
                        .redirectOutput(directory.resolve(name + ".log").toFile())
                        .start());
                monitors.add(URI.create("http://127.0.0.1:" + port));
                waitForReadiness(monitors.getLast(), 200);
                String metrics = TestClients.fetchMetrics(monitors.getLast());
                assertThat(metrics).contains("tidemark_node_ready ", "jvm_memory_used_bytes");
                assertThat(metrics.contains("tidemark_node_raft_live{group=\"log-1\"} 1"))
                        .isEqualTo(name.equals("log-2"));
                assertThat(manual)
                        .contains(Pattern.compile("(?m)^tidemark_\\w+")
                                .matcher(metrics)
                                .results()
                                .map(MatchResult::group)
                                .toList());
            }
            List.of("log-0", "log-1").forEach(cluster::killNode);
            for (URI monitor : monitors) {
                waitForReadiness(monitor, 503);
                assertThat(TestClients.sendGet(monitor.resolve("/healthz")).statusCode())
                        .isEqualTo(200);
                assertThat(TestClients.fetchMetrics(monitor)).contains("tidemark_node_ready 0");
            }
        } finally {
            processes.forEach(process -> process.destroyForcibly().onExit().join());
        }
    }

    private static void waitForReadiness(URI monitor, int expectedStatus) {
        await().atMost(TIMEOUT).ignoreExceptions().untilAsserted(() -> {
            HttpResponse<String> response = TestClients.sendGet(monitor.resolve("/readyz"));
            assertThat(response.statusCode()).as(response.body()).isEqualTo(expectedStatus);
        });
    }
}
