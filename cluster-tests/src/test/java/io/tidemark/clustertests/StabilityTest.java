package io.tidemark.clustertests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.benchmarks.cluster.ManagedCluster;
import io.tidemark.client.Document;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.WriteRequest;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Leaders and partitions move away from a node without progress, but must stay if all nodes share the cause. */
class StabilityTest {
    private static final int PARTITION_COUNT = 6;
    private static final Duration TIMEOUT = Duration.ofMinutes(3);
    private static final Duration REPLICA_TIMEOUT = Duration.ofSeconds(4);
    private static final Duration OBSERVATION_DURATION = REPLICA_TIMEOUT.multipliedBy(6);
    private static final List<String> RAFT_GROUPS = List.of("controller", "log-0", "log-1");
    /** A long pause of a loaded test machine can cause an election in each group. */
    private static final int MAX_ELECTION_COUNT = 3 * RAFT_GROUPS.size();

    private static final SearchRequest SEARCH = SearchRequest.of("late refund");
    private static final AtomicInteger DOCUMENT_COUNT = new AtomicInteger();

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    private static ManagedCluster cluster;
    private static TidemarkClient client;
    private static JsonApi api;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestLauncher.startCluster(
                directory,
                List.of(
                        "--partitions=" + PARTITION_COUNT,
                        "--set=flush_interval=2s",
                        "--set=replica_timeout=" + REPLICA_TIMEOUT.toSeconds() + "s"));
        client = TestClients.createRetryingClient(cluster.getBrokers());
        api = new JsonApi(cluster.getBrokers().getFirst());
        client.createCollection("tickets");
        List<String> addedNames = List.of(cluster.addNode("indexer"), cluster.addNode("keyword-reader"));
        await("partitions on " + addedNames)
                .atMost(TIMEOUT)
                .until(() -> listAssignments().stream()
                        .map(Assignment::nodeName)
                        .toList()
                        .containsAll(addedNames));
        waitForFlush(writeDocuments(100));
        await("the end of the rebalancing").atMost(TIMEOUT).until(() -> countMoves(REPLICA_TIMEOUT) == 0);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
        client.close();
        api.close();
    }

    @Test
    void aBusyClusterKeepsItsLeadersAndPartitions() throws Exception {
        long startTermSum = sumTerms();
        try (RequestLoad load = new RequestLoad()) {
            IntStream.range(0, 2).forEach(_ -> load.addThread(Duration.ZERO, () -> writeDocuments(1_000)));
            for (int thread = 0; thread < 8; thread++) {
                load.addThread(Duration.ZERO, () -> writeDocuments(1));
                load.addThread(Duration.ZERO, () -> client.search("tickets", SEARCH));
            }
            checkStability(countMoves(OBSERVATION_DURATION), startTermSum);
            load.finishRequests();
        }
        waitForFlush(writeDocuments(100));
    }

    @Test
    void anOutageOfTheWholeStoreKeepsLeadersAndPartitions() throws Exception {
        long startTermSum = sumTerms();
        try (RequestLoad load = new RequestLoad()) {
            load.addThread(
                    Duration.ofMillis(100), () -> client.search("tickets", SEARCH.withMinTs(writeDocuments(20))));
            Path store = cluster.getDirectory().resolve("objects");
            Path hiddenStore = Files.move(store, directory.resolve("hidden-objects"));
            // Every operation of the store now fails with ENOTDIR.
            Files.createFile(store);
            long commitTs = writeDocuments(100);
            int moveCount;
            try {
                moveCount = countMoves(OBSERVATION_DURATION);
                assertThat(fetchStatus().path("partitions"))
                        .allMatch(partition -> partition.path("flushed_ts").asLong() < commitTs);
            } finally {
                Files.delete(store);
                Files.move(hiddenStore, store);
            }
            checkStability(moveCount + countMoves(REPLICA_TIMEOUT.multipliedBy(3)), startTermSum);
            waitForFlush(commitTs);
            assertThat(load.finishRequests()).isEmpty();
        }
    }

    private static void checkStability(int moveCount, long startTermSum) throws IOException {
        assertThat(moveCount).as("partition moves").isLessThanOrEqualTo(PARTITION_COUNT);
        assertThat(sumTerms() - startTermSum).as("elections").isLessThanOrEqualTo(MAX_ELECTION_COUNT);
    }

    private static long writeDocuments(int documentCount) {
        List<Document> documents = IntStream.generate(DOCUMENT_COUNT::incrementAndGet)
                .limit(documentCount)
                .mapToObj(number -> new Document("t-" + (number % 20_000), "late refund for order " + number))
                .toList();
        return client.write("tickets", WriteRequest.ofUpserts(documents).withTimeoutMs(30_000));
    }

    private static void waitForFlush(long commitTs) {
        await("the flush of " + commitTs)
                .atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(fetchStatus().path("partitions"))
                        .allMatch(partition -> partition.path("flushed_ts").asLong() >= commitTs));
    }

    private static long sumTerms() throws IOException {
        long termSum = 0;
        for (String group : RAFT_GROUPS) {
            try (var paths = Files.list(Path.of(
                    cluster.getNode(cluster.listNodeNames("controller").getFirst())
                            .dataDirectory(),
                    "raft",
                    group))) {
                Properties metadata = new Properties();
                metadata.load(new StringReader(Files.readString(paths.map(path -> path.resolve("current/raft-meta"))
                        .filter(Files::exists)
                        .findAny()
                        .orElseThrow())));
                termSum += Long.parseLong(metadata.getProperty("term"));
            }
        }
        return termSum;
    }

    /** The status has only the number of an indexer's partitions, so its {@code index} counts them. */
    private record Assignment(String nodeName, int index) {}

    private static List<Assignment> listAssignments() {
        JsonNode status = fetchStatus();
        List<Assignment> assignments = new ArrayList<>();
        for (JsonNode partition : status.path("partitions")) {
            for (String field : List.of("keyword_readers", "vector_readers")) {
                partition
                        .path(field)
                        .forEach(reader -> assignments.add(new Assignment(
                                reader.asString(), partition.path("partition").asInt())));
            }
        }
        for (JsonNode node : status.path("nodes")) {
            if (node.path("name").asString().startsWith("indexer")) {
                IntStream.range(0, node.path("assigned_partition_count").asInt())
                        .forEach(index ->
                                assignments.add(new Assignment(node.path("name").asString(), index)));
            }
        }
        return assignments;
    }

    /** Polls faster than the controller plans. */
    private static int countMoves(Duration duration) throws InterruptedException {
        int moveCount = 0;
        List<Assignment> previous = listAssignments();
        for (long endNanos = System.nanoTime() + duration.toNanos();
                System.nanoTime() - endNanos < 0;
                Thread.sleep(200)) {
            List<Assignment> current = listAssignments();
            moveCount += current.size()
                    - (int) current.stream().filter(previous::contains).count();
            previous = current;
        }
        return moveCount;
    }

    private static JsonNode fetchStatus() {
        return await("the status")
                .atMost(TIMEOUT)
                .pollDelay(Duration.ZERO)
                .until(() -> api.sendRequest("GET", "/v1/status", null), status -> status.has("partitions"));
    }
}
