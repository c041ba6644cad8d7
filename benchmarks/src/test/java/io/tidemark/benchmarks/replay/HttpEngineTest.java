package io.tidemark.benchmarks.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.tidemark.client.Document;
import io.tidemark.client.Json;
import io.tidemark.client.TidemarkClientException;
import io.tidemark.client.WriteRequest;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HttpEngineTest {
    /** The path of the request, then the lines of its body. */
    private final List<String> requestLines = new CopyOnWriteArrayList<>();

    @Test
    void aPlainWriteHasOnlyFieldsThatEveryReleaseAccepts() throws IOException {
        assertThat(sendWrite(false, 200, "{\"commit_ts\":7}")).isEqualTo(7);

        assertThat(requestLines).hasSize(2).startsWith("/v1/collections/tickets/write");
        assertThat(Json.MAPPER.readTree(requestLines.getLast()).propertyNames())
                .isSubsetOf("upserts", "deletes", "patches");
    }

    @Test
    void aBatchHeaderHasOnlyThePath() throws IOException {
        assertThat(sendWrite(true, 200, "{\"index\":0,\"status\":200}\n{\"commit_ts\":7}\n"))
                .isEqualTo(7);

        assertThat(requestLines).hasSize(3).startsWith("/v1/batch", "{\"path\":\"/v1/collections/tickets/write\"}");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRefusalKeepsItsCode(boolean usesBatches) {
        String body = "{\"error\":{\"code\":\"overloaded\",\"message\":\"busy\",\"retryable\":true}}";

        assertThatThrownBy(() -> sendWrite(usesBatches, 429, body))
                .isInstanceOfSatisfying(
                        TidemarkClientException.class,
                        failure -> assertThat(failure.getCode()).isEqualTo("overloaded"));
    }

    private long sendWrite(boolean usesBatches, int status, String responseBody) throws IOException {
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    try (exchange) {
                        requestLines.add(exchange.getRequestURI().getPath());
                        requestLines.addAll(new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8)
                                .lines()
                                .toList());
                        exchange.sendResponseHeaders(status, 0);
                        exchange.getResponseBody().write(responseBody.getBytes(StandardCharsets.UTF_8));
                    }
                });
        server.start();
        List<URI> brokers =
                List.of(URI.create("http://127.0.0.1:" + server.getAddress().getPort()));
        try (HttpEngine engine = new HttpEngine(brokers, 1, usesBatches)) {
            return engine.write("tickets", WriteRequest.ofUpserts(List.of(new Document("t-1", "Refund"))));
        } finally {
            server.stop(0);
        }
    }
}
