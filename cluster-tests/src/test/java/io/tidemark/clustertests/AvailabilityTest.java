package io.tidemark.clustertests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidemark.benchmarks.cluster.ManagedCluster;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.Document;
import io.tidemark.client.Hit;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.WriteRequest;
import io.tidemark.testsupport.ExpectedFailure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A cluster with spare capacity must fail no request that has the default timeout and no retries. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class AvailabilityTest {
    private static final String FAILED_REQUESTS = "requests that failed below the capacity";
    private static final String LATE_SEARCHES = "searches that were refused or late during the fault";
    private static final Duration TIMEOUT = Duration.ofMinutes(5);
    private static final Duration REQUEST_DELAY = Duration.ofMillis(100);

    /** Takes longer than the 2 s after which the controller counts a silent node as dead. */
    private static final int REQUESTS_PER_STEP = 20;

    private static final SearchRequest SEARCH = SearchRequest.of("late refund");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    private static ManagedCluster cluster;
    private static TidemarkClient retryingClient;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestLauncher.startCluster(directory, List.of("--partitions=8", "--set=flush_interval=5s"));
        retryingClient = TestClients.createRetryingClient(listFirstBroker());
        List.of("notes", "tickets").forEach(retryingClient::createCollection);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
        retryingClient.close();
    }

    /** Each thread repeats the README's first write and search. */
    @Test
    @Order(1)
    void aNewClusterThatIsReadyFailsNoRequest() {
        try (TidemarkClient client = new TidemarkClient(cluster.getBrokers(), ClientOptions.NO_RETRIES);
                RequestLoad load = new RequestLoad()) {
            WriteRequest write = WriteRequest.ofUpserts(List.of(new Document("t-1", "Refund for a late order")));
            for (int thread = 0; thread < 4; thread++) {
                load.addThread(REQUEST_DELAY, () -> {
                    long commitTs = client.write("notes", write);
                    assertThat(client.search("notes", SEARCH.withMinTs(commitTs))
                                    .hits())
                            .map(Hit::id)
                            .containsExactly("t-1");
                });
            }
            load.waitForRequests(REQUESTS_PER_STEP);
            assertThat(load.finishRequests()).as(FAILED_REQUESTS).isEmpty();
        }
    }

    @Test
    @Order(2)
    void aPausedNodeFailsNoRequest() {
        checkRequests(listFirstBroker(), load -> {
            for (String name : List.of("keyword-reader-0", "vector-reader-0", "indexer-0", "broker-1")) {
                cluster.pauseNodes(List.of(name));
                load.waitForRequests(REQUESTS_PER_STEP);
                cluster.resumeNodes(List.of(name));
            }
        });
    }

    /** The next test kills the readers' peers, which shows whether {@code wait-healthy} returned too early. */
    @Test
    @Order(3)
    void aRollingRestartFailsNoRequest() {
        checkRequests(cluster.getBrokers(), _ -> {
            restartGracefully(List.of("keyword-reader-0", "vector-reader-0"));
            restartGracefully(List.of("indexer-0"));
            restartGracefully(List.of("broker-1"));
            await("the readiness of broker-1")
                    .atMost(TIMEOUT)
                    .ignoreExceptionsInstanceOf(UncheckedIOException.class)
                    .until(() -> TestClients.sendGet(cluster.getBrokers().get(1).resolve("/readyz"))
                                    .statusCode()
                            == 200);
        });
    }

    @Test
    @Order(4)
    void aKilledNodeFailsNoRequest() {
        checkRequests(listFirstBroker(), load -> {
            for (String name : List.of("keyword-reader-1", "vector-reader-1", "indexer-0", "broker-1")) {
                cluster.killNode(name);
                load.waitForRequests(REQUESTS_PER_STEP);
            }
            cluster.restartNode("indexer-0");
        });
    }

    /** The remaining readers and the indexer share one core. A reader's own background work would take an eighth of it. */
    @Test
    @Order(5)
    @EnabledOnOs(OS.LINUX)
    void aFlushOfABacklogLeavesASharedCoreToSearches() throws IOException {
        retryingClient.setIndexingPaused(true);
        IntStream.range(0, 20).forEach(AvailabilityTest::writeTickets);
        long backlogRowCount = await("the backlog")
                .atMost(TIMEOUT)
                .until(() -> retryingClient.getStatus().deltaRowCount(), rowCount -> rowCount >= 30_000);
        List<String> names = List.of("indexer-0", "keyword-reader-0", "vector-reader-0");
        confineToOneCore(names);
        try (TidemarkClient client = new TidemarkClient(listFirstBroker(), ClientOptions.NO_RETRIES);
                RequestLoad load = new RequestLoad()) {
            for (int thread = 0; thread < 16; thread++) {
                load.addThread(Duration.ZERO, () -> client.search("tickets", SEARCH));
            }
            load.waitForRequests(1);
            long indexerStartNanos = readCpuNanos("indexer-0");
            long totalStartNanos =
                    names.stream().mapToLong(AvailabilityTest::readCpuNanos).sum();

            retryingClient.setIndexingPaused(false);
            await("the flush")
                    .atMost(TIMEOUT)
                    .until(() -> retryingClient.getStatus().deltaRowCount() < backlogRowCount / 2);

            double indexerNanos = (double) (readCpuNanos("indexer-0") - indexerStartNanos);
            long totalNanos =
                    names.stream().mapToLong(AvailabilityTest::readCpuNanos).sum() - totalStartNanos;
            System.out.printf("The indexer took %.1f%% of the shared core%n", 100 * indexerNanos / totalNanos);
            assertThat(indexerNanos / totalNanos)
                    .as("the indexer's share of the core")
                    .isLessThan(0.25);
        }
    }

    /** The readers still share one core, so the load does not depend on the machine's core count. */
    @Test
    @Order(6)
    @EnabledOnOs(OS.LINUX)
    @ExpectedFailure(bug = "availability/k39_drain_refuses_searches", message = LATE_SEARCHES, intermittent = true)
    void aDrainDelaysNoSearchAtSevenTenthsOfTheCapacity() {
        retryingClient.setIndexingPaused(true);
        IntStream.range(20, 25).forEach(AvailabilityTest::writeTickets);
        checkSearchesNearCapacity(SEARCH, () -> retryingClient.setIndexingPaused(false));
    }

    /** One reader of each lane starts, as in a rolling restart. Both are down before, so no replica is lost. */
    @Test
    @Order(7)
    @EnabledOnOs(OS.LINUX)
    @ExpectedFailure(bug = "availability/k40_restart_refuses_pages", message = LATE_SEARCHES, intermittent = true)
    void aRestartDelaysNoPageAtSevenTenthsOfTheCapacity() throws IOException {
        String core = readFirstCore();
        String cursor =
                retryingClient.search("tickets", SEARCH.withTimeoutMs(30_000)).nextCursor();
        assertThat(cursor).isNotNull();
        checkSearchesNearCapacity(
                SEARCH.withCursor(cursor),
                () -> List.of("keyword-reader-1", "vector-reader-1")
                        .forEach(name -> cluster.restartNodeOnCpus(name, core)));
    }

    private static void checkSearchesNearCapacity(SearchRequest search, Runnable fault) {
        try (TidemarkClient client = new TidemarkClient(listFirstBroker(), ClientOptions.NO_RETRIES)) {
            OpenLoopLoad load = new OpenLoopLoad(() -> client.search("tickets", search));
            double rate = 0.7 * load.measureCapacity(Duration.ofSeconds(3));
            OpenLoopLoad.Result before = load.sendRequests(rate, Duration.ofSeconds(3));
            fault.run();
            OpenLoopLoad.Result during = load.sendRequests(rate, Duration.ofSeconds(6));
            for (int trial = 1; trial < 3 && during.meetsLatencyGate(); trial++) {
                during = load.sendRequests(rate, Duration.ofSeconds(6));
            }
            System.out.printf("At %.0f searches/s: %s before the fault, %s during it%n", rate, before, during);
            assumeTrue(before.meetsLatencyGate(), "The load fails the gate without the fault");
            assertThat(during).as(LATE_SEARCHES).matches(OpenLoopLoad.Result::meetsLatencyGate);
        }
    }

    /** Runs {@code faults} while searches of one collection and writes to another go to {@code brokers}. */
    private static void checkRequests(List<URI> brokers, Consumer<RequestLoad> faults) {
        SearchRequest search = SEARCH.withMinTs(writeTickets(0));
        List<Hit> expectedHits =
                retryingClient.search("tickets", search.withTimeoutMs(30_000)).hits();
        assertThat(expectedHits).hasSize(SearchRequest.DEFAULT_LIMIT);
        try (TidemarkClient client = new TidemarkClient(brokers, ClientOptions.NO_RETRIES);
                RequestLoad load = new RequestLoad()) {
            for (int thread = 0; thread < 4; thread++) {
                load.addThread(
                        REQUEST_DELAY,
                        () -> assertThat(client.search("tickets", search).hits())
                                .isEqualTo(expectedHits));
            }
            load.addThread(
                    REQUEST_DELAY,
                    () -> client.write(
                            "notes",
                            WriteRequest.ofUpserts(
                                    List.of(new Document(UUID.randomUUID().toString(), "note")))));
            load.waitForRequests(REQUESTS_PER_STEP);
            faults.accept(load);
            load.waitForRequests(REQUESTS_PER_STEP);
            assertThat(load.finishRequests()).as(FAILED_REQUESTS).isEmpty();
        }
    }

    private static long writeTickets(int batchIndex) {
        List<Document> documents = IntStream.range(2_000 * batchIndex, 2_000 * (batchIndex + 1))
                .mapToObj(i -> new Document(
                        "t-" + i, "refund ".repeat(i % 3) + "late ".repeat(i % 7) + "order ".repeat(i % 23) + i))
                .toList();
        return retryingClient.write("tickets", WriteRequest.ofUpserts(documents).withTimeoutMs(30_000));
    }

    /** One step of the rolling restart in docs/operations.md. */
    private static void restartGracefully(List<String> names) {
        CommandResult.runCommand(
                        cluster.getBrokers().getFirst(),
                        "wait-healthy",
                        "--url=" + cluster.getBrokers().get(1),
                        "--timeout-seconds=" + TIMEOUT.toSeconds())
                .requireSuccess();
        names.forEach(name -> findProcess(name).destroy());
        await("the exit of " + names).atMost(TIMEOUT).until(() -> names.stream().noneMatch(cluster::isAlive));
        names.forEach(cluster::restartNode);
    }

    private static String readFirstCore() throws IOException {
        return Files.readString(Path.of("/proc/self/status")).replaceAll("(?s).*Cpus_allowed_list:\\s*(\\d+).*", "$1");
    }

    private static void confineToOneCore(List<String> names) throws IOException {
        String core = readFirstCore();
        for (String name : names) {
            ProcessBuilder taskset = new ProcessBuilder(
                            "taskset",
                            "-apc",
                            core,
                            Long.toString(cluster.getNode(name).pid()))
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD);
            // taskset fails if one of the node's threads exits meanwhile.
            await("the CPU affinity of " + name)
                    .atMost(TIMEOUT)
                    .until(() -> taskset.start().waitFor() == 0);
        }
    }

    private static long readCpuNanos(String name) {
        return findProcess(name).info().totalCpuDuration().orElseThrow().toNanos();
    }

    private static ProcessHandle findProcess(String name) {
        return ProcessHandle.of(cluster.getNode(name).pid()).orElseThrow();
    }

    /** No fault hits this broker, so no request is in flight on a failed one. */
    private static List<URI> listFirstBroker() {
        return cluster.getBrokers().subList(0, 1);
    }
}
