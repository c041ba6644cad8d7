package io.tidemark.benchmarks.replay;

import io.tidemark.client.ApiError;
import io.tidemark.client.TidemarkClientException;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.TimeUnit;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.impl.DefaultConnectionReuseStrategy;
import org.apache.hc.core5.http.impl.io.DefaultBHttpClientConnection;
import org.apache.hc.core5.http.impl.io.HttpRequestExecutor;
import org.apache.hc.core5.http.io.HttpClientResponseHandler;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.http.message.BasicClassicHttpRequest;
import org.apache.hc.core5.http.protocol.HttpCoreContext;
import org.apache.hc.core5.io.CloseMode;

/** The HTTP/1.1 connections to one broker, without TLS. Thread-safe. */
final class ConnectionPool implements AutoCloseable {
    private static final HttpRequestExecutor EXECUTOR = new HttpRequestExecutor();
    /** Above the largest timeout_ms. */
    private static final int READ_TIMEOUT_MS = 35_000;
    /** Below a broker's idle timeout, so that no request is sent on a connection that the broker has closed. */
    private static final long MAX_IDLE_NANOS = TimeUnit.SECONDS.toNanos(20);

    private record IdleConnection(DefaultBHttpClientConnection connection, long releaseNanos) {}

    private final URI broker;
    private final Deque<IdleConnection> idleConnections = new ConcurrentLinkedDeque<>();

    ConnectionPool(URI broker) {
        this.broker = broker;
    }

    <T> T postRequest(String path, byte[] body, HttpClientResponseHandler<T> handler) {
        return sendRequest("POST", path, body, handler);
    }

    /** Sends the request once. Throws {@link TidemarkClientException} if no response arrives. */
    <T> T sendRequest(String method, String path, byte[] body, HttpClientResponseHandler<T> handler) {
        ClassicHttpRequest request = new BasicClassicHttpRequest(method, null, null, path);
        request.addHeader("Host", broker.getAuthority());
        request.addHeader("Content-Length", body.length);
        request.setEntity(new ByteArrayEntity(body, ContentType.APPLICATION_JSON));
        DefaultBHttpClientConnection connection = acquireConnection();
        try {
            HttpCoreContext context = HttpCoreContext.create();
            ClassicHttpResponse response = EXECUTOR.execute(request, connection, context);
            T result = handler.handleResponse(response);
            response.close();
            if (DefaultConnectionReuseStrategy.INSTANCE.keepAlive(request, response, context)) {
                idleConnections.addFirst(new IdleConnection(connection, System.nanoTime()));
            } else {
                connection.close(CloseMode.GRACEFUL);
            }
            return result;
        } catch (IOException | HttpException e) {
            connection.close(CloseMode.IMMEDIATE);
            throw createFailure(ApiError.NO_RESPONSE, e);
        }
    }

    private DefaultBHttpClientConnection acquireConnection() {
        for (IdleConnection idle = idleConnections.pollFirst(); idle != null; idle = idleConnections.pollFirst()) {
            if (System.nanoTime() - idle.releaseNanos() < MAX_IDLE_NANOS) {
                return idle.connection();
            }
            idle.connection().close(CloseMode.GRACEFUL);
        }
        try {
            Socket socket = new Socket(broker.getHost(), broker.getPort());
            socket.setTcpNoDelay(true);
            socket.setSoTimeout(READ_TIMEOUT_MS);
            DefaultBHttpClientConnection connection = new DefaultBHttpClientConnection(Http1Config.DEFAULT);
            connection.bind(socket);
            return connection;
        } catch (IOException e) {
            throw createFailure(ApiError.CONNECTION_FAILED, e);
        }
    }

    private TidemarkClientException createFailure(String code, Exception cause) {
        return new TidemarkClientException(0, new ApiError(code, broker + ": " + cause, true, null), cause);
    }

    /** No request may be in flight. */
    @Override
    public void close() {
        idleConnections.forEach(idle -> idle.connection().close(CloseMode.GRACEFUL));
    }
}
