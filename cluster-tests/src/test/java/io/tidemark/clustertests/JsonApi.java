package io.tidemark.clustertests;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Sends JSON to one broker, without the validation and the retries of a client. */
final class JsonApi implements AutoCloseable {
    private static final JsonMapper MAPPER = JsonMapper.shared();

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final URI broker;

    JsonApi(URI broker) {
        this.broker = broker;
    }

    /** Returns the response body, which may be an error. */
    JsonNode sendRequest(String method, String path, @Nullable Object body) {
        return MAPPER.readTree(sendBytes(method, path, body == null ? new byte[0] : MAPPER.writeValueAsBytes(body)));
    }

    /** Sends {@code count} copies of one request as a batch, and returns their statuses. */
    List<Integer> sendBatch(String path, Object body, int count) {
        String lines = MAPPER.writeValueAsString(Map.of("path", path)) + "\n" + MAPPER.writeValueAsString(body) + "\n";
        InputStream response =
                sendBytes("POST", "/v1/batch", lines.repeat(count).getBytes(UTF_8));
        return new BufferedReader(new InputStreamReader(response, UTF_8))
                .lines()
                .gather(Gatherers.windowFixed(2))
                .map(pair -> MAPPER.readTree(pair.getFirst()).required("status").asInt())
                .toList();
    }

    InputStream sendBytes(String method, String path, byte[] body) {
        HttpRequest request = HttpRequest.newBuilder(broker.resolve(path))
                .method(method, HttpRequest.BodyPublishers.ofByteArray(body))
                .build();
        return http.sendAsync(request, HttpResponse.BodyHandlers.ofInputStream())
                .join()
                .body();
    }

    @Override
    public void close() {
        http.shutdownNow();
    }
}
