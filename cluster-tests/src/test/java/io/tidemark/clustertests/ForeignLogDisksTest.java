package io.tidemark.clustertests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.tidemark.benchmarks.cluster.ManagedCluster;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.WriteRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Log disks without an id, as release 0.3.0 wrote them, in a cluster that retains no cut to compare them with. */
class ForeignLogDisksTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final List<String> OPTIONS =
            List.of("--partitions=1", "--replicas=1", "--set=flush_interval=500ms", "--set=log_retention=1s");
    private static final List<String> NAMES = List.of("log-1", "log-2");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void twoForeignDisksAreRefusedAndTwoOwnDisksAreAdopted() throws IOException {
        Path launcher = TestLauncher.writeScript(directory);
        try (ManagedCluster foreign =
                ManagedCluster.start(launcher, directory.resolve("foreign"), OPTIONS, List.of())) {
            writeAndTruncateLog(foreign, 20);
            removeShards(foreign, "foreign-shards");
        }
        try (ManagedCluster cluster = ManagedCluster.start(launcher, directory.resolve("own"), OPTIONS, List.of())) {
            writeAndTruncateLog(cluster, 1);
            try (JsonApi api = new JsonApi(cluster.getBrokers().getFirst())) {
                await().atMost(TIMEOUT)
                        .untilAsserted(() -> assertThat(api.sendRequest("GET", "/v1/status", null)
                                        .findValues("live_members"))
                                .hasSize(3)
                                .allMatch(members -> members.size() == 3));
            }
            // From here on, log-0 has every committed entry of the controllers.
            cluster.killNode("log-1");
            writeAndTruncateLog(cluster, 1);
            removeShards(cluster, "own-shards");

            startOnShards(cluster, "foreign-shards");
            // The first exit leaves the other node without a reply.
            await().atMost(TIMEOUT)
                    .until(() -> NAMES.stream().anyMatch(name -> !cluster.isAlive(name) || hasId(cluster, name)));
            assertThat(NAMES).as("the adopted foreign disks").noneMatch(name -> hasId(cluster, name));
            assertThat(NAMES)
                    .anySatisfy(name ->
                            assertThat(cluster.getLogFile(name)).content().contains("share no write"));

            NAMES.forEach(cluster::killNode);
            startOnShards(cluster, "own-shards");
            await().atMost(TIMEOUT).until(() -> NAMES.stream().allMatch(name -> hasId(cluster, name)));
        }
    }

    private static void writeAndTruncateLog(ManagedCluster cluster, int writeCount) {
        try (TidemarkClient client = TestClients.createRetryingClient(cluster.getBrokers());
                JsonApi api = new JsonApi(cluster.getBrokers().getFirst())) {
            client.createCollection("tickets");
            WriteRequest write = WriteRequest.ofDeletes(List.of("id")).withTimeoutMs(30_000);
            for (int index = 1; index < writeCount; index++) {
                client.write("tickets", write);
            }
            long commitTs = client.write("tickets", write);
            String path = "/v1/collections/tickets/changes?after_ts=" + (commitTs - 1);
            await().atMost(TIMEOUT)
                    .until(() -> api.sendRequest("GET", path, null).toString().contains("snapshot_expired"));
        }
    }

    private void removeShards(ManagedCluster cluster, String targetName) throws IOException {
        for (String name : NAMES) {
            cluster.killNode(name);
            Path target = Files.createDirectories(directory.resolve(targetName, name, "raft"));
            for (Path group : MoreFiles.listFiles(getDisk(cluster, name).resolve("raft"))) {
                if (group.getFileName().toString().matches("log-[0-9]+")) {
                    Files.deleteIfExists(group.resolve("cluster-id"));
                    Files.move(group, target.resolve(group.getFileName()));
                }
            }
        }
    }

    private void startOnShards(ManagedCluster cluster, String sourceName) throws IOException {
        for (String name : NAMES) {
            MoreFiles.deleteRecursively(getDisk(cluster, name), RecursiveDeleteOption.ALLOW_INSECURE);
            Files.move(directory.resolve(sourceName, name), getDisk(cluster, name));
            cluster.restartNode(name);
        }
    }

    private static boolean hasId(ManagedCluster cluster, String name) {
        return Files.exists(getDisk(cluster, name).resolve("cluster-id"));
    }

    private static Path getDisk(ManagedCluster cluster, String name) {
        return Path.of(cluster.getNode(name).dataDirectory());
    }
}
