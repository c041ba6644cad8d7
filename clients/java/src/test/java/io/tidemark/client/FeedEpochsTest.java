package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpHandlers;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class FeedEpochsTest {
    @Test
    void theClientSendsTheEpochOfAPageWithThePositionAtItsEnd() throws IOException {
        List<String> queries = new CopyOnWriteArrayList<>();
        HttpHandler page =
                HttpHandlers.of(200, Headers.of(), "{\"changes\": [], \"through_ts\": 7, \"epoch_id\": \"a\"}");
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    queries.add(exchange.getRequestURI().getQuery());
                    page.handle(exchange);
                });
        server.start();
        try (TidemarkClient client = new TidemarkClient(
                List.of(URI.create("http://localhost:" + server.getAddress().getPort())))) {
            ChangesResponse first = client.getChanges("c", 0, 1);
            assertThat(client.getChanges("c", first.throughTs(), 1).epochId()).isEqualTo("a");
            assertThat(client.getChanges("c", first.throughTs(), "stored", 1)).isEqualTo(first);
        } finally {
            server.stop(0);
        }

        assertThat(queries)
                .containsExactly(
                        "after_ts=0&limit=1", "after_ts=7&limit=1&epoch_id=a", "after_ts=7&limit=1&epoch_id=stored");
    }
}
