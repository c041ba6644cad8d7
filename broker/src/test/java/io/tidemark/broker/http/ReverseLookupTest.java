package io.tidemark.broker.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import io.grpc.netty.shaded.io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.tidemark.security.ClusterCredentials;
import io.tidemark.security.NodeCredentials;
import java.net.InetAddress;
import java.net.Socket;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.core.JsonGenerator;

/** A reverse lookup of a client's address would delay each new connection by the timeout of an unreachable name server. */
class ReverseLookupTest extends HttpServerFixture {
    private static final AtomicInteger LOOKUP_COUNT = new AtomicInteger();

    @TempDir
    Path directory;

    public static final class CountingResolverProvider extends InetAddressResolverProvider {
        @Override
        public InetAddressResolver get(Configuration configuration) {
            return new InetAddressResolver() {
                @Override
                public Stream<InetAddress> lookupByName(String host, LookupPolicy policy) throws UnknownHostException {
                    return configuration.builtinResolver().lookupByName(host, policy);
                }

                @Override
                public String lookupByAddress(byte[] address) throws UnknownHostException {
                    LOOKUP_COUNT.incrementAndGet();
                    return configuration.builtinResolver().lookupByAddress(address);
                }
            };
        }

        @Override
        public String name() {
            return "counting";
        }
    }

    @Override
    SslContext createTls() throws Exception {
        Path nodeDirectory = ClusterCredentials.createDirectory(directory.resolve("credentials"), List.of("localhost"))
                .getNodeDirectory();
        return HttpServer.createTls(new NodeCredentials(nodeDirectory).getApiIdentity());
    }

    @Override
    void writeResponse(JsonGenerator json) {
        json.writeNumberProperty("snapshot_ts", 1);
    }

    @Test
    void anHttpsRequestCausesNoReverseLookup() throws Exception {
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
        LOOKUP_COUNT.set(0);

        try (Socket socket = context.getSocketFactory().createSocket(sendText(""), "localhost", 0, true)) {
            socket.getOutputStream()
                    .write("POST /v1/collections/a/search HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(UTF_8));
            assertThat(readStatus(socket)).isEqualTo("HTTP/1.1 200");
        }

        assertThat(LOOKUP_COUNT).hasValue(0);
        var _ = InetAddress.ofLiteral("127.0.0.1").getHostName();
        assertThat(LOOKUP_COUNT).as("the count after a deliberate lookup").hasValue(1);
    }
}
