package io.tidemark.broker.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import tools.jackson.core.JsonGenerator;

class ClientConnectionTest extends HttpServerFixture {
    private volatile boolean isFinished;

    /** Floats are so slow to encode that a client which only reads keeps its socket empty. */
    @Override
    void writeResponse(JsonGenerator json) {
        json.writeArrayPropertyStart("vector");
        while (!isFinished) {
            json.writeNumber(0.12345678f);
        }
        json.writeEndArray();
    }

    @Override
    int getMaxConnectionCount() {
        return 10_000;
    }

    @Test
    void responsesToFastClientsShareTheCarrierThreads() throws IOException {
        try (ExecutorService clients = Executors.newCachedThreadPool()) {
            try {
                for (int count = 0; count < 4 * Runtime.getRuntime().availableProcessors(); count++) {
                    Socket socket = sendText(
                            "POST /v1/collections/a/search HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n");
                    assertThat(readStatus(socket)).isEqualTo("HTTP/1.1 200");
                    var _ = clients.submit(() -> socket.getInputStream().transferTo(OutputStream.nullOutputStream()));
                }
            } finally {
                isFinished = true;
            }
        }
    }
}
