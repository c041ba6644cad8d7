package io.tidemark.broker.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testsupport.Polling;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.core.JsonGenerator;

class ShareNamesTest extends HttpServerFixture {
    @Override
    void writeResponse(JsonGenerator json) {
        json.writeNumberProperty("snapshot_ts", 1);
    }

    @ParameterizedTest
    @CsvSource({"tickets~%016x", "absent-%d", "absent-%d~0000000000000000"})
    void uploadsToInventedNamesLeaveMemoryForAnotherCollection(String nameFormat) throws IOException {
        for (int index = 0; index < 12; index++) {
            var _ = sendBatch(nameFormat.formatted(index), 1_000);
        }
        Polling.createPoller(Duration.ofSeconds(60), Duration.ofMillis(5)).until(budget::pollContention);

        assertThat(readStatus(sendBatch("manuals", BODY_BYTES))).isEqualTo("HTTP/1.1 200");
    }

    /** Sends the first {@code sentBytes} of a body of {@link #BODY_BYTES}. */
    private Socket sendBatch(String collectionName, int sentBytes) throws IOException {
        String search = "{\"path\": \"/v1/collections/" + collectionName + "/search\"}\n{}";
        String head = "POST /v1/batch HTTP/1.1\r\nHost: localhost\r\nContent-Length: " + BODY_BYTES + "\r\n\r\n";
        return sendText(head + search + " ".repeat(sentBytes - search.length()));
    }
}
