package io.tidemark.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ProxyTest {
    private final List<HttpServer> servers = new ArrayList<>();

    @AfterEach
    void stopServers() {
        servers.forEach(server -> server.stop(0));
    }

    @Test
    void aDropSucceedsBehindAProxyThatRepeatsIdempotentMethods() throws IOException {
        AtomicInteger dropCount = new AtomicInteger();
        URI proxy = startServer(exchange -> {
            if (exchange.getRequestURI().getQuery().equals("commit_deadline_ts=0")) {
                sendError(exchange, 410, "commit_deadline_passed");
            } else if (dropCount.addAndGet(exchange.getRequestMethod().equals("POST") ? 1 : 2) == 1) {
                sendBody(exchange, 200, "{\"partitions\": 1, \"dropped_ts\": 2}");
            } else {
                sendError(exchange, 404, "collection_not_found");
            }
        });

        try (TidemarkClient client = new TidemarkClient(List.of(proxy))) {
            client.deleteCollection("c");
        }

        assertThat(dropCount).hasValue(1);
    }

    @Test
    void avoidsAProxyThatAnswersAHeadItself() throws IOException {
        AtomicInteger proxiedCount = new AtomicInteger();
        URI proxy = startServer(exchange -> {
            proxiedCount.incrementAndGet();
            exchange.sendResponseHeaders(502, -1);
        });
        URI broker = startServer(exchange -> {
            if (exchange.getRequestMethod().equals("HEAD")) {
                exchange.getResponseHeaders().add("Tidemark-Broker", "true");
                exchange.sendResponseHeaders(200, -1);
            } else {
                sendBody(exchange, 200, "{\"changes\": [], \"through_ts\": 7}");
            }
        });

        try (TidemarkClient client = new TidemarkClient(List.of(proxy, broker))) {
            for (int count = 0; count < 40; count++) {
                client.checkChangesReadable("c", 7);
            }
        }

        assertThat(proxiedCount).hasValueLessThan(10);
    }

    @Test
    @Timeout(20)
    void ignoresTheRetryAfterOfAProxy() throws IOException {
        URI proxy = startServer(exchange -> {
            exchange.getResponseHeaders().add("Retry-After", "3600");
            sendBody(exchange, 503, "maintenance");
        });
        URI broker = startServer(exchange -> sendBody(exchange, 200, "{\"changes\": [], \"through_ts\": 7}"));

        try (TidemarkClient client = new TidemarkClient(List.of(proxy, broker))) {
            assertThat(client.getChanges("c", 1, 1).throughTs()).isEqualTo(7);
        }
    }

    private URI startServer(HttpHandler handler) throws IOException {
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    try (exchange) {
                        handler.handle(exchange);
                    }
                });
        servers.add(server);
        server.start();
        return URI.create("http://localhost:" + server.getAddress().getPort());
    }

    private static void sendError(HttpExchange exchange, int status, String code) throws IOException {
        sendBody(
                exchange,
                status,
                "{\"error\": {\"code\": \"" + code + "\", \"message\": \"latest timestamp 1\", \"retryable\": false}}");
    }

    private static void sendBody(HttpExchange exchange, int status, String body) throws IOException {
        exchange.sendResponseHeaders(status, 0);
        exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
}
