package io.tidemark.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.proto.CollectionLag;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A minute passes in the cluster but not on the broker's clocks, as when a hypervisor has stopped its machine. */
class StoppedClocksTest extends BrokerFixture {
    private static final long STOP_MICROS = 60_000_000;

    private long earlierTs;

    @BeforeEach
    void loadCollection() {
        earlierTs = loadDocuments(3, 1);
        sendSearch(Map.of("min_ts", earlierTs)).requireSuccess();
    }

    /** The readers' progress is still in the broker's sockets when it selects the snapshot. */
    @ParameterizedTest
    @ValueSource(strings = {"search", "get", "scan"})
    void readIsRepeatedIfTheReadersAreFarAheadOfItsSnapshot(String operation) {
        keywordReaders.forEach(reader -> reader.maxAppliedTs = earlierTs);
        long laterTs = controller.advanceTimestamp(STOP_MICROS);
        keywordReaders.forEach(reader -> reader.interceptor = (_, result) -> {
            reader.maxAppliedTs = Long.MAX_VALUE;
            reader.sendProgress();
            return result;
        });
        Map<String, ?> request = switch (operation) {
            case "search" -> Map.of("query", "w0", "mode", "keyword", "timeout_ms", 30_000);
            case "get" -> Map.of("ids", List.of("t-1"), "timeout_ms", 30_000);
            default -> Map.of("timeout_ms", 30_000);
        };
        CompletableFuture<Response> response = CompletableFuture.supplyAsync(
                () -> sendRequest("POST", TICKETS + "/" + operation, request), Thread::startVirtualThread);
        // On a slow machine the earlier proofs may expire first, and the read then waits for a reader.
        AWAIT.until(
                () -> response.isDone() || sendRequest("GET", "/readyz", null).status() != 200);
        keywordReaders.forEach(reader -> reader.maxAppliedTs = Long.MAX_VALUE);

        assertThat(response.join().requireSuccess().get("snapshot_ts").asLong()).isGreaterThanOrEqualTo(laterTs);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readIsRefusedIfOnlyTheReadersAreFarAhead(boolean hasOtherCollectionLag) {
        controller.setReachable(false);
        for (FakeReader reader : keywordReaders) {
            reader.progressOffsetMicros = STOP_MICROS;
            if (hasOtherCollectionLag) {
                reader.collectionLags = ALL_PARTITIONS.stream()
                        .map(partition -> CollectionLag.newBuilder()
                                .setPartition(partition)
                                .setCollectionId(
                                        controller.findCollection("tickets").getId() + 1)
                                .setAppliedTs(earlierTs)
                                .build())
                        .toList();
            }
            reader.sendProgress();
        }

        sendSearch(Map.of("mode", "keyword", "timeout_ms", 2_000)).requireError(503, "too_stale");
    }

    @Test
    void readIsRefusedIfOnlyTheControllerIsFarAhead() {
        keywordReaders.forEach(reader -> reader.maxAppliedTs = earlierTs);
        controller.advanceTimestamp(STOP_MICROS);

        sendSearch(Map.of("timeout_ms", 3_000)).requireError(503, "too_stale");
        sendSearch(Map.of("snapshot_ts", earlierTs)).requireSuccess();
    }
}
