package io.tidemark.clustertests;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.benchmarks.cluster.ManagedCluster;
import io.tidemark.client.TidemarkClient;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** P11 for 2,560 concurrent gets that together request 1.2 GB from a cluster that has just started. */
class FetchBurstTest {
    private static final String SEARCH_PATH = "/v1/collections/manuals/search";

    @Test
    void burstOfLargeGetsFailsNoSearchOfAnotherCollection(@TempDir Path directory)
            throws IOException, InterruptedException {
        try (ManagedCluster cluster = TestLauncher.startCluster(directory, List.of("--partitions=2", "--replicas=1"));
                HttpClient http = HttpClient.newBuilder()
                        .version(HttpClient.Version.HTTP_1_1)
                        .build()) {
            URI broker = cluster.getBrokers().getFirst();
            loadCollection(cluster, "tickets", 120_000);
            long commitTs = loadCollection(cluster, "manuals", 1);
            HttpRequest warmUp = createRequest(
                    broker,
                    SEARCH_PATH,
                    "{\"query\": \"refund\", \"timeout_ms\": 30000, \"min_ts\": " + commitTs + "}");
            for (int count = 0; count < 20; count++) {
                http.send(warmUp, BodyHandlers.discarding());
            }
            String get = """
                    {"path": "/v1/collections/tickets/get"}
                    {"ids": ["0", "1", "2", "3"], "timeout_ms": 10000}
                    """;
            HttpRequest batch = createRequest(broker, "/v1/batch", get.repeat(256));
            HttpRequest search = createRequest(broker, SEARCH_PATH, "{\"query\": \"refund\"}");

            CompletableFuture<Void> burst =
                    CompletableFuture.allOf(Stream.generate(() -> http.sendAsync(batch, BodyHandlers.discarding()))
                            .limit(10)
                            .toArray(CompletableFuture<?>[]::new));

            do {
                assertThat(http.send(search, BodyHandlers.ofString()).body())
                        .as("the other collection's search")
                        .contains("\"hits\"");
            } while (!burst.isDone());
        }
    }

    private static HttpRequest createRequest(URI broker, String path, String body) {
        return HttpRequest.newBuilder(broker.resolve(path))
                .POST(HttpRequest.BodyPublishers.ofString(body))
                .build();
    }

    private static long loadCollection(ManagedCluster cluster, String name, int attributeBytes) {
        try (TidemarkClient client = TestClients.createRetryingClient(cluster.getBrokers());
                JsonApi api = new JsonApi(cluster.getBrokers().getFirst())) {
            client.createCollection(name);
            List<?> upserts = Stream.of("0", "1", "2", "3")
                    .map(id -> Map.of(
                            "id", id, "text", "refund", "attributes", Map.of("notes", "a".repeat(attributeBytes))))
                    .toList();
            return api.sendRequest(
                            "POST",
                            "/v1/collections/" + name + "/write",
                            Map.of("upserts", upserts, "timeout_ms", 30_000))
                    .required("commit_ts")
                    .asLong();
        }
    }
}
