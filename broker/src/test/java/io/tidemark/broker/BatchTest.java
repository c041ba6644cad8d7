package io.tidemark.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class BatchTest extends BrokerFixture {
    private record Outcome(int status, JsonNode body) {}

    private static String formatItem(String path, String body) {
        return "{\"path\":\"" + path + "\"}\n" + body + "\n";
    }

    private Map<Integer, Outcome> sendBatch(String body) {
        Response response = sendRequest("POST", "/v1/batch", body);
        assertThat(response.status()).as(response.raw().body()).isEqualTo(200);
        Map<Integer, Outcome> outcomes = new HashMap<>();
        for (Iterator<String> lines = response.raw().body().lines().iterator(); lines.hasNext(); ) {
            JsonNode header = JSON.readTree(lines.next());
            outcomes.put(
                    header.get("index").asInt(),
                    new Outcome(header.get("status").asInt(), JSON.readTree(lines.next())));
        }
        return outcomes;
    }

    @Test
    void answersEachRequestAsIfItWereSentAlone() {
        long snapshotTs = loadDocuments(50, 1);
        String search = "{\"query\":\"w0 w1 w2\",\"timeout_ms\":30000,\"snapshot_ts\":" + snapshotTs + "}";

        Map<Integer, Outcome> outcomes = sendBatch(formatItem(TICKETS + "/search", search)
                + formatItem(TICKETS + "/write", "{\"deletes\":[\"t-1\"]}")
                + formatItem(TICKETS + "/write", "{\"deletes\":[\"t-2\"]}").replace("\n", "\r\n")
                + formatItem(TICKETS + "/search", "{\"query\":")
                + formatItem("/v1/collections/missing/get", "{\"ids\":[\"a\"]}")
                + formatItem("/v1/admin/indexing", "{\"paused\":true}")
                + formatItem("/v1/batch", "{}"));

        assertThat(outcomes.values()).extracting(Outcome::status).containsExactly(200, 200, 200, 400, 404, 400, 400);
        assertThat(outcomes.get(0).body().get("hits"))
                .isNotEmpty()
                .isEqualTo(sendSearch(Map.of("snapshot_ts", snapshotTs))
                        .requireSuccess()
                        .get("hits"));
        assertThat(outcomes.get(1).body().get("commit_ts").asLong())
                .isGreaterThan(snapshotTs)
                .isNotEqualTo(outcomes.get(2).body().get("commit_ts").asLong());
    }

    @Test
    void refusesOnlyTheResponseThatExceedsItsLimit() {
        long snapshotTs = loadDocuments(200, 1);
        String item = "{\"path\":\"" + TICKETS + "/search\",\"max_response_bytes\":1024}\n"
                + "{\"query\":\"w0 w1\",\"timeout_ms\":30000,\"snapshot_ts\":" + snapshotTs + ",\"limit\":%d}\n";

        assertThat(sendBatch(item.formatted(200) + item.formatted(1)).values())
                .extracting(Outcome::status)
                .containsExactly(413, 200);
    }

    @Test
    void aWaitingRequestDoesNotDelayTheOthers() throws IOException, InterruptedException {
        long nextTs = loadDocuments(5, 1) + 3_600_000_000L;
        String batch =
                formatItem(TICKETS + "/search", "{\"query\":\"w0\",\"timeout_ms\":1500,\"min_ts\":" + nextTs + "}")
                        + formatItem(TICKETS + "/search", "{");

        try (HttpClient client = HttpClient.newHttpClient()) {
            List<String> lines = client.send(
                            createRequest("/v1/batch")
                                    .version(HttpClient.Version.HTTP_1_1)
                                    .POST(BodyPublishers.ofString(batch))
                                    .build(),
                            BodyHandlers.ofLines())
                    .body()
                    .toList();

            assertThat(lines.get(0)).isEqualTo("{\"index\":1,\"status\":400}");
            assertThat(lines.get(2)).isEqualTo("{\"index\":0,\"status\":503}");
        }
    }

    @Test
    void refusesAMalformedBatchBeforeAnyRequestRuns() {
        String write = formatItem(TICKETS + "/write", "{\"upserts\":[{\"id\":\"a\",\"text\":\"w0\"}]}");
        Map<String, String> messages = Map.of(
                "",
                "two lines",
                write + "{}",
                "two lines",
                write + "{}\n{}",
                "'path' is required",
                write + "{\"url\":1}\n{}",
                "url",
                write.repeat(257),
                "at most 256");

        messages.forEach((body, message) -> assertThat(
                        sendRequest("POST", "/v1/batch", body).requireError(400, "invalid_request"))
                .contains(message));

        assertThat(sendSearch(Map.of()).requireSuccess().get("hits")).isEmpty();
    }
}
