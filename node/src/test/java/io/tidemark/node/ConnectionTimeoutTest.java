package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.ManagedChannel;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class ConnectionTimeoutTest {
    @Test
    void channelClosesConnectionWhoseHandshakeIsNeverAnswered() throws Exception {
        try (ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
            ManagedChannel channel = NodeContext.openChannel("127.0.0.1:" + listener.getLocalPort());
            channel.getState(true);
            try (Socket connection = listener.accept()) {
                connection.setSoTimeout(60_000);
                // Returns only once the client has closed the connection.
                assertThat(connection.getInputStream().readAllBytes())
                        .asString(StandardCharsets.ISO_8859_1)
                        .startsWith("PRI * HTTP/2.0");
            } finally {
                channel.shutdownNow();
            }
        }
    }
}
