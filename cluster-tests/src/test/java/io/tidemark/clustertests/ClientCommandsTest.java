package io.tidemark.clustertests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.cli.DemoScript;
import io.tidemark.cli.cluster.LocalCluster;
import io.tidemark.client.Analyzer;
import io.tidemark.client.CollectionInfo;
import io.tidemark.client.CollectionSettings;
import io.tidemark.client.DenseVector;
import io.tidemark.client.Document;
import io.tidemark.client.Json;
import io.tidemark.client.Patch;
import io.tidemark.client.ScanRequest;
import io.tidemark.client.ScanResponse;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.StoredDocument;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.VersionUnit;
import io.tidemark.client.VersionedDelete;
import io.tidemark.client.WriteRequest;
import io.tidemark.testsupport.ExpectedFailure;
import io.tidemark.verifier.reference.WriteResolver;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The client commands against one real cluster. */
class ClientCommandsTest {
    @TempDir
    static Path directory;

    private static LocalCluster cluster;

    @BeforeAll
    static void importTickets() throws Exception {
        cluster =
                LocalCluster.start(new LocalCluster.Options(directory.resolve("data directory"), 0, 1, 1, 3, Map.of()));
        Path file = Files.writeString(directory.resolve("tickets.csv"), """
                id,text,priority
                a,refund,1
                b,refund for a late order,2
                c,password reset,2
                """);
        runCommand("import", "--collection=imported", "--attribute=priority:integer", file.toString())
                .requireSuccess();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void searchPagesWithThePrintedCursor() {
        String firstPage = runSearch("--limit=1", "refund").requireSuccess();
        String cursorOption =
                firstPage.substring(firstPage.indexOf("--cursor=")).strip();

        assertThat(firstPage).doesNotContain("late order");
        assertThat(runSearch("--limit=1", cursorOption, "refund").requireSuccess())
                .contains("refund for a late order")
                .doesNotContain("--cursor");
    }

    @Test
    void searchFiltersByAnImportedAttribute() {
        JsonNode response =
                Json.MAPPER.readTree(runSearch("--json", "--filter={\"field\": \"priority\", \"gte\": 2}", "refund")
                        .requireSuccess());

        assertThat(response.get("hits").findValuesAsString("id")).containsExactly("b");
    }

    @Test
    void searchReportsBadInputOnStandardError() {
        CommandResult badFilter = runSearch("--filter={\"field\": \"priority\", \"equals\": 2}", "refund");
        CommandResult missingCollection = runCommand("search", "--collection=missing", "refund");

        assertThat(badFilter.exitStatus()).isEqualTo(2);
        assertThat(badFilter.errors()).contains("--filter is not a valid");
        assertThat(missingCollection.exitStatus()).isEqualTo(1);
        assertThat(missingCollection.errors()).contains("'missing' does not exist");
        assertThat(missingCollection.output()).isEmpty();
    }

    @Test
    void searchPrintsSnippetsCountsAndFacets() {
        assertThat(runSearch(
                                "--prefix",
                                "--highlight",
                                "--count",
                                "--facet=priority",
                                "--sort=priority",
                                "--explain",
                                "refu")
                        .requireSuccess())
                .containsSubsequence(
                        "[refund] for a late order", "priority  1", "match_count 2", "(prefix)", "stages_ms");
    }

    @Test
    void importCountsDatesInTheVersionUnitAndAnExportKeepsIt() throws IOException {
        String rows = Files.writeString(directory.resolve("dated.csv"), "id,text,at\na,refund,1970-01-01 00:00:01\n")
                .toString();
        String export = directory.resolve("dated.ndjson").toString();
        try (TidemarkClient client = new TidemarkClient(cluster.getBrokers())) {
            client.createCollection("milliseconds");
            for (VersionUnit unit : VersionUnit.values()) {
                String name = unit.getJsonName();
                runCommand("import", "--collection=" + name, "--version-column=at", "--version-unit=" + name, rows)
                        .requireSuccess();
                runCommand("export", "--collection=" + name, export).requireSuccess();
                runCommand("import", "--collection=copy-" + name, export).requireSuccess();

                CollectionInfo copy = client.getCollection("copy-" + name);
                assertThat(copy.versionUnit()).isEqualTo(unit);
                assertThat(client.scan("copy-" + name, ScanRequest.DEFAULT.withMinTs(copy.snapshotTs()))
                                .documents())
                        .extracting(StoredDocument::version)
                        .containsExactly(unit == VersionUnit.MILLISECONDS ? 1_000L : 1_000_000L);
            }

            assertThat(runCommand("import", "--collection=milliseconds", export).errors())
                    .contains("version_unit");
            client.createCollection("microseconds");
            assertThatThrownBy(() -> client.createCollection(
                            "microseconds", CollectionSettings.DEFAULT.withVersionUnit(VersionUnit.MILLISECONDS)))
                    .hasMessageContaining("version_unit=microseconds");
        }
    }

    @Test
    void importAndBulkLoadDefaultToTheVersionUnitOfTheApi() throws IOException {
        String rows = Files.writeString(directory.resolve("unit.csv"), "id,text,at\na,refund,2026-03-02\n")
                .toString();
        try (TidemarkClient client = new TidemarkClient(cluster.getBrokers())) {
            client.createCollection("unit-api");
            for (String command : List.of("import", "bulk-load")) {
                runCommand(command, "--collection=unit-" + command, "--version-column=at", rows)
                        .requireSuccess();

                assertThat(client.getCollection("unit-" + command).versionUnit())
                        .isEqualTo(client.getCollection("unit-api").versionUnit());
            }
        }
    }

    @Test
    void replacingLoadKeepsEachSettingThatNoOptionNames() throws IOException {
        String rows = Files.writeString(directory.resolve("kept.csv"), "id,subject,body,at\na,refund,late,2026-03-02\n")
                .toString();
        String export = directory.resolve("kept.ndjson").toString();
        CollectionSettings settings = new CollectionSettings(
                1,
                Analyzer.MULTILINGUAL_ENGLISH,
                2,
                VersionUnit.MICROSECONDS,
                Map.of("subject", 5, "body", 1, "notes", 2),
                1);
        try (TidemarkClient client = new TidemarkClient(cluster.getBrokers())) {
            client.createCollection("kept", settings);
            client.createCollection("kept-milliseconds");

            CommandResult load = runCommand(
                    "bulk-load",
                    "--collection=kept",
                    "--replace",
                    "--version-column=at",
                    "--text-field=subject",
                    "--text-field=body:3",
                    rows);
            load.requireSuccess();

            assertThat(client.getCollection("kept").toSettings())
                    .isEqualTo(settings.withTextFields(Map.of("subject", 5, "body", 3, "notes", 2)));
            assertThat(load.errors()).containsOnlyOnce("The load changes").contains("changes text_fields");
            runCommand("export", "--collection=kept", export).requireSuccess();
            assertThat(runCommand("bulk-load", "--collection=kept-milliseconds", "--replace", export)
                            .errors())
                    .contains("--version-unit microseconds");
        }
    }

    @Test
    void versionedImportThatAdvisesAnOptionStoresNoMisreadRow() throws IOException {
        String rows = Files.writeString(
                        directory.resolve("zip.csv"), "id,text,zip,revision\na,refund,01234,1\nb,refund,K1A 0B1,1\n")
                .toString();

        assertThat(runCommand(
                                "import",
                                "--collection=zip",
                                "--version-column=revision",
                                "--attribute=zip:integer",
                                "--batch-size=1",
                                rows)
                        .errors())
                .contains("zip:string");
        runCommand("import", "--collection=zip", "--version-column=revision", "--attribute=zip:string", rows)
                .requireSuccess();

        runCommand("export", "--collection=zip", directory.resolve("zip.ndjson").toString())
                .requireSuccess();
        assertThat(directory.resolve("zip.ndjson")).content().contains("\"01234\"");
    }

    @Test
    void versionedImportOfAPipeThatAdvisesAnOptionStoresNoMisreadRow() throws Exception {
        String header = "id,text,zip,revision\n";
        String validRows = IntStream.range(0, 100)
                .mapToObj(index -> "t-" + index + ",refund,01234,1\n")
                .collect(Collectors.joining());
        Path rows = Files.writeString(directory.resolve("piped.csv"), header + validRows + "b,refund,K1A 0B1,1\n");
        Path pipe = directory.resolve("pipe.csv");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        Process writer = new ProcessBuilder("cp", rows.toString(), pipe.toString()).start();
        try {
            CommandResult first = runCommand(
                    "import",
                    "--collection=piped",
                    "--version-column=revision",
                    "--attribute=zip:integer",
                    "--batch-size=1",
                    pipe.toString());
            assertThat(first.errors()).contains("zip:string");
        } finally {
            writer.destroy();
        }
        runCommand(
                        "import",
                        "--collection=piped",
                        "--version-column=revision",
                        "--attribute=zip:string",
                        rows.toString())
                .requireSuccess();

        Path exported = directory.resolve("piped.ndjson");
        runCommand("export", "--collection=piped", exported.toString()).requireSuccess();
        assertThat(Files.readAllLines(exported))
                .filteredOn(line -> line.contains("\"t-0\""))
                .singleElement()
                .asString()
                .as("the first row of the pipe")
                .contains("\"01234\"");
    }

    /** That release reads an absent {@code text} as empty, and sends this request. */
    @Test
    @ExpectedFailure(bug = "previous_release_exports_empty_texts", message = "the response to release 0.5.0")
    void exportOfRelease050GetsATextOrAnError() throws IOException {
        URI broker = cluster.getBrokers().getFirst();
        try (TidemarkClient client = new TidemarkClient(cluster.getBrokers());
                Socket socket = new Socket(broker.getHost(), broker.getPort())) {
            client.createCollection("fields", CollectionSettings.DEFAULT.withTextFields(Map.of("subject", 1)));
            long commitTs = client.write(
                    "fields",
                    WriteRequest.ofUpserts(List.of(Document.ofTexts("a", Map.of("subject", "refund"), Map.of()))));
            String body = "{\"snapshot_ts\":" + commitTs + ",\"limit\":5000,\"timeout_ms\":30000}";

            socket.getOutputStream()
                    .write(("POST /v1/collections/fields/scan HTTP/1.1\r\nHost: " + broker.getAuthority()
                                    + "\r\nConnection: close\r\nContent-Type: application/json\r\nContent-Length: "
                                    + body.length() + "\r\n\r\n" + body)
                            .getBytes(UTF_8));

            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .as("the response to release 0.5.0")
                    .containsAnyOf("\"text\":", "\"error\":");
        }
    }

    @Test
    void importRestoresAnExportExactly() {
        try (TidemarkClient client = new TidemarkClient(cluster.getBrokers())) {
            client.createCollection("original", new CollectionSettings(1, Analyzer.ENGLISH, 2));
            Map<String, Object> attributes =
                    Map.of("version", "1.0", "attributes", List.of(), "id", Long.MIN_VALUE, "text", "");
            client.write(
                    "original",
                    WriteRequest.ofUpserts(List.of(
                                    new Document(
                                            "a",
                                            " 😀\n\u0000",
                                            attributes,
                                            Long.MAX_VALUE,
                                            DenseVector.of(-0f, 7.038531e-26f)),
                                    new Document("grown", "").withVersion(0L)))
                            .plusVersionedDeletes(List.of(new VersionedDelete("deleted", 3))));
            for (String prefix : List.of("z", "y", "x")) {
                client.write(
                        "original",
                        WriteRequest.ofPatches(List.of(new Patch(
                                "grown",
                                IntStream.range(0, 200)
                                        .boxed()
                                        .collect(Collectors.toMap(index -> prefix + index, index -> index))))));
            }
            String file = directory.resolve("export.ndjson.gz").toString();

            runCommand("export", "--collection=original", file).requireSuccess();
            runCommand("import", "--collection=restored", file).requireSuccess();

            assertThat(describeCollection(client, "restored"))
                    .hasSize(4)
                    .isEqualTo(describeCollection(client, "original"));
            assertThat(client.listPins()).isEmpty();
            assertThat(runCommand("import", "--collection=imported", file).errors())
                    .contains("exists with analyzer");

            client.write("restored", WriteRequest.ofUpserts(List.of(new Document("grown", "newer").withVersion(1L))));
            List<String> expected = describeCollection(client, "restored");
            runCommand("import", "--collection=restored", file).requireSuccess();
            assertThat(describeCollection(client, "restored"))
                    .as("a higher version stays unpatched")
                    .isEqualTo(expected);
        }
    }

    @Test
    void clusterAndReferenceAgreeOnTheLargestPatchedDocument() {
        WriteRequest upsert = WriteRequest.ofUpserts(List.of(new Document(
                "t", "", Map.of("a", "é".repeat(5 << 20), "", true, "n", Long.MIN_VALUE, "l", List.of("", "x")))));
        WriteResolver reference = new WriteResolver();
        reference.resolveWrite(1, upsert);
        int maxLength = (10 << 20) - 74;
        assertThat(reference.resolveWrite(2, createPatch(maxLength + 1)).upserts())
                .isEmpty();
        assertThat(reference.resolveWrite(3, createPatch(maxLength)).upserts()).hasSize(1);

        try (TidemarkClient client = new TidemarkClient(cluster.getBrokers())) {
            client.createCollection("large", new CollectionSettings(1, null, null));
            client.write("large", upsert.withTimeoutMs(30_000));

            assertThatThrownBy(() -> client.write("large", createPatch(maxLength + 1)))
                    .hasMessageContaining("In 'patches', the patch of id 't' would leave");
            assertThat(client.write("large", createPatch(maxLength))).isPositive();
        }
    }

    private static WriteRequest createPatch(int length) {
        return WriteRequest.ofPatches(List.of(new Patch("t", Map.of("b", "x".repeat(length)))))
                .withTimeoutMs(30_000);
    }

    /** Strings, unlike maps, differ when the order of attributes does. */
    private static List<String> describeCollection(TidemarkClient client, String collection) {
        CollectionInfo info = client.getCollection(collection);
        List<String> entries = new ArrayList<>(List.of(info.toSettings().toString()));
        for (ScanResponse page : client.scanPages(
                collection, ScanRequest.DEFAULT.withMinTs(info.snapshotTs()).withTimeoutMs(30_000))) {
            page.documents()
                    .forEach(document -> entries.add(document.toDocument().toString()));
            page.deletes().forEach(delete -> entries.add(delete.toString()));
        }
        return entries;
    }

    @Test
    void failedExportKeepsTheOldFile(@TempDir Path outputDirectory) throws IOException {
        Path file = Files.writeString(outputDirectory.resolve("backup"), "old");

        assertThat(runCommand("export", "--collection=imported", "--snapshot-ts=-1", file.toString())
                        .exitStatus())
                .isEqualTo(1);
        assertThat(file).hasContent("old");
        assertThat(outputDirectory.toFile().list()).containsExactly("backup");
    }

    @Test
    void importResumesOnlyWithTheSameRows() throws IOException {
        Path file = Files.writeString(directory.resolve("resumed.csv"), "id,text\na,1\nb,2\n,3\n");
        Path checkpoint = directory.resolve("checkpoint");
        String[] arguments = {"--collection=resumed", "--checkpoint=" + checkpoint, file.toString()};
        assertThat(runCommand("import", arguments).errors()).contains("resumed.csv:4:");

        Files.writeString(file, "id,text\na,1\nb,changed\nc,3\n");
        assertThat(runCommand("import", arguments).errors()).contains("the first 2 rows");
        Files.writeString(file, "id,text\na,1\n");
        assertThat(runCommand("import", arguments).errors()).contains("the input has 1 rows");
        Files.writeString(file, "id,text\na,1\nb,2\nc,3\n");
        assertThat(runCommand("import", arguments).requireSuccess()).startsWith("Imported 1 documents");
        assertThat(checkpoint).doesNotExist();
    }

    @Test
    void importTakesTheDimensionsFromTheFirstVector() throws IOException {
        Path file = Files.writeString(directory.resolve("vectors.csv"), "id,text,embedding\na,,\n");
        String[] arguments = {"--collection=vectors", "--vector-column=embedding", file.toString()};
        assertThat(runCommand("import", arguments).errors()).contains("pass --vector-dimensions");

        Files.writeString(file, "id,text,embedding\na,,3 4\nb,,1 2 3\n");
        assertThat(runCommand("import", arguments).errors()).contains("vectors.csv:3: the vector has 3 components");
        Files.writeString(file, "id,text,embedding\nb,,\n");
        runCommand("import", arguments).requireSuccess();
        assertThat(runCommand("search", "--collection=vectors", "--mode=vector", "--vector=[1, 0]")
                        .requireSuccess())
                .contains("0.6000");
    }

    @Test
    void drainReportsPartitionsThatNoOtherReaderCanTake() {
        CommandResult drain = runCommand("drain", "keyword-reader-0", "--wait", "--timeout-seconds=0");

        assertThat(runCommand("drain", "keyword-reader-0", "--undo").requireSuccess())
                .contains("can take");
        assertThat(drain.errors()).contains("still has 1 partitions");
    }

    @Test
    void statusListsTheNodes() {
        assertThat(runCommand("status").requireSuccess()).contains("watermark_ts", "ROLES", "keyword-reader-0");
        assertThat(Json.MAPPER
                        .readTree(runCommand("status", "--json").requireSuccess())
                        .get("partition_count")
                        .asInt())
                .isEqualTo(1);
    }

    @Test
    void waitHealthyNamesABrokerThatIsDown() throws Exception {
        try (Socket unusedPort = new Socket()) {
            unusedPort.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            String url = "http://127.0.0.1:" + unusedPort.getLocalPort();
            assertThat(runCommand("wait-healthy", "--url=" + url, "--timeout-seconds=0")
                            .errors())
                    .contains("not healthy after 0 s", "broker " + url + " is not ready")
                    .doesNotContain("broker " + cluster.getBrokers().getFirst());
        }
    }

    @Test
    void demoShowsWhatItsHeadingsClaim() {
        StringWriter output = new StringWriter();
        try (TidemarkClient client = new TidemarkClient(cluster.getBrokers())) {
            new DemoScript(client, new PrintWriter(output, true)).runSteps();
        }

        List<String> steps = List.of(output.toString().split("\\R\\d\\. .*\\R", -1));
        assertThat(steps.get(1)).contains("t-02", "t-03", "t-04");
        assertThat(steps.get(5)).contains("merged with the duplicate").doesNotContain("t-03", "t-04");
        assertThat(steps.get(6).substring(steps.get(6).indexOf("search"))).isSubstringOf(steps.get(1));
    }

    @Test
    void importCountsDocumentsByTheirEffect() throws IOException {
        Path file = Files.writeString(directory.resolve("revisions.csv"), """
                id,text,revision,deleted
                a,first,1,false
                b,second,1,false
                a,third,2,false
                b,,2,true
                c,fourth,5,false
                c,outdated,4,false
                """);
        String[] arguments = {
            "--collection=revisions",
            "--version-column=revision",
            "--deleted-column=deleted",
            "--batch-size=1",
            file.toString()
        };
        assertThat(runCommand("import", arguments).requireSuccess())
                .contains("Imported 2 documents", "Delete rows: 1", "the same id: 2", "a higher version: 1");
        assertThat(runCommand("import", arguments).requireSuccess())
                .contains("Imported 0 documents", "a higher version: 5");
    }

    @Test
    void importRefusesQuotesThatCouldEncloseRows() throws IOException {
        String file = Files.writeString(
                        directory.resolve("unquoted.tsv"),
                        "id\ttext\n1\t\"Pay now is missing\n2\tScreen is 27\"\n3\tLeak\n")
                .toString();
        CommandResult refusal = runCommand("import", "--collection=unquoted", file);
        assertThat(refusal.exitStatus()).isOne();
        assertThat(refusal.errors()).contains("unquoted.tsv:2", "--quoting none");
        assertThat(runCommand("import", "--collection=unquoted", "--quoting=none", file)
                        .requireSuccess())
                .contains("Imported 3 documents");
        assertThat(runCommand("import", "--collection=quoted", "--quoting=rfc4180", file)
                        .requireSuccess())
                .contains("Imported 2 documents");
        Path multiline =
                Files.writeString(directory.resolve("multiline.tsv"), "id\ttext\n1\t\"Hello,\n\nit leaks\n\"\n");
        assertThat(runCommand("import", "--collection=quoted", multiline.toString())
                        .requireSuccess())
                .contains("Imported 1 documents");
    }

    @Test
    void importReadsTheOutputOfDatabaseClients() throws IOException {
        Path file = directory.resolve("database.txt");
        for (String content : List.of("id,text\n9,\"Pay now\n10,27\"\n", "id|text\n1|\"Pay now\n2|a|b\n3|27\"\n")) {
            Files.writeString(file, content);
            assertThat(runCommand("import", "--collection=database", file.toString())
                            .errors())
                    .contains("database.txt:2", "--quoting none");
        }
        for (String content :
                List.of("id,text\n1,\"Leak\nThanks, Ann\"\n", " id | text\n----+-----\n  1 | Leak\n(1 row)\n")) {
            Files.writeString(file, content);
            assertThat(runCommand("import", "--collection=database", file.toString())
                            .requireSuccess())
                    .contains("Imported 1 documents");
        }
        Files.writeString(file, "id\ttext\tstatus\n1\t\"Pay\\nrefund C:\\\\new\t\\N\n");
        runCommand("import", "--collection=database", "--quoting=backslash", file.toString())
                .requireSuccess();
        Path exportFile = directory.resolve("database.ndjson");
        runCommand("export", "--collection=database", exportFile.toString()).requireSuccess();
        assertThat(Files.readString(exportFile)).contains("\"text\":\"\\\"Pay\\nrefund C:\\\\new\",\"attributes\":{}");
    }

    @Test
    void aSnapshotOfADroppedCollectionIsNotExportedAsEmpty() {
        try (TidemarkClient client = new TidemarkClient(cluster.getBrokers())) {
            client.createCollection("recreated");
            long commitTs = client.write("recreated", WriteRequest.ofUpserts(List.of(new Document("a", "refund"))));
            client.deleteCollection("recreated");
            client.createCollection("recreated");
            Path file = directory.resolve("recreated.ndjson");
            CommandResult result =
                    runCommand("export", "--collection=recreated", "--snapshot-ts=" + commitTs, file.toString());
            assertThat(result.exitStatus()).isOne();
            assertThat(result.errors()).contains("was dropped");
            assertThat(file).doesNotExist();

            client.createCollection("created-later");
            assertThat(client.search(
                                    "created-later",
                                    SearchRequest.of("refund")
                                            .withSnapshotTs(commitTs)
                                            .withTimeoutMs(30_000))
                            .hits())
                    .isEmpty();
        }
    }

    private static CommandResult runSearch(String... arguments) {
        List<String> options =
                new ArrayList<>(List.of("--collection=imported", "--mode=keyword", "--timeout-ms=30000"));
        options.addAll(List.of(arguments));
        return runCommand("search", options.toArray(String[]::new));
    }

    private static CommandResult runCommand(String name, String... arguments) {
        return CommandResult.runCommand(cluster.getBrokers().getFirst(), name, arguments);
    }
}
