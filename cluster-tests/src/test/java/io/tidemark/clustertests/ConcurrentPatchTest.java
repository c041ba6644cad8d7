package io.tidemark.clustertests;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.cluster.LocalCluster;
import io.tidemark.client.Document;
import io.tidemark.client.GetRequest;
import io.tidemark.client.Patch;
import io.tidemark.client.StoredDocument;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkClientException;
import io.tidemark.client.WriteRequest;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Brokers, the log, the sequencer and the readers must agree on which requests with patches commit. */
class ConcurrentPatchTest {
    @Test
    void requestsCommitWholeOrNotAtAll(@TempDir Path directory) throws Exception {
        try (LocalCluster cluster = LocalCluster.start(new LocalCluster.Options(directory, 0, 2, 1, 3, Map.of()));
                TidemarkClient client = new TidemarkClient(cluster.getBrokers())) {
            assertThat(sendConcurrentPatches(client, "large", 6, 90_000)).hasSize(2);
            assertThat(sendConcurrentPatches(client, "medium", 50, 5_000)).hasSize(40);
            assertThat(sendConcurrentPatches(client, "small", 200, 1)).hasSize(200);
        }
    }

    /** Each request adds an attribute to one document, and upserts another. Returns the acknowledged requests' names. */
    private static Set<String> sendConcurrentPatches(
            TidemarkClient client, String collection, int requestCount, int valueCount) {
        client.createCollection(collection);
        long startTs = client.write(
                collection,
                WriteRequest.ofUpserts(List.of(new Document("ticket", ""))).withTimeoutMs(30_000));
        List<String> names = IntStream.range(0, requestCount)
                .mapToObj(index -> "request-" + index)
                .toList();
        Set<String> acknowledged = ConcurrentHashMap.newKeySet();
        names.stream()
                .map(name -> CompletableFuture.runAsync(
                        () -> {
                            try {
                                client.write(collection, createRequest(name, valueCount));
                                acknowledged.add(name);
                            } catch (TidemarkClientException failure) {
                                assertThat(failure)
                                        .hasMessageStartingWith("invalid_request")
                                        .hasMessageContaining("'ticket'");
                            }
                        },
                        Thread::startVirtualThread))
                .toList()
                .forEach(CompletableFuture::join);

        assertThat(getDocuments(client, collection, List.of("ticket"))
                        .getFirst()
                        .attributes())
                .containsOnlyKeys(acknowledged);
        assertThat(getDocuments(client, collection, names))
                .extracting(StoredDocument::id)
                .containsExactlyInAnyOrderElementsOf(acknowledged);
        assertThat(client.getChanges(collection, startTs, 1_000).changes()).hasSameSizeAs(acknowledged);
        return acknowledged;
    }

    private static WriteRequest createRequest(String name, int valueCount) {
        return WriteRequest.ofUpserts(List.of(new Document(name, "")))
                .withPatches(List.of(new Patch("ticket", Map.of(name, Collections.nCopies(valueCount, "v")))))
                .withTimeoutMs(30_000);
    }

    private static List<StoredDocument> getDocuments(TidemarkClient client, String collection, List<String> ids) {
        return client.getDocuments(collection, GetRequest.of(ids).withTimeoutMs(30_000))
                .documents();
    }
}
