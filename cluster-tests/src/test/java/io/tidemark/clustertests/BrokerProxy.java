package io.tidemark.clustertests;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.function.BiPredicate;

/**
 * Runs commands through an HTTP proxy.
 *
 * @param isWithheld receives each request and its body first. If it returns true, the request gets a proxy's 504.
 */
record BrokerProxy(URI broker, BiPredicate<HttpRequest, String> isWithheld) {
    private static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    CommandResult runCommand(String name, String... arguments) throws IOException {
        HttpServer proxy = HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::forwardRequest);
        proxy.start();
        try {
            return CommandResult.runCommand(
                    URI.create("http://localhost:" + proxy.getAddress().getPort()), name, arguments);
        } finally {
            proxy.stop(0);
        }
    }

    private void forwardRequest(HttpExchange exchange) throws IOException {
        try (exchange) {
            byte[] body = exchange.getRequestBody().readAllBytes();
            HttpRequest request = HttpRequest.newBuilder(broker.resolve(exchange.getRequestURI()))
                    .method(exchange.getRequestMethod(), HttpRequest.BodyPublishers.ofByteArray(body))
                    .build();
            if (isWithheld.test(request, new String(body, StandardCharsets.UTF_8))) {
                exchange.sendResponseHeaders(504, -1);
                return;
            }
            HttpResponse<byte[]> response = sendRequest(request);
            if (request.method().equals("HEAD")) {
                exchange.sendResponseHeaders(response.statusCode(), -1);
                return;
            }
            exchange.sendResponseHeaders(response.statusCode(), 0);
            exchange.getResponseBody().write(response.body());
        }
    }

    static HttpResponse<byte[]> sendRequest(HttpRequest request) {
        return HTTP.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray()).join();
    }
}
