package io.tidemark.clustertests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.tidemark.api.proto.Checkpoint;
import io.tidemark.benchmarks.cluster.ManagedCluster;
import io.tidemark.client.CollectionSettings;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.WriteRequest;
import io.tidemark.indexer.checkpoint.Checkpoints;
import io.tidemark.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** All controllers restart on a backup of their disks, while the object store is current. */
class ControllerRollbackTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final List<String> OPTIONS = List.of("--partitions=1", "--replicas=1", "--set=flush_interval=500ms");
    private static final List<String> CONTROLLERS = List.of("log-0", "log-1", "log-2");
    private static final String INDEXER = "indexer-0";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void neitherARunningNorAStartingIndexerDeletesALaterSegment() throws IOException {
        Path store = directory.resolve("objects");
        ErasureMarker marker = new ErasureMarker("later");
        try (ManagedCluster cluster =
                        ManagedCluster.start(TestLauncher.writeScript(directory), directory, OPTIONS, List.of());
                TidemarkClient client = TestClients.createRetryingClient(cluster.getBrokers());
                ObjectStore objects = ObjectStore.open(store.toString())) {
            client.createCollection(
                    "tickets", CollectionSettings.DEFAULT.withVectorDimensions(ErasureMarker.DIMENSION_COUNT));
            copyControllerDisks(cluster, "nodes", "backup");
            long commitTs = client.write(
                    "tickets",
                    WriteRequest.ofUpserts(List.of(marker.createDocument())).withTimeoutMs(30_000));
            await().atMost(TIMEOUT).until(() -> {
                Checkpoint backup = Checkpoints.readNewest(objects, _ -> {});
                return backup != null && backup.getManifests(0).getFlushedTs() >= commitTs;
            });

            copyControllerDisks(cluster, "backup", "nodes");
            await().atMost(TIMEOUT)
                    .untilAsserted(() ->
                            assertThat(cluster.getLogFile(INDEXER)).content().contains("does not continue the view"));
            cluster.restartNode(INDEXER);
            await().atMost(TIMEOUT).until(() -> !cluster.isAlive(INDEXER));

            assertThat(cluster.getLogFile(INDEXER)).content().contains("has newer manifests than the controllers");
            assertThat(marker.findFiles(store)).anyMatch(key -> key.endsWith(".text"));
        }
    }

    @Test
    void theStoreAloneProvesThatTwoEmptyControllersCopiedAThirdThatIsBehind() throws IOException {
        try (ManagedCluster cluster =
                        ManagedCluster.start(TestLauncher.writeScript(directory), directory, OPTIONS, List.of());
                TidemarkClient client = TestClients.createRetryingClient(cluster.getBrokers());
                JsonApi api = new JsonApi(cluster.getBrokers().getFirst());
                ObjectStore objects =
                        ObjectStore.open(directory.resolve("objects").toString())) {
            client.createCollection("tickets");
            await().atMost(TIMEOUT)
                    .until(() -> api.sendRequest("POST", "/v1/admin/indexing", Map.of("paused", true))
                            .has("paused"));
            CommandResult.runCommand(cluster.getBrokers().getFirst(), "wait-healthy")
                    .requireSuccess();
            cluster.killNode("log-2");
            long commitTs = client.write(
                    "tickets", WriteRequest.ofDeletes(List.of("old")).withTimeoutMs(30_000));
            await().atMost(TIMEOUT).until(() -> {
                Checkpoint backup = Checkpoints.readNewest(objects, _ -> {});
                return backup != null && backup.getLastWrite().getTs() >= commitTs;
            });

            List<String> names =
                    cluster.listNodes().stream().map(node -> node.name()).toList();
            names.forEach(cluster::killNode);
            for (String name : names) {
                if (!name.equals("log-2")) {
                    MoreFiles.deleteRecursively(directory.resolve("nodes", name), RecursiveDeleteOption.ALLOW_INSECURE);
                }
                Files.delete(cluster.getLogFile(name));
                cluster.restartNode(name);
            }
            for (String name : List.of(INDEXER, "keyword-reader-0", "vector-reader-0", "broker-0")) {
                await().atMost(TIMEOUT)
                        .untilAsserted(() ->
                                assertThat(cluster.getLogFile(name)).content().contains("has seen later writes"));
                assertThat(cluster.getLogFile(name)).content().doesNotContain("is running as");
            }
        }
    }

    private void copyControllerDisks(ManagedCluster cluster, String sourceName, String targetName) throws IOException {
        CONTROLLERS.forEach(cluster::killNode);
        for (String name : CONTROLLERS) {
            Path source = directory.resolve(sourceName, name, "raft");
            Path target = Files.createDirectories(directory.resolve(targetName, name, "raft"));
            MoreFiles.deleteRecursively(target, RecursiveDeleteOption.ALLOW_INSECURE);
            try (Stream<Path> paths = Files.walk(source)) {
                for (Path path : paths.toList()) {
                    Files.copy(path, target.resolve(source.relativize(path)));
                }
            }
        }
        CONTROLLERS.forEach(cluster::restartNode);
    }
}
