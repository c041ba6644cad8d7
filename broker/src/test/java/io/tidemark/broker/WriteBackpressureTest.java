package io.tidemark.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.proto.CollectionLag;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WriteBackpressureTest extends BrokerFixture {
    private static final String PADDING = " ".repeat(300_000);

    @BeforeEach
    void exhaustCreditsInVectorLane() {
        List<CollectionLag> lags = ALL_PARTITIONS.stream()
                .map(partition -> CollectionLag.newBuilder()
                        .setPartition(partition)
                        .setCollectionId(
                                controller.getView().findCollection("tickets").getId())
                        .setAppliedTs(1)
                        .build())
                .toList();
        vectorReaders.forEach(reader -> reader.collectionLags = lags);
        AWAIT.until(() -> sendWrite("prepare", 400).status() == 429);
    }

    @Test
    void refusedWriteNamesThePartitionAndDoesNotCommit() {
        assertThat(sendWrite("refused", 100).requireError(429, "overloaded")).containsPattern("partition \\d");

        assertThat(fetchChanges()).doesNotContain("refused");
    }

    @Test
    void waitingWriteCommitsOnceOneReplicaCatchesUp() {
        CompletableFuture<Response> waiting =
                CompletableFuture.supplyAsync(() -> sendWrite("waiting", 30_000), Thread::startVirtualThread);
        // Each refusal takes 500 ms, and shows that the credits are still exhausted.
        for (int count = 0; count < 2; count++) {
            sendWrite("refused", 1_000).requireError(429, "overloaded");
        }
        assertThat(waiting).isNotDone();
        assertThat(fetchChanges()).doesNotContain("waiting");

        vectorReaders.getFirst().collectionLags = List.of();

        waiting.join().requireSuccess();
        AWAIT.until(() -> fetchChanges().contains("waiting"));
    }

    @Test
    void deadReplicasDoNotHoldWrites() {
        vectorReaders.forEach(FakeReader::stopServer);

        sendWrite("waiting", 30_000).requireSuccess();
    }

    @Test
    void responsiveReplicasThatApplyNothingDoNotHoldWrites() {
        vectorReaders.forEach(reader -> reader.maxAppliedTs = 1);

        sendWrite("waiting", 30_000).requireSuccess();
    }

    private String fetchChanges() {
        return sendRequest("GET", TICKETS + "/changes", null).requireSuccess().toString();
    }

    private Response sendWrite(String word, int timeoutMs) {
        return sendRequest(
                "POST",
                TICKETS + "/write",
                Map.of("upserts", List.of(Map.of("id", "t-1", "text", word + PADDING)), "timeout_ms", timeoutMs));
    }
}
