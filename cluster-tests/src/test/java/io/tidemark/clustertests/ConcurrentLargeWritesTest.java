package io.tidemark.clustertests;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.benchmarks.cluster.ManagedCluster;
import io.tidemark.client.Document;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.WriteRequest;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** P11 while many collections each send one large write at the same time. */
class ConcurrentLargeWritesTest {
    private static final int COLLECTION_COUNT = 40;

    /** One document starts a backlog by its size. Ten do not, and take as long to index. */
    @ParameterizedTest
    @ValueSource(ints = {1, 10})
    void anotherCollectionReadsItsOwnWrites(int documentCount, @TempDir Path directory) throws Exception {
        try (ManagedCluster cluster = TestLauncher.startCluster(directory, List.of("--partitions=8", "--replicas=1"));
                TidemarkClient client = TestClients.createRetryingClient(cluster.getBrokers());
                JsonApi api = new JsonApi(cluster.getBrokers().getFirst());
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            WriteRequest smallWrite =
                    WriteRequest.ofUpserts(List.of(new Document("t", "refund"))).withTimeoutMs(30_000);
            client.createCollection("neighbour");
            client.write("neighbour", smallWrite);
            client.search("neighbour", SearchRequest.of("refund").withTimeoutMs(30_000));
            for (int index = 0; index < COLLECTION_COUNT; index++) {
                client.createCollection("c" + index);
            }
            Random random = new Random(1);
            int length = 300_000 / documentCount;
            List<Map<String, String>> documents = new ArrayList<>();
            for (int index = 0; index < documentCount; index++) {
                String text = new String(random.ints(length, 0x4E00, 0x9FA6).toArray(), 0, length);
                documents.add(Map.of("id", "d".repeat(index + 1), "text", text));
            }
            Map<String, ?> largeWrite = Map.of("upserts", documents, "timeout_ms", 30_000);
            List<Future<JsonNode>> writes = new ArrayList<>();
            for (int index = 0; index < COLLECTION_COUNT; index++) {
                String path = "/v1/collections/c" + index + "/write";
                writes.add(executor.submit(() -> api.sendRequest("POST", path, largeWrite)));
            }

            List<JsonNode> responses = new ArrayList<>();
            long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(8);
            while (System.nanoTime() - endNanos < 0) {
                Map<String, ?> search = Map.of("query", "refund", "min_ts", client.write("neighbour", smallWrite));
                responses.add(api.sendRequest("POST", "/v1/collections/neighbour/search", search));
            }

            assertThat(writes)
                    .anySatisfy(
                            write -> assertThat(write.get().has("commit_ts")).isTrue());
            assertThat(responses)
                    .filteredOn(response -> response.has("error"))
                    .as("refused reads of another collection")
                    .isEmpty();
        }
    }
}
