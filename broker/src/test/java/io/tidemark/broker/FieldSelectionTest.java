package io.tidemark.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FieldSelectionTest extends BrokerFixture {
    @Test
    void attributesThatAreNotSelectedDoNotCountTowardsTheResponseLimit() {
        List<String> ids = IntStream.range(0, 70).mapToObj(Integer::toString).toList();
        Map<String, String> attributes = Map.of("attachment", "a".repeat(1_000_000), "status", "open");
        long commitTs = 0;
        for (String id : ids) {
            commitTs = writeDocuments(List.of(Map.of("id", id, "text", "refund", "attributes", attributes)));
        }
        Map<String, ?> request =
                Map.of("ids", ids, "fields", List.of("attributes.status"), "min_ts", commitTs, "timeout_ms", 30_000);

        assertThat(sendRequest("POST", TICKETS + "/get", request)
                        .requireSuccess()
                        .findValues("attributes"))
                .hasSize(ids.size())
                .containsOnly(JSON.readTree("{\"status\":\"open\"}"));
    }
}
