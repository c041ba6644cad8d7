package io.tidemark.clustertests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.benchmarks.cluster.ManagedCluster;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.Document;
import io.tidemark.client.Hit;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.WriteRequest;
import io.tidemark.verifier.Verification;
import io.tidemark.verifier.VerificationReport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A cluster whose three brokers each merge a third of the partitions. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class MergerFaultTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);
    private static final int BROKER_COUNT = 3;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    private static ManagedCluster cluster;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestLauncher.startCluster(
                directory, List.of("--partitions=18", "--set=readers_per_merger=2", "--set=flush_interval=2s"));
        cluster.addNode("keyword-reader");
        cluster.addNode("broker");
        await("the third broker")
                .atMost(TIMEOUT)
                .ignoreExceptionsInstanceOf(UncheckedIOException.class)
                .until(() -> TestClients.sendGet(cluster.getBrokers().get(2).resolve("/readyz"))
                                .statusCode()
                        == 200);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    @Order(1)
    void answersThroughMergersEqualTheReference() throws Exception {
        VerificationReport report = new Verification(cluster.getBrokers(), Duration.ofSeconds(20), 3, 4, 1, List.of())
                .verifyCluster(Writer.nullWriter());

        assertThat(report.violations()).isEmpty();
        assertThat(VerificationReport.checkAvailability(
                        List.of(report), VerificationReport.DEFAULT_MIN_SUCCESS_PERCENT))
                .isEmpty();
        for (int brokerIndex = 0; brokerIndex < BROKER_COUNT; brokerIndex++) {
            assertThat(countMergedQueries(brokerIndex))
                    .as("broker-" + brokerIndex)
                    .isPositive();
        }
    }

    @Test
    @Order(2)
    void aFailedMergerFailsNoRequestOfAnotherRoot() throws Exception {
        try (TidemarkClient root = new TidemarkClient(cluster.getBrokers().subList(0, 1), ClientOptions.NO_RETRIES);
                SearchLoad load = new SearchLoad(root)) {
            waitUntilMerging(1);
            cluster.pauseNodes(List.of("broker-1"));
            load.checkProgress("while a merger is paused");
            cluster.resumeNodes(List.of("broker-1"));

            waitUntilMerging(1);
            cluster.killNode("broker-1");
            load.checkProgress("after a merger was killed");
            cluster.restartNode("broker-1");
            waitUntilMerging(1);
            load.checkProgress("after a merger restarted");

            waitUntilMerging(2);
            ProcessHandle.of(cluster.getNode("broker-2").pid()).orElseThrow().destroy();
            await("the exit of broker-2").atMost(TIMEOUT).until(() -> !cluster.isAlive("broker-2"));
            load.checkProgress("after a merger stopped gracefully");
        }
    }

    private static void waitUntilMerging(int brokerIndex) {
        long initialCount = await("the metrics of broker-" + brokerIndex)
                .atMost(TIMEOUT)
                .ignoreExceptionsInstanceOf(UncheckedIOException.class)
                .until(() -> countMergedQueries(brokerIndex), _ -> true);
        await("merged queries on broker-" + brokerIndex)
                .atMost(TIMEOUT)
                .until(() -> countMergedQueries(brokerIndex) > initialCount + 100);
    }

    private static long countMergedQueries(int brokerIndex) {
        return TestClients.fetchMetrics(cluster.getBrokers().get(brokerIndex))
                .lines()
                .filter(line -> line.startsWith("tidemark_merged_queries_total"))
                .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .sum();
    }

    /** Threads that repeat one hybrid search without retries, and compare each answer with the first. */
    private static final class SearchLoad implements AutoCloseable {
        private static final int THREAD_COUNT = 8;
        private static final int REQUESTS_PER_CHECK = 30;

        private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        private final List<AtomicLong> requestCounts =
                Stream.generate(AtomicLong::new).limit(THREAD_COUNT).toList();
        private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();

        SearchLoad(TidemarkClient root) {
            root.createCollection("tickets");
            List<Document> documents = IntStream.range(0, 3_000)
                    .mapToObj(i -> new Document(
                            "t-" + i, "refund ".repeat(i % 3) + "late ".repeat(i % 7) + "order ".repeat(i % 23) + i))
                    .toList();
            long commitTs =
                    root.write("tickets", WriteRequest.ofUpserts(documents).withTimeoutMs(30_000));
            SearchRequest request =
                    SearchRequest.of("late refund").withMinTs(commitTs).withTimeoutMs(5_000);
            List<Hit> expectedHits =
                    root.search("tickets", request.withTimeoutMs(30_000)).hits();
            assertThat(expectedHits).hasSize(SearchRequest.DEFAULT_LIMIT);
            for (AtomicLong requestCount : requestCounts) {
                executor.execute(() -> {
                    while (!executor.isShutdown()) {
                        try {
                            assertThat(root.search("tickets", request).hits()).isEqualTo(expectedHits);
                        } catch (RuntimeException | AssertionError failure) {
                            failures.add(failure);
                        }
                        requestCount.incrementAndGet();
                    }
                });
            }
        }

        /** Every thread must advance, so each request that was in flight at the fault has ended. */
        void checkProgress(String description) {
            requestCounts.forEach(count -> count.set(0));
            await("requests " + description)
                    .atMost(TIMEOUT)
                    .until(() -> !failures.isEmpty()
                            || requestCounts.stream().allMatch(count -> count.get() >= REQUESTS_PER_CHECK));
            assertThat(failures).as("failures " + description).isEmpty();
        }

        @Override
        public void close() {
            executor.close();
        }
    }
}
