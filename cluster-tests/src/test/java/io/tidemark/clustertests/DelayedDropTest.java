package io.tidemark.clustertests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tidemark.benchmarks.cluster.ManagedCluster;
import io.tidemark.client.Document;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.WriteRequest;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A proxy answers a drop or a replacement with 504, and delivers it after the client has used the name again. */
class DelayedDropTest {
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final Queue<HttpRequest> delayedRequests = new ConcurrentLinkedQueue<>();

    @Test
    void delayedRequestDropsNoLaterWrite(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
        HttpServer proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        URI proxyUrl = URI.create("http://localhost:" + proxy.getAddress().getPort());
        try (http;
                ManagedCluster cluster =
                        TestLauncher.startCluster(directory, List.of("--partitions=1", "--replicas=1"));
                TidemarkClient direct = TestClients.createRetryingClient(cluster.getBrokers());
                TidemarkClient client = TestClients.createRetryingClient(List.of(proxyUrl))) {
            proxy.createContext(
                    "/",
                    exchange -> forwardRequest(exchange, cluster.getBrokers().getFirst()));
            proxy.start();
            List.of("dropped", "replaced", "next").forEach(client::createCollection);

            assertThatThrownBy(() -> client.deleteCollection("dropped")).hasMessageStartingWith("no_response");
            direct.deleteCollection("dropped");
            client.createCollection("dropped");
            assertWriteOutlastsDelayedRequest(client, "dropped");

            assertThatThrownBy(() -> client.replaceCollection("replaced", "next"))
                    .hasMessageStartingWith("no_response");
            assertWriteOutlastsDelayedRequest(client, "replaced");
        } finally {
            proxy.stop(0);
        }
    }

    private void assertWriteOutlastsDelayedRequest(TidemarkClient client, String name) {
        client.write(
                name,
                WriteRequest.ofUpserts(List.of(new Document("a", "refund"))).withTimeoutMs(30_000));

        HttpResponse<String> response = TestClients.sendRequest(http, delayedRequests.remove());

        assertThat(response.body()).contains("commit_deadline_passed");
        assertThat(client.getCollection(name).documentCount()).isEqualTo(1);
    }

    private void forwardRequest(HttpExchange exchange, URI broker) throws IOException {
        try (exchange) {
            String body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
            HttpRequest request = HttpRequest.newBuilder(broker.resolve(exchange.getRequestURI()))
                    .method(exchange.getRequestMethod(), HttpRequest.BodyPublishers.ofString(body))
                    .build();
            if (request.uri().getPath().endsWith("/drop") || body.contains("\"source\"")) {
                delayedRequests.add(request);
                exchange.sendResponseHeaders(504, -1);
                return;
            }
            HttpResponse<String> response = TestClients.sendRequest(http, request);
            exchange.sendResponseHeaders(response.statusCode(), 0);
            exchange.getResponseBody().write(response.body().getBytes(StandardCharsets.UTF_8));
        }
    }
}
