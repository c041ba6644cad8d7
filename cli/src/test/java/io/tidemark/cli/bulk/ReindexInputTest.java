package io.tidemark.cli.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.tidemark.api.proto.LoadStatus;
import io.tidemark.client.CollectionInfo;
import io.tidemark.client.TidemarkClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReindexInputTest {
    private static final String SLOW_ATTEMPT = """
            {"through_ts": 1, "operation_count": 0, "round_ms": 900, "reached_end": true, "latest_ts": 2,
             "held_writes": true, "published_ts": 0}""";

    @Test
    void slowCommitsEndTheCommandEarlyAndAreNamed() throws IOException {
        HttpServer broker =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    try (exchange) {
                        exchange.sendResponseHeaders(200, 0);
                        exchange.getResponseBody().write(SLOW_ATTEMPT.getBytes(UTF_8));
                    }
                });
        broker.start();
        try (TidemarkClient client = new TidemarkClient(
                List.of(URI.create("http://localhost:" + broker.getAddress().getPort())))) {
            ReindexInput input = new ReindexInput(client, "c", new CollectionInfo(1, 0, 0), _ -> {});

            assertThatThrownBy(() -> input.preparePublication(LoadStatus.getDefaultInstance()))
                    .hasMessageContainingAll("interrupted 8 attempts", "900 ms");
        } finally {
            broker.stop(0);
        }
    }
}
