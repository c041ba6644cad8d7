package io.tidemark.broker.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.platform.DiskLimits;
import io.tidemark.platform.DiskSpace;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.core.JsonGenerator;

class SpooledResponseTest extends HttpServerFixture {
    /** All of the budget's capacity, so a response needs the only overflow. */
    private static final long RESERVED_BYTES = 8L * BodyReader.BODY_MEMORY_FACTOR * BODY_BYTES;

    /** Exceeds the sockets' buffers. */
    private static final String TEXT =
            IntStream.range(0, 2_000_000).mapToObj(Integer::toString).collect(Collectors.joining(" "));

    @TempDir
    Path directory;

    private volatile int textCount = 1;

    @Override
    Path getSpoolDirectory() {
        return directory;
    }

    @Override
    List<JsonRoute> listFurtherRoutes() {
        return List.of(new JsonRoute(Method.POST, "/v1/collections/*/get", "get", exchange -> {
            exchange.memory().reserveBytes(RESERVED_BYTES);
            return this::writeResponse;
        }));
    }

    @Override
    void writeResponse(JsonGenerator json) {
        for (int count = 0; count < textCount; count++) {
            json.writeStringProperty("text", TEXT);
        }
    }

    @ParameterizedTest
    @CsvSource({"/v1/collections/tickets/get", "/v1/batch"})
    void unreadResponseLeavesTheOverflowToAnotherCollection(String path) throws Exception {
        startDownload(path);

        HttpResponse<String> response = sendGet(BodyHandlers.ofString(UTF_8));

        assertThat(response.statusCode()).as("the get of the other collection").isEqualTo(200);
        assertThat(response.body().equals("{\"text\":\"" + TEXT + "\"}\n")).isTrue();
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void responseStaysInMemoryIfTheFilesCouldMakeTheDiskLow() throws Exception {
        DiskLimits.registerDirectory(directory, new DiskSpace(() -> 1_050L << 20, 1L << 40, 1_000L << 20), null);

        startDownload("/v1/collections/tickets/get");

        assertThat(sendGet(BodyHandlers.discarding()).statusCode()).isEqualTo(429);
    }

    @Test
    void responseThatExceedsTheQuotaIsSentWholeFromMemory() throws Exception {
        textCount = 6;

        assertThat(sendGet(BodyHandlers.ofByteArray()).body().length)
                .isEqualTo(6 * (TEXT.length() + "\"text\":\"\",".length()) + 2);
    }

    private void startDownload(String path) throws IOException {
        String body = "{\"path\": \"/v1/collections/tickets/get\"}\n{}";
        Socket socket = sendText("POST " + path + " HTTP/1.1\r\nHost: localhost\r\nContent-Length: " + body.length()
                + "\r\n\r\n" + body);
        assertThat(readStatus(socket)).isEqualTo("HTTP/1.1 200");
    }

    private <T> HttpResponse<T> sendGet(HttpResponse.BodyHandler<T> handler) throws Exception {
        try (HttpClient client =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            URI uri = URI.create("http://127.0.0.1:" + getPort() + "/v1/collections/manuals/get");
            return client.send(
                    HttpRequest.newBuilder(uri).POST(BodyPublishers.noBody()).build(), handler);
        }
    }
}
