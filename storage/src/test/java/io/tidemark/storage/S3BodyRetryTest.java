package io.tidemark.storage;

import static io.tidemark.storage.MockAwsServer.STATIC_KEYS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The first response stalls or ends after its head. */
class S3BodyRetryTest {
    @AutoClose
    private final MockAwsServer server = new MockAwsServer();

    @AutoClose
    private final ObjectStore store = server.openStore(STATIC_KEYS, Duration.ofSeconds(1));

    private final AtomicInteger requestCount = new AtomicInteger();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatsAListing(boolean stalls) throws IOException {
        serveBody("<ListBucketResult><Contents><Key>prefix/key</Key></Contents></ListBucketResult>", 30, stalls);

        assertThat(store.listKeys("")).containsExactly("key");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatsADeletion(boolean stalls) throws IOException {
        serveBody("<DeleteResult></DeleteResult>", 10, stalls);

        store.deleteObjects(List.of("key"));

        assertThat(requestCount).hasValueGreaterThan(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatsADownloadWithoutBytes(boolean stalls) throws IOException {
        serveBody("content", 0, stalls);

        assertThat(store.readObject("key")).asString().isEqualTo("content");
    }

    private void serveBody(String body, int firstResponseBytes, boolean stalls) {
        server.addHandler("/", exchange -> {
            exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
            exchange.getResponseHeaders().add("ETag", "v1");
            exchange.getResponseHeaders().add("Content-Range", "bytes 0-" + (body.length() - 1) + "/" + body.length());
            if (requestCount.incrementAndGet() > 1) {
                exchange.sendResponseHeaders(200, body.length());
                exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
                exchange.close();
                return;
            }
            exchange.sendResponseHeaders(200, body.length());
            exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8), 0, firstResponseBytes);
            exchange.getResponseBody().flush();
            if (stalls) {
                server.blockUntilClosed();
            }
            throw new IOException("closes the connection");
        });
    }
}
