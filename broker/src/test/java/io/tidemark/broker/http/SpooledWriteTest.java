package io.tidemark.broker.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.broker.admission.MemoryBudget.Reservation;
import io.tidemark.query.Deadline;
import io.tidemark.testsupport.Polling;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.core.JsonGenerator;

class SpooledWriteTest extends HttpServerFixture {
    private static final int TIMEOUT_MS = 200;

    @TempDir
    Path directory;

    @Override
    Path getSpoolDirectory() {
        return directory;
    }

    @Override
    Duration getMaxMemoryWait() {
        return Duration.ofMinutes(1);
    }

    @Override
    List<JsonRoute> listFurtherRoutes() {
        return List.of(new JsonRoute(Method.POST, "/v1/collections/*/write", "write", exchange -> {
            var _ = exchange.readBody();
            var _ = exchange.delayGuard().limitDeadline(Deadline.startNow(TIMEOUT_MS));
            changeCount.incrementAndGet();
            return this::writeResponse;
        }));
    }

    @Override
    void writeResponse(JsonGenerator json) {}

    @Test
    void writeThatWaitsForMemoryPastItsTimeoutDoesNotStart() throws Exception {
        String body = "{\"path\": \"/v1/collections/tickets/write\"}\n" + " ".repeat(3 * BODY_BYTES);
        Socket socket;
        try (Reservation memory = budget.openReservation()) {
            memory.setCollectionName("tickets");
            memory.reserveBytes(4L * BodyReader.BODY_MEMORY_FACTOR * BODY_BYTES);
            socket = sendText("POST /v1/batch HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nContent-Length: "
                    + body.length() + "\r\n\r\n" + body);
            Polling.createPoller(Duration.ofSeconds(60), Duration.ofMillis(5)).until(budget::pollContention);
            Thread.sleep(TIMEOUT_MS);
        }

        assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                .contains("\"status\":503", "lacked memory");
        assertThat(changeCount).hasValue(0);
    }
}
