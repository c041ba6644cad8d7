package io.tidemark.clustertests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.tidemark.benchmarks.cluster.ManagedCluster;
import io.tidemark.client.ChangesResponse;
import io.tidemark.client.CollectionSettings;
import io.tidemark.client.ScanRequest;
import io.tidemark.client.ScanResponse;
import io.tidemark.client.StoredDocument;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.WriteRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The store and the disks of the controllers and the log return to a copy, and the other nodes keep newer disks. */
class DiskRestoreTest {
    private static final ConditionFactory WAIT =
            await().atMost(Duration.ofMinutes(2)).ignoreExceptions();
    private static final List<String> OPTIONS = List.of("--partitions=1", "--replicas=1", "--set=log_shard_count=1");
    private static final List<String> RESTORED_PATHS = List.of("objects", "nodes/log-0", "nodes/log-1", "nodes/log-2");
    private static final String PATH = "/v1/collections/tickets";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void newerDisksAreRefusedUntilTheyAreEmptiedAndAbandonedPositionsForGood() throws IOException {
        try (ManagedCluster cluster =
                        ManagedCluster.start(TestLauncher.writeScript(directory), directory, OPTIONS, List.of());
                TidemarkClient client = TestClients.createRetryingClient(cluster.getBrokers());
                JsonApi api = new JsonApi(cluster.getBrokers().getFirst())) {
            client.createCollection(
                    "tickets", CollectionSettings.DEFAULT.withVectorDimensions(ErasureMarker.DIMENSION_COUNT));
            long keptTs = writeDocument(client, "kept");
            restartAfterCopy(cluster, directory, directory.resolve("backup"));
            waitUntilReady(cluster);

            long abandonedTs = writeDocument(client, "abandoned");
            String cursor = WAIT.until(
                            () -> api.sendRequest("POST", PATH + "/scan", Map.of("limit", 1, "min_ts", abandonedTs)),
                            page -> page.hasNonNull("next_cursor"))
                    .required("next_cursor")
                    .stringValue();
            ChangesResponse page = client.getChanges("tickets", keptTs, 10);
            Path addedShard = directory.resolve("nodes", cluster.addNode("log"), "raft/log-1");
            WAIT.until(() ->
                    !client.getStatusJson().required("nodes_without_raft_group").isEmpty());
            CommandResult.runCommand(cluster.getBrokers().getFirst(), "set-log-shards", "2")
                    .requireSuccess();
            WAIT.until(() -> Files.exists(addedShard));

            restartAfterCopy(cluster, directory.resolve("backup"), directory);
            List<String> newerNames = cluster.listNodes().stream()
                    .map(node -> node.name())
                    .filter(name -> !RESTORED_PATHS.contains("nodes/" + name))
                    .toList();
            for (String name : newerNames) {
                WAIT.untilAsserted(() -> assertThat(cluster.getLogFile(name))
                        .content()
                        .contains("that the controllers lack", "empty --data-directory")
                        .doesNotContain("is running as"));
            }
            assertThat(addedShard).exists();
            for (String name : newerNames) {
                cluster.killNode(name);
                MoreFiles.deleteRecursively(directory.resolve("nodes", name), RecursiveDeleteOption.ALLOW_INSECURE);
                cluster.restartNode(name);
            }
            waitUntilReady(cluster);
            WAIT.until(() -> client.getStatusJson().required("watermark_ts").longValue() > abandonedTs);

            assertExpiry(() -> api.sendRequest("POST", PATH + "/scan", Map.of("limit", 1, "cursor", cursor)));
            assertExpiry(() -> api.sendRequest("POST", PATH + "/scan", Map.of("snapshot_ts", abandonedTs)));
            assertExpiry(
                    () -> api.sendRequest("POST", "/v1/pins", Map.of("snapshot_ts", abandonedTs, "ttl_ms", 60_000)));
            assertExpiry(() -> api.sendRequest("GET", PATH + "/changes?after_ts=" + abandonedTs, null));
            WAIT.until(() -> api.sendRequest("GET", PATH + "/changes?after_ts=" + keptTs, null)
                    .has("changes"));
            long laterTs = writeDocument(client, "later");
            // With slow clocks, the abandoned history would have issued this timestamp too.
            assertThatThrownBy(() -> client.getChanges("tickets", laterTs, page.epochId(), 10))
                    .hasMessageContaining("with epoch_id " + page.epochId());
            assertThat(client.scanPages("tickets", ScanRequest.DEFAULT))
                    .flatExtracting(ScanResponse::documents)
                    .extracting(StoredDocument::id)
                    .containsExactlyInAnyOrder(
                            new ErasureMarker("kept").createDocument().id(),
                            new ErasureMarker("later").createDocument().id());
        }
    }

    /** Brokers answer {@code unavailable} until the last report of a rollback has expired. */
    private static void assertExpiry(Callable<JsonNode> request) {
        JsonNode response = WAIT.until(request, body -> !body.toString().contains("\"unavailable\""));
        assertThat(response.toString()).containsPattern("(cursor|snapshot)_expired");
    }

    private static long writeDocument(TidemarkClient client, String id) {
        return client.write(
                "tickets",
                WriteRequest.ofUpserts(List.of(new ErasureMarker(id).createDocument()))
                        .withTimeoutMs(30_000));
    }

    private static void restartAfterCopy(ManagedCluster cluster, Path source, Path target) throws IOException {
        cluster.listNodes().forEach(node -> cluster.killNode(node.name()));
        for (String name : RESTORED_PATHS) {
            MoreFiles.deleteRecursively(
                    Files.createDirectories(target.resolve(name)), RecursiveDeleteOption.ALLOW_INSECURE);
            try (Stream<Path> paths = Files.walk(source.resolve(name))) {
                for (Path path : paths.toList()) {
                    Files.copy(path, target.resolve(source.relativize(path)));
                }
            }
        }
        for (var node : cluster.listNodes()) {
            Files.delete(cluster.getLogFile(node.name()));
            cluster.restartNode(node.name());
        }
    }

    private static void waitUntilReady(ManagedCluster cluster) {
        WAIT.until(() -> TestClients.sendGet(cluster.getBrokers().getFirst().resolve("/readyz"))
                        .statusCode()
                == 200);
    }
}
