package io.tidemark.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MonitorServerTest {
    private static final String HEAD_END = " HTTP/1.1\r\nHost: localhost\r\n\r\n";
    private static MonitorServer server;

    private final Closer closer = Closer.create();

    @BeforeAll
    static void startServer() throws IOException {
        server = MonitorServer.start(InetAddress.getLoopbackAddress(), 0);
    }

    @AfterEach
    void closeSockets() throws IOException {
        closer.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "GET /hea", "GET /healthz" + HEAD_END, "GET /metrics" + HEAD_END})
    void openConnectionsAndBlockedScrapesFailNoProbe(String text) throws IOException {
        CompletableFuture<NodeHealth> health = new CompletableFuture<>();
        server.setHealthSource(health::join);
        try {
            for (int count = 0; count < MonitorServer.MAX_CONNECTION_COUNT + 50; count++) {
                var _ = sendText(text);
            }

            assertThat(readResponse("GET /healthz")).startsWith("HTTP/1.1 200").endsWith("ok\n");
        } finally {
            health.complete(null);
        }
    }

    @Test
    void servesEachPath() throws IOException {
        assertThat(readResponse("GET /readyz?verbose"))
                .startsWith("HTTP/1.1 503")
                .endsWith("The node is starting\n");
        assertThat(readResponse("GET /metrics")).startsWith("HTTP/1.1 200").contains("jvm_");
        assertThat(readResponse("HEAD /healthz")).startsWith("HTTP/1.1 200").endsWith("\r\n\r\n");
        assertThat(readResponse("GET /")).startsWith("HTTP/1.1 404");
    }

    private String readResponse(String methodAndPath) throws IOException {
        Socket socket = sendText(methodAndPath + HEAD_END);
        socket.shutdownOutput();
        return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }

    private Socket sendText(String text) throws IOException {
        Socket socket = closer.register(new Socket(InetAddress.getLoopbackAddress(), server.getPort()));
        socket.setSoTimeout(30_000);
        socket.getOutputStream().write(text.getBytes(UTF_8));
        return socket;
    }
}
