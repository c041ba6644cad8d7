package io.tidemark.broker.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testsupport.ExpectedFailure;
import io.tidemark.testsupport.Polling;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.core.JsonGenerator;

class BatchUploadTest extends HttpServerFixture {
    @Override
    void writeResponse(JsonGenerator json) {
        json.writeNumberProperty("snapshot_ts", 1);
    }

    @Test
    @ExpectedFailure(bug = "clients/batch_uploads_share_one_quota", message = "the batch that starts with 'tickets'")
    void uploadsLeaveMemoryForTheLaterCollectionOfABatch() throws IOException {
        // Five uploads fill their share, so the contention shows that they have reserved their memory.
        for (int count = 0; count < 6; count++) {
            var _ = sendBatch(1_000, "tickets");
        }
        Polling.createPoller(Duration.ofSeconds(60), Duration.ofMillis(5)).until(budget::pollContention);

        String statusLine = readStatus(sendBatch(BODY_BYTES, "tickets", "manuals"));

        assertThat(readStatus(sendBatch(BODY_BYTES, "manuals", "tickets"))).isEqualTo("HTTP/1.1 200");
        assertThat(statusLine).as("the batch that starts with 'tickets'").isEqualTo("HTTP/1.1 200");
    }

    /** Sends the first {@code sentBytes} of a body of {@link #BODY_BYTES} with one search for each collection. */
    private Socket sendBatch(int sentBytes, String... collectionNames) throws IOException {
        String searches = Stream.of(collectionNames)
                .map(name -> "{\"path\": \"/v1/collections/" + name + "/search\"}\n{}")
                .collect(Collectors.joining("\n"));
        String head = "POST /v1/batch HTTP/1.1\r\nHost: localhost\r\nContent-Length: " + BODY_BYTES + "\r\n\r\n";
        return sendText(head + searches + " ".repeat(sentBytes - searches.length()));
    }
}
