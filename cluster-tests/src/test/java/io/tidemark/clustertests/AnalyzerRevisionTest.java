package io.tidemark.clustertests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.cli.cluster.LocalCluster;
import io.tidemark.client.Analyzer;
import io.tidemark.client.CollectionSettings;
import io.tidemark.client.Document;
import io.tidemark.client.SearchMode;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.WriteRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Each collection has one document, whose emoji only revision 2 indexes. */
class AnalyzerRevisionTest {
    private static final CollectionSettings FIRST_REVISION =
            CollectionSettings.DEFAULT.withAnalyzer(Analyzer.MULTILINGUAL, 1);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private static Path directory;

    private static LocalCluster cluster;
    private static TidemarkClient client;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = LocalCluster.start(
                new LocalCluster.Options(directory.resolve("cluster"), 0, 2, 1, 3, Map.of("flush_interval", "1s")));
        client = TestClients.createRetryingClient(cluster.getBrokers());
    }

    @AfterAll
    static void stopCluster() throws Exception {
        client.close();
        cluster.close();
    }

    @Test
    void repeatedCreationAcceptsAnyRevisionUnlessItNamesOne() {
        createCollection("old", FIRST_REVISION);
        createCollection("new", CollectionSettings.DEFAULT);

        client.createCollection("old", CollectionSettings.DEFAULT.withAnalyzer(Analyzer.MULTILINGUAL));

        assertRevision("old", 1);
        assertRevision("new", 2);
        assertThatThrownBy(() -> client.createCollection("new", FIRST_REVISION))
                .hasMessageContaining("exists with analyzer_revision=2");
        assertThatThrownBy(() -> client.createCollection(
                        "invalid", CollectionSettings.DEFAULT.withAnalyzer(Analyzer.STANDARD, 2)))
                .hasMessageContaining("the latest revision of analyzer 'standard' in this release is 1");
    }

    @Test
    void recoveryKeepsTheRevisionUntilReindex() {
        createCollection("saved-1", FIRST_REVISION);
        createCollection("saved-2", CollectionSettings.DEFAULT);
        Path backup = directory.resolve("backup");
        runCommand("backup", "--object-store=" + directory.resolve("cluster/objects"), "--to=" + backup);

        for (int revision : List.of(1, 2)) {
            runCommand(
                    "recover",
                    "--object-store=" + backup,
                    "--collection=saved-" + revision,
                    "--as=recovered-" + revision);
            assertRevision("recovered-" + revision, revision);
        }
        runCommand("reindex", "--collection=recovered-1");
        assertRevision("recovered-1", 2);
    }

    @Test
    void exportKeepsTheRevisionUnlessAnAnalyzerIsNamed() throws IOException {
        createCollection("exported-1", FIRST_REVISION);
        createCollection("exported-2", CollectionSettings.DEFAULT);
        Path file = directory.resolve("export.ndjson");
        for (int revision : List.of(1, 2)) {
            runCommand("export", "--collection=exported-" + revision, file.toString());
            for (String command : List.of("import", "bulk-load")) {
                runCommand(command, "--collection=" + command + revision, file.toString());
                assertRevision(command + revision, revision);
            }
        }

        Files.writeString(file, Files.readString(file).replace(",\"analyzer_revision\":2", ""));
        runCommand("import", "--collection=earlier-release", file.toString());
        assertRevision("earlier-release", 1);
        runCommand("import", "--collection=named", "--analyzer=multilingual", file.toString());
        assertRevision("named", 2);
        runCommand("import", "--collection=exported-2", file.toString());
        assertRevision("exported-2", 2);
    }

    private static void runCommand(String name, String... arguments) {
        CommandResult.runCommand(cluster.getBrokers().getFirst(), name, arguments)
                .requireSuccess();
    }

    private static void createCollection(String name, CollectionSettings settings) {
        client.createCollection(name, settings);
        client.write(name, WriteRequest.ofUpserts(List.of(new Document("a", "Reacted with 🍋"))));
    }

    private static void assertRevision(String name, int expectedRevision) {
        long snapshotTs = client.getCollection(name).snapshotTs();
        assertThat(client.getCollection(name).analyzerRevision()).as(name).isEqualTo(expectedRevision);
        for (String query : List.of("reacted", "🍋")) {
            assertThat(client.search(
                                    name,
                                    SearchRequest.of(query)
                                            .withMode(SearchMode.KEYWORD)
                                            .withMinTs(snapshotTs))
                            .hits())
                    .as("%s in %s", query, name)
                    .hasSize(query.equals("reacted") || expectedRevision == 2 ? 1 : 0);
        }
    }
}
