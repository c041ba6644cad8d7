package io.tidemark.storage;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** A loopback server in place of S3 and the credential services. The stores that it opens know no other address. */
final class MockAwsServer implements AutoCloseable {
    static final Map<String, String> STATIC_KEYS =
            Map.of("AWS_ACCESS_KEY_ID", "static-key", "AWS_SECRET_ACCESS_KEY", "secret");

    private final ExecutorService executor = Executors.newCachedThreadPool();
    private final CountDownLatch closeLatch = new CountDownLatch(1);
    private final HttpServer server;

    MockAwsServer() {
        try {
            server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        server.setExecutor(executor);
        server.start();
    }

    String getUrl() {
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    void addHandler(String pathPrefix, HttpHandler handler) {
        server.createContext(pathPrefix, handler);
    }

    /** Opens {@code s3://bucket/prefix}. */
    ObjectStore openStore(Map<String, String> variables, Duration idleTimeout) {
        Map<String, String> environment =
                new HashMap<>(Map.of("AWS_ENDPOINT_URL", getUrl(), "AWS_ENDPOINT_URL_STS", getUrl()));
        environment.putAll(variables);
        return new S3ObjectStore(URI.create("s3://bucket/prefix"), environment, idleTimeout);
    }

    ObjectStore openStore(Map<String, String> variables) {
        return openStore(variables, S3ObjectStore.IDLE_TIMEOUT);
    }

    void blockUntilClosed() {
        Uninterruptibles.awaitUninterruptibly(closeLatch);
    }

    static String readBody(HttpExchange exchange) throws IOException {
        return new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
    }

    static void sendResponse(HttpExchange exchange, int status, String body) throws IOException {
        try (exchange) {
            exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
            exchange.sendResponseHeaders(status, body.isEmpty() ? -1 : body.length());
            if (!body.isEmpty()) {
                exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
            }
        }
    }

    @Override
    public void close() {
        closeLatch.countDown();
        server.stop(0);
        executor.close();
    }
}
