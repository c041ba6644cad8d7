package io.tidemark.clustertests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.cli.cluster.LocalCluster;
import io.tidemark.client.Document;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.WriteRequest;
import java.io.IOException;
import java.net.URI;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The copy that {@code bulk-load} and {@code recover} write to {@code backup_location}. */
class LoadCopyTest {
    /** With {@link #TEXT_BYTES}, enough for {@code recover} to use a bulk load. */
    private static final int DOCUMENT_COUNT = 300;

    private static final int TEXT_BYTES = 16 << 10;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void rowsThatWereLoadedAfterTheLastBackupSurviveTheLossOfTheStore() throws Exception {
        Path backup = directory.resolve("backup");
        Path data = directory.resolve("data");
        String storeOption = "--object-store=" + data.resolve("objects");
        String input = writeInput().toString();
        LocalCluster.Options options = new LocalCluster.Options(
                data, 0, 2, 1, 3, Map.of("backup_location", backup.toString(), "flush_interval", "500ms"));
        Map<String, RandomWriter.Entry> expected;
        try (LocalCluster cluster = LocalCluster.start(options);
                TidemarkClient client = TestClients.createRetryingClient(cluster.getBrokers())) {
            URI broker = cluster.getBrokers().getFirst();
            CommandResult.runCommand(broker, "backup", storeOption, "--to=" + backup)
                    .requireSuccess();
            Path moved = Files.move(backup, directory.resolve("moved"));
            assertThat(CommandResult.runCommand(broker, "bulk-load", "--collection=tickets", input)
                            .errors())
                    .contains("Cannot copy the loaded rows to backup_location");
            assertThat(client.listCollections()).isEmpty();
            Files.move(moved, backup);

            CommandResult.runCommand(broker, "bulk-load", "--collection=tickets", input)
                    .requireSuccess();
            client.write("tickets", WriteRequest.ofUpserts(List.of(new Document("t0", "edited"))));
            expected = RandomWriter.scanContent(client, "tickets");
            Path other = directory.resolve("other");
            CommandResult.runCommand(broker, "backup", storeOption, "--to=" + other)
                    .requireSuccess();
            CommandResult.runCommand(
                            broker, "recover", "--object-store=" + other, "--collection=tickets", "--as=restored")
                    .requireSuccess();
            assertThat(listFiles(backup, "load-*-a*"))
                    .as("the descriptors of two loads in two partitions")
                    .hasSize(4);
        }
        IOUtils.rm(listFiles(data.resolve("objects"), "{a,catalog-}*").toArray(Path[]::new));
        for (Path node : listFiles(data.resolve("nodes"), "*")) {
            IOUtils.rm(listFiles(node, "{indexer,keyword-reader,vector-reader}").toArray(Path[]::new));
        }

        try (LocalCluster cluster = LocalCluster.start(options);
                TidemarkClient client = TestClients.createRetryingClient(cluster.getBrokers())) {
            await().atMost(Duration.ofMinutes(2)).ignoreExceptions().untilAsserted(() -> {
                assertThat(RandomWriter.scanContent(client, "tickets"))
                        .hasSize(DOCUMENT_COUNT)
                        .isEqualTo(expected);
                assertThat(RandomWriter.scanContent(client, "restored")).isEqualTo(expected);
                assertThat(client.getStatusJson().get("damaged_objects")).isEmpty();
            });
            CommandResult.runCommand(
                            cluster.getBrokers().getFirst(), "backup", storeOption, "--to=" + backup, "--keep=0s")
                    .requireSuccess();
            assertThat(listFiles(backup, "load-*")).isEmpty();
        }
    }

    private Path writeInput() throws IOException {
        Random random = new Random(1);
        List<String> lines = new ArrayList<>();
        for (int index = 0; index < DOCUMENT_COUNT; index++) {
            byte[] bytes = new byte[TEXT_BYTES];
            random.nextBytes(bytes);
            String text = HexFormat.of().formatHex(bytes).replaceAll(".{32}", "$0 ");
            lines.add("{\"id\": \"t" + index + "\", \"text\": \"" + text + "\"}");
        }
        return Files.write(directory.resolve("tickets.jsonl"), lines);
    }

    private static List<Path> listFiles(Path parent, String glob) throws IOException {
        List<Path> paths = new ArrayList<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(parent, glob)) {
            files.forEach(paths::add);
        }
        return paths;
    }
}
