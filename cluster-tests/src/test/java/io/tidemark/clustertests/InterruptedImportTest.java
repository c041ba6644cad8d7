package io.tidemark.clustertests;

import static io.tidemark.clustertests.BrokerProxy.sendRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.cli.cluster.LocalCluster;
import io.tidemark.client.Document;
import io.tidemark.client.GetRequest;
import io.tidemark.client.Patch;
import io.tidemark.client.StoredDocument;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.WriteRequest;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Imports whose writes a proxy intercepts. */
class InterruptedImportTest {
    @TempDir
    static Path directory;

    private static LocalCluster cluster;
    private static TidemarkClient client;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = LocalCluster.start(new LocalCluster.Options(directory.resolve("cluster"), 0, 1, 1, 3, Map.of()));
        client = new TidemarkClient(cluster.getBrokers());
    }

    @AfterAll
    static void stopCluster() throws IOException {
        client.close();
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void delayedWriteOfAnEarlierRunDoesNotOverwriteTheResumedImport(boolean hasCheckpoint) throws IOException {
        String collection = "delayed-" + hasCheckpoint;
        Path file = Files.writeString(directory.resolve("delayed.csv"), "id,text\na,old\na,new\n");
        String[] arguments = {
            "--collection=" + collection,
            "--batch-size=1",
            hasCheckpoint ? "--checkpoint=" + directory.resolve("checkpoint") : "--concurrency=4",
            file.toString()
        };
        List<HttpRequest> delayedWrites = new CopyOnWriteArrayList<>();
        assertThat(importThroughProxy(delayedWrites::add, arguments).errors()).contains("no_response");
        CommandResult.runCommand(cluster.getBrokers().getFirst(), "import", arguments)
                .requireSuccess();

        HttpResponse<byte[]> lateResponse = sendRequest(delayedWrites.getFirst());

        GetRequest request = GetRequest.of(List.of("a"))
                .withMinTs(client.getCollection(collection).snapshotTs());
        assertThat(client.getDocuments(collection, request).documents())
                .extracting(StoredDocument::text)
                .containsExactly("new");
        assertThat(lateResponse.body()).asString().contains("commit_deadline_passed");
    }

    @Test
    void failsIfTheCollectionIsDroppedAndCreatedBetweenTwoBatches() throws IOException {
        Path file = Files.writeString(directory.resolve("dropped.csv"), "id,text\na,1\nb,2\n");
        AtomicInteger writeCount = new AtomicInteger();
        CommandResult result = importThroughProxy(
                _ -> {
                    if (writeCount.incrementAndGet() == 2) {
                        client.deleteCollection("dropped");
                        client.createCollection("dropped");
                    }
                    return false;
                },
                "--collection=dropped",
                "--batch-size=1",
                "--concurrency=1",
                file.toString());

        assertThat(result.exitStatus()).isEqualTo(1);
        assertThat(result.errors()).contains("dropped during the import");
        assertThat(client.getCollection("dropped").documentCount()).isZero();
    }

    @Test
    void restoresAnAttributeThatFilledARequestAndKeepsItsCommitDeadline() {
        String template = "{\"patches\":[{\"id\":\"1\",\"attributes\":{\"a\":\"%s\"}}]}";
        int valueBytes = (16 << 20) - template.replace("%s", "").length();
        String value = "x😀".repeat(10_000) + "x".repeat(valueBytes - 50_000);
        WriteRequest patch = WriteRequest.ofPatches(List.of(new Patch("1", Map.of("a", value))))
                .withTimeoutMs(30_000);
        client.createCollection("largest");
        long commitTs = client.write("largest", WriteRequest.ofUpserts(List.of(new Document("1", "").withVersion(1L))));
        assertThatThrownBy(() -> client.write("largest", patch.withCommitDeadlineTs(commitTs)))
                .hasMessageContaining("commit_deadline_passed");
        client.write("largest", patch);
        URI broker = cluster.getBrokers().getFirst();
        String file = directory.resolve("largest.gz").toString();

        CommandResult.runCommand(broker, "export", "--collection=largest", file).requireSuccess();
        CommandResult.runCommand(broker, "import", "--collection=largest-copy", file)
                .requireSuccess();

        GetRequest request = GetRequest.of(List.of("1"))
                .withMinTs(client.getCollection("largest-copy").snapshotTs())
                .withTimeoutMs(30_000);
        Map<String, Object> attributes = client.getDocuments("largest-copy", request)
                .documents()
                .getFirst()
                .attributes();
        assertThat(attributes.keySet()).containsExactly("a");
        assertThat(value.equals(attributes.get("a")))
                .as("the restored value is equal")
                .isTrue();
    }

    /** A write of rows for which {@code isWithheld} is true gets a proxy's 504, and does not reach the broker. */
    private static CommandResult importThroughProxy(Predicate<HttpRequest> isWithheld, String... arguments)
            throws IOException {
        return new BrokerProxy(
                        cluster.getBrokers().getFirst(),
                        (request, body) -> body.contains("\"upserts\":[{") && isWithheld.test(request))
                .runCommand("import", arguments);
    }
}
