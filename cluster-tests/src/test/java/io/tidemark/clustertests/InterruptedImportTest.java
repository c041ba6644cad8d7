package io.tidemark.clustertests;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tidemark.cli.cluster.LocalCluster;
import io.tidemark.client.GetRequest;
import io.tidemark.client.StoredDocument;
import io.tidemark.client.TidemarkClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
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

/** Imports whose writes a proxy intercepts. */
class InterruptedImportTest {
    private static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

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

    @Test
    void delayedWriteOfAnEarlierRunDoesNotOverwriteTheResumedImport() throws IOException {
        Path file = Files.writeString(directory.resolve("delayed.csv"), "id,text\na,old\na,new\n");
        String[] arguments = {
            "--collection=delayed", "--batch-size=1", "--checkpoint=" + directory.resolve("checkpoint"), file.toString()
        };
        List<HttpRequest> delayedWrites = new CopyOnWriteArrayList<>();
        assertThat(importThroughProxy(delayedWrites::add, arguments).errors()).contains("no_response");
        CommandResult.runCommand(cluster.getBrokers().getFirst(), "import", arguments)
                .requireSuccess();

        HttpResponse<byte[]> lateResponse = sendRequest(delayedWrites.getFirst());

        GetRequest request = GetRequest.of(List.of("a"))
                .withMinTs(client.getCollection("delayed").snapshotTs());
        assertThat(client.getDocuments("delayed", request).documents())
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
    }

    /** A write for which {@code isWithheld} is true gets a proxy's 504, and does not reach the broker. */
    private static CommandResult importThroughProxy(Predicate<HttpRequest> isWithheld, String... arguments)
            throws IOException {
        HttpServer proxy = HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                0,
                "/",
                exchange -> forwardRequest(exchange, isWithheld));
        proxy.start();
        try {
            return CommandResult.runCommand(
                    URI.create("http://localhost:" + proxy.getAddress().getPort()), "import", arguments);
        } finally {
            proxy.stop(0);
        }
    }

    private static void forwardRequest(HttpExchange exchange, Predicate<HttpRequest> isWithheld) throws IOException {
        try (exchange) {
            HttpRequest request = HttpRequest.newBuilder(
                            cluster.getBrokers().getFirst().resolve(exchange.getRequestURI()))
                    .method(
                            exchange.getRequestMethod(),
                            HttpRequest.BodyPublishers.ofByteArray(
                                    exchange.getRequestBody().readAllBytes()))
                    .build();
            if (request.uri().getPath().endsWith("/write") && isWithheld.test(request)) {
                exchange.sendResponseHeaders(504, -1);
                return;
            }
            HttpResponse<byte[]> response = sendRequest(request);
            exchange.sendResponseHeaders(response.statusCode(), 0);
            exchange.getResponseBody().write(response.body());
        }
    }

    private static HttpResponse<byte[]> sendRequest(HttpRequest request) {
        return HTTP.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray()).join();
    }
}
