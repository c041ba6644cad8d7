package io.tidemark.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves {@code --monitor-port} from before the roles start until the process ends. It reveals nothing about collections. */
final class MonitorServer {
    private static final String TEXT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

    private final NodeMetrics metrics = new NodeMetrics();
    private volatile Supplier<@Nullable NodeHealth> healthSource = () -> null;

    private MonitorServer() {}

    static MonitorServer start(InetAddress address, int port) throws IOException {
        // The JDK's server has no limits by default, and takes them only from these properties. The times are in
        // seconds.
        System.setProperty("jdk.httpserver.maxConnections", "128");
        System.setProperty("sun.net.httpserver.maxReqTime", "10");
        System.setProperty("sun.net.httpserver.maxRspTime", "10");
        MonitorServer monitor = new MonitorServer();
        try {
            HttpServer server = HttpServer.create(new InetSocketAddress(address, port), 0, "/", monitor::handleRequest);
            // Virtual threads would wait behind a busy broker's requests.
            server.setExecutor(Executors.newCachedThreadPool(
                    Thread.ofPlatform().daemon().name("monitor-", 0).factory()));
            server.start();
        } catch (BindException failure) {
            throw new IOException("Cannot listen on --monitor-port " + port + ": " + failure.getMessage(), failure);
        }
        return monitor;
    }

    /** @param healthSource returns null while the node starts */
    void setHealthSource(Supplier<@Nullable NodeHealth> healthSource) {
        this.healthSource = healthSource;
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
        try (exchange) {
            switch (exchange.getRequestURI().getPath()) {
                case "/healthz" -> sendText(exchange, 200, "ok\n");
                case "/readyz" -> {
                    NodeHealth health = healthSource.get();
                    List<String> problems = health == null ? List.of("The node is starting") : health.listProblems();
                    sendText(
                            exchange,
                            problems.isEmpty() ? 200 : 503,
                            problems.isEmpty() ? "ready\n" : String.join("\n", problems) + "\n");
                }
                case "/metrics" -> sendText(exchange, 200, metrics.scrapeMetrics(healthSource.get()));
                default -> sendText(exchange, 404, "Unknown path; expected /healthz, /readyz or /metrics\n");
            }
        }
    }

    private static void sendText(HttpExchange exchange, int status, String text) throws IOException {
        byte[] body = exchange.getRequestMethod().equals("HEAD") ? new byte[0] : text.getBytes(UTF_8);
        exchange.getResponseHeaders().set("Content-Type", TEXT_TYPE);
        exchange.sendResponseHeaders(status, body.length == 0 ? -1 : body.length);
        exchange.getResponseBody().write(body);
    }
}
