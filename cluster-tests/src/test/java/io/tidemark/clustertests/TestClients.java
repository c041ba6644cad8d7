package io.tidemark.clustertests;

import io.tidemark.client.ClientOptions;
import io.tidemark.client.TidemarkClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;

/** Sends requests to the brokers of a test's cluster. */
public final class TestClients {
    private TestClients() {}

    /** Returns a client with enough attempts for an election on a loaded machine. */
    static TidemarkClient createRetryingClient(List<URI> brokers) {
        return new TidemarkClient(brokers, ClientOptions.DEFAULT.withMaxAttemptCount(30));
    }

    static String fetchMetrics(URI broker) {
        return sendGet(broker.resolve("/metrics")).body();
    }

    /** Uses a new connection, so it also reaches a broker that has restarted. */
    static HttpResponse<String> sendGet(URI url) {
        try (HttpClient client = HttpClient.newHttpClient()) {
            return sendRequest(
                    client,
                    HttpRequest.newBuilder(url).timeout(Duration.ofMinutes(1)).build());
        }
    }

    public static HttpResponse<String> sendRequest(HttpClient client, HttpRequest request) {
        try {
            return client.send(request, HttpResponse.BodyHandlers.ofString());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
    }
}
