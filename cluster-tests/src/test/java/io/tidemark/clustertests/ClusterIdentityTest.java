package io.tidemark.clustertests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.primitives.Bytes;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandlers;
import com.sun.net.httpserver.HttpServer;
import io.tidemark.api.proto.Checkpoint;
import io.tidemark.benchmarks.cluster.ManagedCluster;
import io.tidemark.client.Analyzer;
import io.tidemark.client.CollectionSettings;
import io.tidemark.client.DenseVector;
import io.tidemark.client.Document;
import io.tidemark.client.ScanRequest;
import io.tidemark.client.ScanResponse;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.StoredDocument;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkClientException;
import io.tidemark.client.VersionUnit;
import io.tidemark.client.VersionedDelete;
import io.tidemark.client.WriteRequest;
import io.tidemark.indexer.checkpoint.Checkpoints;
import io.tidemark.storage.ObjectStore;
import io.tidemark.testsupport.ExpectedFailure;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** P10 on real processes: a running cluster meets the disks and the object store of a stopped, foreign one. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ClusterIdentityTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final List<String> OPTIONS = List.of("--partitions=2", "--replicas=1", "--set=flush_interval=500ms");

    private static final List<String> CONTROLLERS = List.of("log-0", "log-1", "log-2");
    private static final List<String> FOREIGN_COLLECTIONS = List.of("articles", "vectors", "empty");
    private static final int DOCUMENT_COUNT = 40;

    private final Map<String, Set<Object>> foreignContents = new HashMap<>();
    private Path directory;
    private Path launcher;
    private Map<String, String> nodeEnvironment = Map.of();
    private Path foreignDirectory;
    private String foreignId;
    private String foreignCursor;
    private String foreignPinId;
    private ManagedCluster cluster;
    private TidemarkClient client;
    private String ownId;

    @BeforeAll
    void startClusters(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path temporaryDirectory) throws IOException {
        directory = temporaryDirectory;
        launcher = TestLauncher.writeScript(directory);
        foreignDirectory = directory.resolve("foreign");
        try (ManagedCluster foreign = ManagedCluster.start(launcher, foreignDirectory, OPTIONS, List.of());
                TidemarkClient foreignClient = new TidemarkClient(foreign.getBrokers())) {
            writeForeignData(foreignClient);
            foreign.killNode("indexer-0");
            foreignClient.write("articles", WriteRequest.ofUpserts(List.of(new Document("unflushed", "refund"))));
        }
        cluster = ManagedCluster.start(launcher, directory.resolve("own"), OPTIONS, List.of());
        client = new TidemarkClient(cluster.getBrokers());
        ownId = client.getStatusJson().get("cluster_id").asString();
        writeDocuments(client, "tickets");
    }

    private void writeForeignData(TidemarkClient foreign) {
        foreignId = foreign.getStatusJson().get("cluster_id").asString();
        writeDocuments(foreign, "articles");
        foreign.createCollection("empty");
        foreign.createCollection(
                "vectors",
                CollectionSettings.DEFAULT
                        .withPartitions(1)
                        .withAnalyzer(Analyzer.ENGLISH)
                        .withVersionUnit(VersionUnit.MICROSECONDS)
                        .withVectorDimensions(2));
        Document document = new Document("v", "café", Map.of("s", "a", "n", -7L, "b", true, "l", List.of("x", "y")));
        foreign.write(
                "vectors",
                WriteRequest.ofUpserts(List.of(document.withVersion(3L).withVector(DenseVector.of(0.5f, -1)))));
        long lastCommitTs = foreign.write(
                "articles",
                WriteRequest.ofDeletes(List.of("d1")).plusVersionedDeletes(List.of(new VersionedDelete("d2", 9))));
        FOREIGN_COLLECTIONS.forEach(name -> foreignContents.put(name, readContent(foreign, name)));
        foreignCursor = foreign.search("articles", SearchRequest.of("refund")).nextCursor();
        foreignPinId = foreign.createPin(Duration.ofHours(1)).pinId();
        await().atMost(TIMEOUT).until(() -> {
            Checkpoint backup = Checkpoints.readNewest(
                    ObjectStore.open(foreignDirectory.resolve("objects").toString()), _ -> {});
            return backup != null
                    && backup.getManifestsList().stream().allMatch(manifest -> manifest.getFlushedTs() >= lastCommitTs);
        });
    }

    @AfterEach
    void verifyOwnData() {
        await().atMost(TIMEOUT).ignoreException(TidemarkClientException.class).untilAsserted(() -> {
            client.write("tickets", WriteRequest.ofUpserts(List.of(new Document("d0", "refund tickets"))));
            assertThat(client.search("tickets", SearchRequest.of("refund").withLimit(100))
                            .hits())
                    .hasSize(DOCUMENT_COUNT)
                    .allMatch(hit -> hit.text().equals("refund tickets"));
        });
    }

    @AfterAll
    void stopCluster() {
        client.close();
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"log-0", "indexer-0", "keyword-reader-0"})
    void aNodeOnAForeignDiskExitsAndChangesNothing(String name) throws Exception {
        Path disk = foreignDirectory.resolve("nodes").resolve(name);
        Map<Path, String> files = hashFiles(disk);

        assertThat(runRefusedNode(name, "--data-directory=" + disk))
                .contains(foreignId, ownId, "empty --data-directory");

        assertThat(hashFiles(disk)).isEqualTo(files);
    }

    @Test
    void aForeignControllerDiskWithoutIdFilesIsRecognizedByItsState() throws Exception {
        Path disk = foreignDirectory.resolve("nodes/log-1");
        deleteIdFiles(disk);

        assertThat(runRefusedNode("log-1", "--data-directory=" + disk)).contains(foreignId, ownId);
    }

    @Test
    void logShardsWithoutIdFilesAreAdoptedOnlyByTheirOwnCluster() throws Exception {
        Path disk = foreignDirectory.resolve("nodes/log-2");
        Path ownDisk = Path.of(cluster.getNode("log-2").dataDirectory());
        cluster.killNode("log-2");
        for (Path logDisk : List.of(disk, ownDisk)) {
            deleteIdFiles(logDisk);
            MoreFiles.deleteRecursively(logDisk.resolve("raft/controller"), RecursiveDeleteOption.ALLOW_INSECURE);
        }

        assertThat(runRefusedNode("log-2", "--data-directory=" + disk)).contains("share no write", ownId);

        assertThat(disk.resolve("cluster-id")).doesNotExist();
        assertThat(ownDisk.resolve("cluster-id")).content().contains(ownId);
    }

    @Test
    void twoForeignLogDisksWithoutIdFilesDoNotConfirmEachOther() throws Exception {
        List<String> names = List.of("log-1", "log-2");
        cluster.killNode("log-1");
        // From this write on, log-0 has every committed entry.
        verifyOwnData();
        cluster.killNode("log-2");
        Map<String, Process> processesByName = new HashMap<>();
        try {
            for (String name : names) {
                Path source = foreignDirectory.resolve("nodes", name, "raft");
                Path disk = Files.createDirectory(directory.resolve("foreign-" + name));
                try (Stream<Path> paths = Files.walk(source)) {
                    for (Path path : paths.filter(
                                    path -> source.relativize(path).toString().matches("(log-[0-9]+(/.*)?)?"))
                            .toList()) {
                        Files.copy(path, disk.resolve("raft").resolve(source.relativize(path)));
                    }
                }
                deleteIdFiles(disk);
                processesByName.put(name, startNode(name, "--data-directory=" + disk));
            }
            // The first exit can end the controllers' majority for the second.
            await().atMost(TIMEOUT)
                    .until(() -> processesByName.values().stream().anyMatch(process -> !process.isAlive()));
            for (String name : names) {
                assertThat(directory.resolve("foreign-" + name, "cluster-id")).doesNotExist();
            }
            assertThat(names)
                    .anySatisfy(
                            name -> assertThat(getOutputFile(name)).content().contains("share no write", ownId));
        } finally {
            for (Process process : processesByName.values()) {
                process.destroyForcibly().waitFor();
            }
            names.forEach(cluster::restartNode);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"indexer-0", "vector-reader-0"})
    void aNodeWithAForeignStoreExitsAndChangesNothing(String name) throws Exception {
        Path store = foreignDirectory.resolve("objects");
        Map<Path, String> files = hashFiles(store);

        assertThat(runRefusedNode(name, "--object-store=" + store)).contains(foreignId, ownId);

        assertThat(hashFiles(store)).isEqualTo(files);
    }

    @Test
    void anIndexerWithAMissingBucketExits() throws Exception {
        HttpServer server = HttpServer.create(
                new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0),
                0,
                "/",
                HttpHandlers.of(404, Headers.of(), "<Error><Code>NoSuchBucket</Code></Error>"));
        server.start();
        nodeEnvironment = Map.of(
                "AWS_ENDPOINT_URL",
                "http://127.0.0.1:" + server.getAddress().getPort(),
                "AWS_ACCESS_KEY_ID",
                "key",
                "AWS_SECRET_ACCESS_KEY",
                "secret");
        try {
            assertThat(runRefusedNode("indexer-0", "--object-store=s3://mistyped/prefix"))
                    .contains("is in a bucket that does not exist", ownId);
        } finally {
            nodeEnvironment = Map.of();
            server.stop(0);
        }
    }

    @Test
    void clusterUpRefusesTheStoreOfAnotherClusterAndSaysWhy() throws IOException {
        Path second = Files.createDirectory(directory.resolve("second"));
        Files.createSymbolicLink(
                second.resolve("objects"), cluster.getDirectory().resolve("objects"));

        assertThatThrownBy(() -> ManagedCluster.start(launcher, second, OPTIONS, List.of())
                        .close())
                .hasMessageContainingAll("exited with status 1", "belongs to cluster " + ownId);
    }

    @Test
    void nodesOutlastAnotherClusterAtTheControllersAddressesAndSwappedDisksLoseNothing() throws Exception {
        CONTROLLERS.forEach(cluster::killNode);
        List<Process> processes = new ArrayList<>();
        try {
            for (String name : CONTROLLERS) {
                processes.add(
                        startNode(name, "--data-directory=" + directory.resolve("empty-" + name), "--object-store="));
            }
            for (String name : List.of("indexer-0", "keyword-reader-0", "broker-0")) {
                await().atMost(TIMEOUT)
                        .untilAsserted(() ->
                                assertThat(cluster.getLogFile(name)).content().contains("Cluster ids differ"));
            }
            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(getOutputFile("log-0"))
                            .content()
                            .contains("is running as", "and the caller " + ownId));
        } finally {
            for (Process process : processes) {
                process.destroyForcibly().waitFor();
            }
        }
        Path nodes = cluster.getDirectory().resolve("nodes");
        Files.move(nodes.resolve("log-0"), nodes.resolve("swapped"));
        Files.move(nodes.resolve("log-1"), nodes.resolve("log-0"));
        Files.move(nodes.resolve("swapped"), nodes.resolve("log-1"));
        CONTROLLERS.forEach(cluster::restartNode);

        verifyOwnData();
        assertThat(cluster.listNodes()).allMatch(node -> cluster.isAlive(node.name()));
    }

    @Test
    void foreignCursorsAndPinsAreRefused() {
        assertThatThrownBy(() ->
                        client.search("tickets", SearchRequest.of("refund").withCursor(foreignCursor)))
                .hasMessageContaining("not issued by this cluster");
        assertThatThrownBy(() -> client.renewPin(foreignPinId, Duration.ofMinutes(1)))
                .hasMessageContaining("not issued by this cluster");
    }

    @Test
    void recoverCopiesEveryCollectionFromTheStoreAlone() throws IOException {
        Path store = foreignDirectory.resolve("objects");
        Map<Path, String> files = hashFiles(store);
        URI broker = cluster.getBrokers().getFirst();

        assertThat(CommandResult.runCommand(broker, "recover", "--object-store=" + store)
                        .requireSuccess())
                .contains("Recovered 39 rows of 'articles'", "and none after it");

        FOREIGN_COLLECTIONS.forEach(
                name -> assertThat(readContent(client, name)).isEqualTo(foreignContents.get(name)));
        assertThat(hashFiles(store)).isEqualTo(files);
        assertThat(CommandResult.runCommand(broker, "recover", "--object-store=" + store)
                        .errors())
                .contains("exists in the target cluster");
        verifyRecoveryFromASlowCopy(store, broker);
    }

    /** The foreign log shards have the write, but only that cluster's controllers knew whether it had committed. */
    @Test
    @ExpectedFailure(bug = "n8_controller_loss_loses_unflushed_writes", message = "the recovered ids")
    void recoveryWithoutTheControllersKeepsAnUnflushedWrite() {
        CommandResult.runCommand(
                        cluster.getBrokers().getFirst(),
                        "recover",
                        "--object-store=" + foreignDirectory.resolve("objects"),
                        "--collection=articles",
                        "--as=copy")
                .requireSuccess();
        List<String> ids = new ArrayList<>();
        for (ScanResponse page : client.scanPages("copy", ScanRequest.DEFAULT)) {
            page.documents().forEach(document -> ids.add(document.id()));
        }
        client.deleteCollection("copy");

        assertThat(ids).contains("d0");
        assertThat(ids).as("the recovered ids").contains("unflushed");
    }

    /** The copy's newest backup names segments that it lacks. */
    private void verifyRecoveryFromASlowCopy(Path store, URI broker) throws IOException {
        Path copy = Files.createDirectory(directory.resolve("slow-copy"));
        String completeKey;
        try (ObjectStore source = ObjectStore.open(store.toString())) {
            for (String key : source.listKeys("")) {
                source.getObject(key, copy.resolve(key));
            }
            completeKey = Checkpoints.listKeys(source).getLast();
            Checkpoint.Builder later = Checkpoints.readCheckpoint(source, completeKey).toBuilder();
            later.getManifestsBuilderList()
                    .forEach(manifest -> manifest.getSegmentsBuilderList()
                            .forEach(segment -> segment.setName(segment.getName() + "-9")));
            byte[] content = later.build().toByteArray();
            Files.write(
                    copy.resolve("catalog-9000000000000000"),
                    Bytes.concat(Hashing.crc32c().hashBytes(content).asBytes(), content));
        }
        FOREIGN_COLLECTIONS.forEach(client::deleteCollection);

        CommandResult result = CommandResult.runCommand(broker, "recover", "--object-store=" + copy);
        assertThat(result.exitStatus()).isOne();
        assertThat(result.errors()).contains("--catalog " + completeKey);

        CommandResult.runCommand(broker, "recover", "--object-store=" + copy, "--replace", "--catalog=" + completeKey)
                .requireSuccess();
        FOREIGN_COLLECTIONS.forEach(
                name -> assertThat(readContent(client, name)).isEqualTo(foreignContents.get(name)));
    }

    /** Returns the output of a node that replaces {@code name} and must exit, and then restarts the original. */
    private String runRefusedNode(String name, String option) throws Exception {
        cluster.killNode(name);
        Process process = startNode(name, option);
        try {
            assertThat(process.waitFor(TIMEOUT)).as("the node exits").isTrue();
            assertThat(process.exitValue()).isEqualTo(1);
        } finally {
            process.destroyForcibly().waitFor();
            Files.delete(cluster.getLogFile(name));
            cluster.restartNode(name);
        }
        await().atMost(TIMEOUT)
                .untilAsserted(
                        () -> assertThat(cluster.getLogFile(name)).content().contains("is running as"));
        return Files.readString(getOutputFile(name));
    }

    private Process startNode(String name, String... replacedOptions) throws IOException {
        List<String> command = new ArrayList<>(cluster.getNode(name).command());
        for (String option : replacedOptions) {
            String prefix = option.substring(0, option.indexOf('=') + 1);
            command.replaceAll(argument -> argument.startsWith(prefix) ? option : argument);
        }
        ProcessBuilder builder = new ProcessBuilder(command);
        builder.environment().keySet().removeIf(variable -> variable.startsWith("AWS_"));
        builder.environment().putAll(nodeEnvironment);
        return builder.redirectErrorStream(true)
                .redirectOutput(getOutputFile(name).toFile())
                .start();
    }

    private Path getOutputFile(String name) {
        return directory.resolve(name + ".log");
    }

    private static void writeDocuments(TidemarkClient target, String collection) {
        target.createCollection(collection);
        target.write(
                collection,
                WriteRequest.ofUpserts(IntStream.range(0, DOCUMENT_COUNT)
                        .mapToObj(i -> new Document("d" + i, "refund " + collection))
                        .toList()));
    }

    /** Returns the settings, documents and versioned deletes. */
    private static Set<Object> readContent(TidemarkClient source, String collection) {
        Set<Object> content =
                new HashSet<>(Set.of(source.getCollection(collection).toSettings()));
        for (ScanResponse page : source.scanPages(collection, ScanRequest.DEFAULT)) {
            page.documents().stream().map(StoredDocument::toDocument).forEach(content::add);
            content.addAll(page.deletes());
        }
        return content;
    }

    /** Leaves the directory as release 0.3.0 wrote it. */
    private static void deleteIdFiles(Path disk) throws IOException {
        for (Path file : hashFiles(disk).keySet()) {
            if (file.endsWith("cluster-id")) {
                Files.delete(file);
            }
        }
    }

    private static Map<Path, String> hashFiles(Path root) throws IOException {
        Map<Path, String> hashes = new HashMap<>();
        try (Stream<Path> paths = Files.walk(root)) {
            for (Path file : paths.filter(Files::isRegularFile).toList()) {
                hashes.put(
                        file,
                        MoreFiles.asByteSource(file).hash(Hashing.sha256()).toString());
            }
        }
        return hashes;
    }
}
