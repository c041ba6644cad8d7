package io.tidemark.client;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.impl.DefaultConnectionReuseStrategy;
import org.apache.hc.core5.http.impl.io.DefaultBHttpClientConnection;
import org.apache.hc.core5.http.impl.io.HttpRequestExecutor;
import org.apache.hc.core5.http.io.entity.EntityUtils;
import org.apache.hc.core5.http.protocol.HttpCoreContext;
import org.apache.hc.core5.util.Timeout;
import org.jspecify.annotations.Nullable;

/**
 * One blocking HTTP/1.1 connection, used by one thread at a time; any thread may close it. The JDK's own client is not
 * used because it passes every exchange through one selector thread (see journal/benchmark-client.md).
 */
final class BrokerConnection implements AutoCloseable {
    private static final HttpRequestExecutor EXECUTOR = new HttpRequestExecutor();

    /** @param status 0 for a response to HEAD that may be a proxy's own */
    @SuppressWarnings("ArrayRecordComponent") // The body is parsed once and never compared.
    record Response(int status, long retryAfterMs, byte[] body) {}

    /** Consumes the content of a successful response while it arrives. */
    interface ContentReader {
        void readContent(InputStream content) throws IOException;
    }

    private final SocketChannel channel;
    private final DefaultBHttpClientConnection connection = new DefaultBHttpClientConnection(Http1Config.DEFAULT) {
        // Makes the executor wait for 100 Continue. Otherwise it sends the body when the broker closes the socket.
        @Override
        public boolean isDataAvailable(Timeout timeout) {
            return true;
        }
    };
    private boolean isBrokerStopping;

    BrokerConnection(URI broker, ClientOptions options) throws IOException {
        boolean usesTls = broker.getScheme().equals("https");
        int port = broker.getPort() >= 0 ? broker.getPort() : usesTls ? 443 : 80;
        channel = SocketChannel.open();
        try {
            Socket socket = channel.socket();
            socket.setTcpNoDelay(true);
            socket.connect(
                    new InetSocketAddress(broker.getHost(), port),
                    Math.toIntExact(options.connectTimeout().toMillis()));
            connection.bind(usesTls ? startTls(socket, broker.getHost(), port, options) : socket);
        } catch (IOException e) {
            close();
            throw e;
        }
    }

    private static Socket startTls(Socket socket, String host, int port, ClientOptions options) throws IOException {
        SSLSocketFactory factory = options.sslContext() == null
                ? (SSLSocketFactory) SSLSocketFactory.getDefault()
                : options.sslContext().getSocketFactory();
        SSLSocket tlsSocket = (SSLSocket) factory.createSocket(socket, host, port, true);
        SSLParameters parameters = tlsSocket.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        tlsSocket.setSSLParameters(parameters);
        tlsSocket.setSoTimeout(Math.toIntExact(options.connectTimeout().toMillis()));
        tlsSocket.startHandshake();
        tlsSocket.setSoTimeout(0);
        return tlsSocket;
    }

    /** Returns false if the broker has closed this idle connection: a write sent on it would have an unknown outcome. */
    boolean isReusable() {
        try {
            channel.configureBlocking(false);
            boolean isIdle = channel.read(ByteBuffer.allocate(1)) == 0;
            channel.configureBlocking(true);
            return isIdle;
        } catch (IOException e) {
            return false;
        }
    }

    /** Blocks until the whole response has arrived or the connection is closed. */
    Response exchangeRequest(ClassicHttpRequest request, @Nullable ContentReader reader)
            throws IOException, HttpException {
        HttpCoreContext context = HttpCoreContext.create();
        try (ClassicHttpResponse response = EXECUTOR.execute(request, connection, context)) {
            isBrokerStopping = response.containsHeader("Tidemark-Stopping");
            if (reader != null && response.getCode() == 200 && response.getEntity() != null) {
                reader.readContent(response.getEntity().getContent());
            }
            byte[] body = response.getEntity() == null ? new byte[0] : EntityUtils.toByteArray(response.getEntity());
            if (!DefaultConnectionReuseStrategy.INSTANCE.keepAlive(request, response, context)) {
                close();
            }
            Header retryAfter = response.getFirstHeader("Retry-After");
            boolean hasDelay = retryAfter != null && retryAfter.getValue().matches("\\d{1,6}");
            boolean isUnproven = request.getMethod().equals("HEAD") && !response.containsHeader("Tidemark-Broker");
            return new Response(
                    isUnproven ? 0 : response.getCode(),
                    hasDelay ? Long.parseLong(retryAfter.getValue()) * 1000 : 0,
                    body);
        }
    }

    /** Returns whether the last response announced that the broker is about to close its port. */
    boolean isBrokerStopping() {
        return isBrokerStopping;
    }

    @Override
    public void close() {
        try {
            channel.close();
        } catch (IOException e) {
            // The descriptor is released even when close reports an error, and no data is pending.
        }
    }
}
