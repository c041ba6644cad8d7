package io.tidemark.clustertests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidemark.benchmarks.cluster.ManagedCluster;
import io.tidemark.client.Analyzer;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.CollectionSettings;
import io.tidemark.client.DenseVector;
import io.tidemark.client.Document;
import io.tidemark.client.Hit;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkClientException;
import io.tidemark.client.WriteRequest;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * The manual's procedure for a damaged object store, on segments that have left the log. Only the last two cases write. The others
 * therefore find one segment, which no merge can replace while it is damaged.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class DamagedStoreTest {
    private static final String COLLECTION = "articles";
    private static final SearchRequest SEARCH = SearchRequest.of("refund w3")
            .withVector(DenseVector.of(1, 2))
            .withExact(true)
            .withLimit(50);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    private static ManagedCluster cluster;
    private static TidemarkClient client;
    private static List<Hit> expectedHits;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestLauncher.startCluster(
                directory,
                List.of(
                        "--partitions=1",
                        "--replicas=1",
                        "--set=flush_interval=200ms",
                        "--set=log_retention=500ms",
                        "--set=scrub_interval=500ms"));
        client = TestClients.createRetryingClient(cluster.getBrokers());
        client.createCollection(
                COLLECTION,
                CollectionSettings.DEFAULT.withAnalyzer(Analyzer.ENGLISH).withVectorDimensions(2));
        writeAndTruncate(
                COLLECTION,
                WriteRequest.ofUpserts(IntStream.range(0, 4000)
                        .mapToObj(index -> new Document(
                                        "a" + index, "Refunds w" + index % 7, Map.of("index", (long) index))
                                .withVector(DenseVector.of(index, 100)))
                        .toList()));
        expectedHits = client.search(COLLECTION, SEARCH).hits();
        assertThat(expectedHits).hasSize(50);
    }

    @AfterAll
    static void stopCluster() {
        client.close();
        cluster.close();
    }

    @Test
    @Order(2)
    void aStoppedAndDrainedReaderRepairsFromTheLastCopy() throws IOException {
        String reader = "keyword-reader-0";
        waitUntilAsserted(() -> assertThat(listFiles(getReaderCache(reader), "*.text"))
                .containsExactlyInAnyOrderElementsOf(listFiles(getIndexerCache(), "*.text")));
        cluster.killNode(reader);
        deleteFiles(List.of(getIndexerCache(), getStore()), "*.text");
        cluster.addNode("keyword-reader");
        client.setNodeDraining(reader, true);
        waitUntilAsserted(() -> assertThat(client.listLosses())
                .anyMatch(loss -> loss.stoppedNodes().contains(reader)));

        cluster.restartNode(reader);
        waitUntilRepaired();
        cluster.killNode(reader);
        assertThat(client.search(COLLECTION, SEARCH).hits()).isEqualTo(expectedHits);
    }

    @Test
    @Order(1)
    void rebuildsIndexFilesWithoutAnyCopy() throws IOException {
        // A download that ended after the deletion would leave a copy.
        waitUntilAsserted(() -> {
            assertThat(listFiles(getReaderCache("keyword-reader-0"), "a*.keyword"))
                    .hasSize(1);
            assertThat(listFiles(getReaderCache("vector-reader-0"), "a*.vec")).hasSize(1);
        });
        // With a file in place of its directory, the repair cannot end between two polls of the status.
        Files.move(getIndexerCache(), directory.resolve("hidden-cache"));
        Files.createFile(getIndexerCache());
        deleteFiles(
                List.of(getReaderCache("keyword-reader-0"), getReaderCache("vector-reader-0"), getStore()),
                "*.{keyword,vec}");
        waitUntilAsserted(() -> assertThat(getDamagedObjects()).isNotEmpty());
        Files.delete(getIndexerCache());
        waitUntilRepaired();

        restartReadersAndVerifyHits();
    }

    /** Either the merge or a repair replaces the damaged segments, so the status need not show the damage. */
    @Test
    @Order(4)
    void rebuildsIndexFilesThatAreLostWhileAMergeIsPending() throws IOException {
        client.createCollection("notes");
        // As many rows as the articles have, so that MergePolicy merges their segments after the flush.
        client.write(
                "notes",
                WriteRequest.ofUpserts(IntStream.range(0, 4000)
                                .mapToObj(index -> new Document("n" + index, "note w" + index))
                                .toList())
                        .withTimeoutMs(30_000));
        deleteAllCopies("*.{keyword,vec}");

        waitUntilAsserted(() -> assertThat(client.getStatus().deltaRowCount()).isZero());
        restartReadersAndVerifyHits();
        waitUntilRepaired();
        waitUntilAsserted(() -> {
            assertThat(client.getStatusJson().at("/partitions/0/segment_count").asInt())
                    .isOne();
            assertThat(client.getCollection("notes").documentCount()).isEqualTo(4000);
        });
        assertThat(client.search(COLLECTION, SEARCH).hits()).isEqualTo(expectedHits);
    }

    private static void restartReadersAndVerifyHits() throws IOException {
        for (String lane : List.of("keyword", "vector")) {
            String reader = client.getStatusJson()
                    .at("/partitions/0/" + lane + "_readers")
                    .valueStream()
                    .map(JsonNode::asString)
                    .filter(cluster::isAlive)
                    .findFirst()
                    .orElseThrow();
            cluster.restartNode(reader);
        }
        waitUntilAsserted(
                () -> assertThat(client.search(COLLECTION, SEARCH).hits()).isEqualTo(expectedHits));
    }

    @Test
    @Order(3)
    void aLostSegmentClosesOnlyItsCollectionUntilItsBytesReturn() throws IOException {
        // Enough rows that MergePolicy keeps their segment apart from that of the delete below.
        WriteRequest upserts = WriteRequest.ofUpserts(IntStream.range(0, 1100)
                .mapToObj(index -> new Document("t" + index, "ticket").withVersion(1L))
                .toList());
        client.createCollection("tickets");
        writeAndTruncate("tickets", upserts);
        List<String> olderKeys = listFiles(getStore(), "*.rows");
        writeAndTruncate("tickets", WriteRequest.ofDeletes(List.of("t0")));
        String key = listFiles(getStore(), "*.rows").stream()
                .filter(name -> !olderKeys.contains(name))
                .findFirst()
                .orElseThrow();
        waitUntilAsserted(() -> assertThat(client.getStatus().deltaRowCount()).isZero());
        byte[] content = Files.readAllBytes(getStore().resolve(key));
        deleteAllCopies(key);

        waitUntilAsserted(() -> assertThat(getDamagedObjects().toString()).contains(key, "\"lost\"", "it is missing"));
        assertThat(TestClients.fetchMetrics(cluster.getBrokers().getFirst()))
                .contains("tidemark_damaged_objects 1", "tidemark_lost_segments 1");
        assertThat(client.listLosses()).singleElement().satisfies(loss -> {
            assertThat(loss.collections()).containsExactly("tickets");
            assertThat(loss.olderRowCount()).isEqualTo(1100);
        });
        restartReadersAndVerifyHits();
        try (TidemarkClient singleAttemptClient =
                new TidemarkClient(cluster.getBrokers(), ClientOptions.DEFAULT.withMaxAttemptCount(1))) {
            assertThatThrownBy(() -> singleAttemptClient.write("tickets", upserts))
                    .hasMessageContaining("tidemark recover");
            assertThatThrownBy(() -> singleAttemptClient.search("tickets", SearchRequest.of("ticket")))
                    .hasMessageContaining("tidemark recover");
        }

        Files.write(getStore().resolve(key), content);
        waitUntilRepaired();

        // Their versions make these upserts void.
        writeAndTruncate("tickets", upserts);
        waitUntilAsserted(() ->
                assertThat(client.getCollection("tickets").documentCount()).isEqualTo(1099));
    }

    private static void writeAndTruncate(String collection, WriteRequest request) {
        long commitTs = client.write(collection, request.withTimeoutMs(30_000));
        waitUntilAsserted(() -> assertThatThrownBy(() -> client.getChanges(collection, commitTs - 1, 1))
                .isInstanceOfSatisfying(
                        TidemarkClientException.class,
                        e -> assertThat(e.getCode()).isEqualTo("snapshot_expired")));
    }

    private static JsonNode getDamagedObjects() {
        return client.getStatusJson().get("damaged_objects");
    }

    private static void waitUntilRepaired() {
        waitUntilAsserted(() -> assertThat(getDamagedObjects()).isEmpty());
    }

    private static void waitUntilAsserted(ThrowingRunnable assertion) {
        await().atMost(Duration.ofMinutes(2))
                .ignoreException(TidemarkClientException.class)
                .untilAsserted(assertion);
    }

    /** Readers keep serving a deleted file from its mapping. */
    private static void deleteAllCopies(String glob) throws IOException {
        List<Path> directories = new ArrayList<>();
        for (String role : List.of("keyword-reader", "vector-reader")) {
            cluster.listNodeNames(role).stream()
                    .filter(cluster::isAlive)
                    .map(DamagedStoreTest::getReaderCache)
                    .forEach(directories::add);
        }
        directories.addAll(List.of(getIndexerCache(), getStore()));
        deleteFiles(directories, glob);
    }

    private static void deleteFiles(List<Path> directories, String glob) throws IOException {
        for (Path parent : directories) {
            for (String name : listFiles(parent, glob)) {
                Files.deleteIfExists(parent.resolve(name));
            }
        }
    }

    private static List<String> listFiles(Path parent, String glob) throws IOException {
        List<String> names = new ArrayList<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(parent, glob)) {
            files.forEach(file -> names.add(file.getFileName().toString()));
        }
        return names;
    }

    private static Path getStore() {
        return cluster.getDirectory().resolve("objects");
    }

    private static Path getIndexerCache() {
        return Path.of(cluster.getNode("indexer-0").dataDirectory(), "indexer", "0");
    }

    private static Path getReaderCache(String name) {
        return Path.of(
                cluster.getNode(name).dataDirectory(),
                cluster.getNode(name).roles().getFirst(),
                "segments",
                "0");
    }
}
