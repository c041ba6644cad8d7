package io.tidemark.storage;

import static io.tidemark.storage.MockAwsServer.STATIC_KEYS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class S3DownloadTest {
    /** What the server does with a request for a range. */
    enum RangeResponse {
        CORRECT,
        PRECONDITION_FAILED,
        OTHER_VERSION,
        WHOLE_OBJECT,
        NO_BYTES
    }

    @AutoClose
    private final MockAwsServer server = new MockAwsServer();

    @AutoClose
    private final ObjectStore store = server.openStore(STATIC_KEYS);

    private final List<String> rangeRequests = new CopyOnWriteArrayList<>();

    @TempDir
    Path directory;

    /** The server closes each connection after {@code maxResponseBytes}. */
    private byte[] serveObject(int sizeBytes, int maxResponseBytes, RangeResponse rangeResponse) {
        byte[] content = new byte[sizeBytes];
        new Random(1).nextBytes(content);
        server.addHandler("/", exchange -> sendContent(exchange, content, maxResponseBytes, rangeResponse));
        return content;
    }

    private void sendContent(HttpExchange exchange, byte[] content, int maxResponseBytes, RangeResponse rangeResponse)
            throws IOException {
        String range = exchange.getRequestHeaders().getFirst("Range");
        RangeResponse response = range == null ? RangeResponse.WHOLE_OBJECT : rangeResponse;
        int offset = 0;
        int length = content.length;
        if (response == RangeResponse.PRECONDITION_FAILED) {
            MockAwsServer.sendResponse(exchange, 412, "<Error><Code>PreconditionFailed</Code></Error>");
            return;
        }
        if (response != RangeResponse.WHOLE_OBJECT) {
            rangeRequests.add(range + " " + exchange.getRequestHeaders().getFirst("If-Match"));
            List<String> parts = Splitter.onPattern("[=-]").splitToList(range);
            offset = Integer.parseInt(parts.get(1));
            length = Integer.parseInt(parts.get(2)) + 1 - offset;
            exchange.getResponseHeaders().add("Content-Range", range.replace('=', ' ') + "/" + content.length);
        }
        exchange.getResponseHeaders().add("ETag", response == RangeResponse.OTHER_VERSION ? "v2" : "v1");
        exchange.sendResponseHeaders(response == RangeResponse.WHOLE_OBJECT ? 200 : 206, length);
        int sentLength = response == RangeResponse.NO_BYTES ? 0 : Math.min(length, maxResponseBytes);
        exchange.getResponseBody().write(content, offset, sentLength);
        exchange.getResponseBody().flush();
        if (sentLength < length) {
            throw new IOException("closes the connection");
        }
        exchange.close();
    }

    @Test
    void resumesAfterEachInterruption() throws IOException {
        byte[] content = serveObject(1000, 400, RangeResponse.CORRECT);

        assertThat(store.readObject("key")).isEqualTo(content);
        assertThat(rangeRequests).containsExactly("bytes=400-999 v1", "bytes=800-999 v1");
    }

    @Test
    void downloadsALargeObjectInRangesThatEachResume() throws IOException {
        byte[] content = serveObject((64 << 20) + 1, 20 << 20, RangeResponse.CORRECT);

        store.getObject("key", directory.resolve("target"));

        assertThat(Arrays.mismatch(Files.readAllBytes(directory.resolve("target")), content))
                .isEqualTo(-1);
        assertThat(rangeRequests).hasSize(3).contains("bytes=" + (34 << 20) + "-" + (64 << 20) + " v1");
    }

    @Test
    void failsIfOnlyALaterRangeFails() {
        var _ = serveObject(64 << 20, 33 << 20, RangeResponse.PRECONDITION_FAILED);

        assertThatThrownBy(() -> store.getObject("key", directory.resolve("target")))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("412");
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "CORRECT")
    void failsUnlessTheRestOfTheSameVersionArrives(RangeResponse response) {
        var _ = serveObject(1000, 900, response);

        assertThatThrownBy(() -> store.readObject("key")).isInstanceOf(IOException.class);
    }
}
