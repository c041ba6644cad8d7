package io.tidemark.clustertests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.benchmarks.cluster.ManagedCluster;
import io.tidemark.client.CollectionSettings;
import io.tidemark.client.SearchMode;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.WriteRequest;
import io.tidemark.testsupport.ReservedPorts;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class DuplicateNameTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final List<String> OPTIONS = List.of("--partitions=1", "--replicas=1", "--set=flush_interval=500ms");
    private static final String NAME = "keyword-reader-0";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void aSecondReaderWithOneNameDeletesItsCacheAndExits() throws Exception {
        ErasureMarker marker = new ErasureMarker("cached");
        Path copy = directory.resolve("copy");
        Path outputFile = directory.resolve("duplicate.log");
        try (ManagedCluster cluster =
                        ManagedCluster.start(TestLauncher.writeScript(directory), directory, OPTIONS, List.of());
                TidemarkClient client = TestClients.createRetryingClient(cluster.getBrokers())) {
            client.createCollection(
                    "tickets", CollectionSettings.DEFAULT.withVectorDimensions(ErasureMarker.DIMENSION_COUNT));
            client.write(
                    "tickets",
                    WriteRequest.ofUpserts(List.of(marker.createDocument())).withTimeoutMs(30_000));
            Path disk = Path.of(cluster.getNode(NAME).dataDirectory());
            await().atMost(TIMEOUT)
                    .until(() -> marker.findFiles(disk).stream().anyMatch(name -> name.endsWith(".text")));
            cluster.pauseNodes(List.of(NAME));
            try (Stream<Path> paths = Files.walk(disk)) {
                for (Path path : paths.toList()) {
                    Files.copy(path, copy.resolve(disk.relativize(path)));
                }
            }
            cluster.resumeNodes(List.of(NAME));
            assertThat(marker.findFiles(copy)).isNotEmpty();

            List<String> command = new ArrayList<>(cluster.getNode(NAME).command());
            command.removeIf(argument -> argument.matches("--(data-directory|rpc-port)=.*"));
            command.addAll(List.of("--data-directory=" + copy, "--rpc-port=" + ReservedPorts.reservePort()));
            Process duplicate = new ProcessBuilder(command)
                    .redirectErrorStream(true)
                    .redirectOutput(outputFile.toFile())
                    .start();
            try {
                assertThat(duplicate.waitFor(TIMEOUT))
                        .as("the exit of the duplicate")
                        .isTrue();
            } finally {
                duplicate.destroyForcibly().waitFor();
            }

            assertThat(duplicate.exitValue()).isOne();
            assertThat(outputFile).content().contains("--name " + NAME + " belongs to the running node");
            assertThat(marker.findFiles(copy)).isEmpty();
            assertThat(cluster.isAlive(NAME)).isTrue();
            assertThat(client.search("tickets", SearchRequest.of("ticket").withMode(SearchMode.KEYWORD))
                            .hits())
                    .hasSize(1);
        }
    }
}
