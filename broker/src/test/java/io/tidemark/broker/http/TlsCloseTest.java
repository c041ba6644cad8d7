package io.tidemark.broker.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import io.grpc.netty.shaded.io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.tidemark.broker.NetworkLoops;
import io.tidemark.security.ClusterCredentials;
import io.tidemark.security.NodeCredentials;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.core.JsonGenerator;

class TlsCloseTest extends HttpServerFixture {
    private static final byte[] CHANGE = "POST /v1/admin/indexing HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(UTF_8);

    @TempDir
    Path directory;

    @Override
    SslContext createTls() throws Exception {
        Path nodeDirectory = ClusterCredentials.createDirectory(directory.resolve("credentials"), List.of("localhost"))
                .getNodeDirectory();
        return HttpServer.createTls(new NodeCredentials(nodeDirectory).getApiIdentity());
    }

    @Override
    void writeResponse(JsonGenerator json) {}

    @ParameterizedTest
    @CsvSource({"TLSv1.2, 0", "TLSv1.3, 0", "TLSv1.2, 100", "TLSv1.3, 100"})
    void aChangeDoesNotStartAfterCloseNotify(String protocol, int laterRequestCount) throws Exception {
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
        try (Socket transport = new Socket(InetAddress.getLoopbackAddress(), getPort()) {
            // The client sends its FIN only after the broker's close_notify.
            @Override
            public void shutdownOutput() {}
        }) {
            transport.setTcpNoDelay(true);
            transport.setSoTimeout(60_000);
            SSLSocket socket = (SSLSocket) context.getSocketFactory().createSocket(transport, "localhost", 0, false);
            socket.setEnabledProtocols(new String[] {protocol});
            socket.getOutputStream().write(CHANGE);
            assertThat(readStatus(socket)).isEqualTo("HTTP/1.1 200");

            CountDownLatch resumption = NetworkLoops.blockLoops();
            try {
                socket.getOutputStream().write(CHANGE);
                for (int count = 0; count < laterRequestCount; count++) {
                    socket.getOutputStream().write(CHANGE);
                }
                socket.shutdownOutput();
            } finally {
                resumption.countDown();
            }

            Thread.sleep(1_000);
            assertThat(changeCount).hasValue(1);
        }
    }
}
