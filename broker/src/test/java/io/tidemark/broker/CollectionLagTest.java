package io.tidemark.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.proto.CollectionLag;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CollectionLagTest extends BrokerFixture {
    private static final String NEIGHBOUR = "/v1/collections/neighbour";

    @Test
    void lagHoldsTheReadsAndWritesOfItsOwnCollectionOnly() {
        long commitTs = loadDocuments(10, 1);
        sendRequest("PUT", NEIGHBOUR, Map.of()).requireSuccess();
        keywordReaders.forEach(reader -> reader.collectionLags = createLags(commitTs));
        Map<String, ?> write =
                Map.of("upserts", List.of(Map.of("id", "t-1", "text", " ".repeat(300_000))), "timeout_ms", 200);
        AWAIT.until(() -> sendRequest("POST", TICKETS + "/write", write).status() == 429);

        long laterTs = sendRequest("POST", NEIGHBOUR + "/write", Map.of("deletes", List.of("t-1")))
                .requireSuccess()
                .get("commit_ts")
                .asLong();
        sendRequest("POST", NEIGHBOUR + "/search", Map.of("query", "refund", "min_ts", laterTs, "timeout_ms", 30_000))
                .requireSuccess();
        assertThat(sendSearch(Map.of("min_ts", laterTs, "timeout_ms", 50)).raw().body())
                .contains("still indexing a large write request");

        keywordReaders.getLast().collectionLags = List.of();
        sendSearch(Map.of("min_ts", laterTs, "timeout_ms", 30_000)).requireSuccess();
        assertThat(keywordReaders.getLast().requests)
                .anyMatch(request -> request.scope().snapshotTs() >= laterTs
                        && request.scope().collectionId() == getTicketsId());
    }

    private long getTicketsId() {
        return controller.getView().findCollection("tickets").getId();
    }

    private List<CollectionLag> createLags(long appliedTs) {
        return ALL_PARTITIONS.stream()
                .map(partition -> CollectionLag.newBuilder()
                        .setPartition(partition)
                        .setCollectionId(getTicketsId())
                        .setAppliedTs(appliedTs)
                        .build())
                .toList();
    }
}
