package io.tidemark.clustertests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidemark.benchmarks.cluster.ManagedCluster;
import io.tidemark.client.CollectionSettings;
import io.tidemark.client.Document;
import io.tidemark.client.GetRequest;
import io.tidemark.client.Pin;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.VersionedDelete;
import io.tidemark.client.WriteRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** P9 on real processes: searches all bytes under the cluster's directory for deleted documents. */
class ErasureTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final CollectionSettings SETTINGS =
            CollectionSettings.DEFAULT.withVectorDimensions(ErasureMarker.DIMENSION_COUNT);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private ManagedCluster cluster;
    private TidemarkClient client;

    private void startCluster(String... settings) throws IOException {
        List<String> arguments = new ArrayList<>(
                List.of("--partitions=2", "--replicas=1", "--set=snapshot_retention=2s", "--set=log_retention=1s"));
        Arrays.stream(settings).forEach(setting -> arguments.add("--set=" + setting));
        cluster = ManagedCluster.start(TestLauncher.writeScript(directory), directory, arguments, List.of());
        client = TestClients.createRetryingClient(cluster.getBrokers());
        client.createCollection("tickets", SETTINGS);
    }

    @AfterEach
    void stopCluster() {
        client.close();
        cluster.close();
    }

    @Test
    void purgeReturnsOnlyWhenNoFileHasDeletedData() throws IOException {
        startCluster("flush_interval=500ms");
        purgeLargeSegmentsAndASmallDroppedCollection();
        purgeRunsWhileIndexingIsPaused();
        purgeAfterAPinThatHoldsChanges();
        purgeTheFilesOfAbsentNodes();
    }

    @Test
    void pinnedFeedPassesTheTruncatedWritesOfAnotherCollection() throws IOException {
        startCluster("flush_interval=500ms", "max_pinned_log_mib=1");
        client.createCollection("other", SETTINGS);
        writeMarker("tickets", "before");
        long pinnedTs = client.createPinHoldingChanges(TIMEOUT.multipliedBy(3)).snapshotTs();
        Document large = new Document("large", "refund" + " ".repeat(700_000));
        for (int count = 0; count < 2; count++) {
            client.write("other", WriteRequest.ofUpserts(List.of(large)).withTimeoutMs(30_000));
        }
        waitForExpiredFeed("other", pinnedTs);

        assertThat(client.getChanges("tickets", pinnedTs, 10).changes()).isEmpty();
        // Without a flush, the log keeps the next write.
        cluster.killNode("indexer-0");
        writeMarker("tickets", "after");
        assertThat(client.getChanges("tickets", pinnedTs, 10).changes()).hasSize(1);

        cluster.restartNode("indexer-0");
        waitForExpiredFeed("tickets", pinnedTs);
    }

    private void waitForExpiredFeed(String collection, long afterTs) {
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThatThrownBy(() -> client.getChanges(collection, afterTs, 1))
                        .hasMessageContaining("snapshot_expired"));
    }

    @Test
    void scheduledErasureKeepsOnlyWhatAPinHolds() throws IOException {
        startCluster("flush_interval=1h", "max_erasure_delay=26s");
        client.setIndexingPaused(true);
        ErasureMarker unpinned = writeMarker("tickets", "unpinned");
        ErasureMarker pinned = writeMarker("tickets", "pinned");
        deleteMarker(unpinned);
        Pin pin = client.createPin(TIMEOUT.multipliedBy(3));
        long deletedTs = deleteMarker(pinned);

        waitUntil(() -> client.getStatusJson().get("erased_through_ts").asLong() >= pin.snapshotTs());
        assertThat(unpinned.findFiles(directory)).isEmpty();
        waitUntil(() -> client.getStatusJson()
                .at("/overdue_erasure_blockers/0/name")
                .asString("")
                .equals(pin.pinId()));
        assertThat(client.getDocuments(
                                "tickets", GetRequest.of(List.of("pinned")).withSnapshotTs(pin.snapshotTs()))
                        .documents())
                .hasSize(1);

        client.releasePin(pin.pinId());
        waitUntil(() -> client.getStatusJson().get("erased_through_ts").asLong() >= deletedTs);
        assertThat(pinned.findFiles(directory)).isEmpty();
    }

    private void purgeLargeSegmentsAndASmallDroppedCollection() throws IOException {
        client.setIndexingPaused(true);
        client.createCollection("tenant", SETTINGS.withPartitions(1));
        ErasureMarker dropped = writeMarker("tenant", "dropped");
        ErasureMarker deleted = writeMarker("tickets", "deleted");
        ErasureMarker replaced = writeMarker("tickets", "replaced");
        ErasureMarker live = writeMarker("tickets", "live");
        long commitTs = writeDocuments(10_000);
        client.setIndexingPaused(false);
        waitUntilFlushed(commitTs);
        List<String> locations = List.of(
                "objects/",
                "log-0/",
                "log-1/",
                "log-2/",
                "indexer-0/",
                "keyword-reader-0/",
                "vector-reader-0/",
                ".rows",
                ".keyword",
                ".text",
                ".vec");
        await().atMost(TIMEOUT)
                .untilAsserted(() ->
                        assertThat(deleted.findFiles(directory).toString()).contains(locations));

        Path store = directory.resolve("objects");
        // If compression hid a token, its absence after the purge would prove nothing.
        for (ErasureMarker marker : List.of(dropped, deleted, replaced, live)) {
            await().atMost(TIMEOUT)
                    .untilAsserted(
                            () -> assertThat(marker.findFilesWithToken(store).toString())
                                    .as(marker.id())
                                    .contains(".rows", ".keyword", ".text"));
        }

        Map<Path, byte[]> storeCopy = new HashMap<>();
        await().atMost(TIMEOUT).ignoreException(NoSuchFileException.class).until(() -> {
            for (String key : deleted.findFiles(store)) {
                storeCopy.put(store.resolve(key), Files.readAllBytes(store.resolve(key)));
            }
            return !storeCopy.isEmpty();
        });
        deleteMarker(deleted);
        commitWrite("tickets", WriteRequest.ofUpserts(List.of(new Document("replaced", "ticket").withVersion(2L))));
        ErasureMarker ignored = new ErasureMarker("ignored");
        commitWrite("tickets", WriteRequest.ofVersionedDeletes(List.of(new VersionedDelete("ignored", 2))));
        commitWrite(
                "tickets",
                WriteRequest.ofUpserts(List.of(ignored.createDocument().withVersion(1L))));
        purgeAndCheck("tickets", deleted, replaced, ignored);

        // The indexer that wrote and deleted these objects is still running.
        for (Map.Entry<Path, byte[]> object : storeCopy.entrySet()) {
            Files.write(object.getKey(), object.getValue());
        }
        client.deleteCollection("tenant");
        assertThat(dropped.findFiles(directory)).isNotEmpty();
        purgeAndCheck("tenant", dropped, deleted);
        assertThat(live.findFiles(directory)).isNotEmpty();
        assertThat(client.getCollection("tickets").documentCount()).isEqualTo(10_002);
    }

    private void purgeRunsWhileIndexingIsPaused() throws IOException {
        client.setIndexingPaused(true);
        ErasureMarker marker = writeMarker("tickets", "paused");
        // A flush may have been in flight at the pause, so the marker is written until a run has it.
        waitUntil(() -> {
            writeMarker("tickets", marker.id());
            writeDocuments(10_000);
            return marker.findFiles(directory).toString().contains("/runs/");
        });
        deleteMarker(marker);
        purgeAndCheck("tickets", marker);
        client.setIndexingPaused(false);
    }

    private void purgeAfterAPinThatHoldsChanges() throws IOException {
        Pin pin = client.createPinHoldingChanges(TIMEOUT);
        ErasureMarker marker = writeMarker("tickets", "change");
        long deletedTs = deleteMarker(marker);
        waitUntilFlushed(deletedTs + TimeUnit.SECONDS.toMicros(2));
        assertThat(client.renewPin(pin.pinId(), TIMEOUT).holdChanges()).isTrue();
        assertThat(client.getChanges("tickets", pin.snapshotTs(), 10).changes()).hasSize(2);
        assertThat(runIncompletePurge()).contains("The pin " + pin.pinId());

        client.releasePin(pin.pinId());
        assertThatThrownBy(() -> client.getChanges("tickets", pin.snapshotTs(), 10))
                .hasMessageContaining("snapshot_expired");
        purgeAndCheck("tickets", marker);
    }

    private void purgeTheFilesOfAbsentNodes() throws IOException {
        ErasureMarker marker = writeMarker("tickets", "absent");
        waitUntil(() -> marker.findFiles(directory).toString().contains("keyword-reader-0/keyword-reader/segments"));
        deleteMarker(marker);
        List<String> absentNodes = List.of("keyword-reader-0", "log-2", "indexer-0");
        absentNodes.forEach(cluster::killNode);
        cluster.addNode("keyword-reader");
        // What a crash during an upload leaves, and a corrupt file that makes the log member move its files aside.
        Files.writeString(
                directory.resolve("objects/.upload-a1-p0-999999.text"),
                marker.createDocument().text());
        Path raftDirectory = Path.of(cluster.getNode("log-2").dataDirectory(), "raft");
        for (String file : marker.findFiles(raftDirectory)) {
            Files.writeString(raftDirectory.resolve(file).resolveSibling("configuration"), "corrupt");
        }
        await().atMost(TIMEOUT)
                .pollInterval(Duration.ofSeconds(1))
                .untilAsserted(() -> assertThat(runIncompletePurge())
                        .contains(absentNodes.stream()
                                .map(name -> name + " is absent")
                                .toList()));

        CommandResult.runCommand(cluster.getBrokers().getFirst(), "drain", "--wait", "keyword-reader-0")
                .requireSuccess();
        absentNodes.forEach(cluster::restartNode);
        waitUntil(() -> client.getStatusJson()
                .get("nodes")
                .valueStream()
                .allMatch(node -> node.get("alive").asBoolean()));
        purgeAndCheck("tickets", marker);
        assertThat(cluster.getLogFile("log-2")).content().contains("is corrupt; moving it");
    }

    private void purgeAndCheck(String collection, ErasureMarker... markers) throws IOException {
        assertThat(runPurge(collection, TIMEOUT).requireSuccess())
                .startsWith("Erased everything deleted from " + collection);
        for (ErasureMarker marker : markers) {
            assertThat(marker.findFiles(directory)).as(marker.id()).isEmpty();
        }
    }

    private String runIncompletePurge() {
        CommandResult result = runPurge("tickets", Duration.ZERO);
        assertThat(result.exitStatus()).isOne();
        return result.errors();
    }

    private CommandResult runPurge(String collection, Duration timeout) {
        return CommandResult.runCommand(
                cluster.getBrokers().getFirst(),
                "purge",
                "--collection=" + collection,
                "--timeout-seconds=" + timeout.toSeconds());
    }

    private ErasureMarker writeMarker(String collection, String id) {
        ErasureMarker marker = new ErasureMarker(id);
        commitWrite(collection, WriteRequest.ofUpserts(List.of(marker.createDocument())));
        return marker;
    }

    private long deleteMarker(ErasureMarker marker) {
        return commitWrite("tickets", WriteRequest.ofDeletes(List.of(marker.id())));
    }

    private long writeDocuments(int count) {
        return commitWrite(
                "tickets",
                WriteRequest.ofUpserts(IntStream.range(0, count)
                        .mapToObj(index -> new Document("t-" + index, "ticket " + index))
                        .toList()));
    }

    private long commitWrite(String collection, WriteRequest request) {
        return client.write(collection, request.withTimeoutMs(30_000));
    }

    private void waitUntilFlushed(long ts) {
        waitUntil(() -> client.getStatusJson()
                .get("partitions")
                .valueStream()
                .allMatch(partition -> partition.get("flushed_ts").asLong() >= ts));
    }

    private static void waitUntil(Callable<Boolean> condition) {
        await().atMost(TIMEOUT).until(condition);
    }
}
