package io.tidemark.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WriteBackpressureTest extends BrokerFixture {
    @BeforeEach
    void floodVectorLane() {
        vectorReaders.forEach(reader -> reader.floodedPartitions = ALL_PARTITIONS);
        AWAIT.until(() -> sendWrite("probe", 100).status() == 429);
    }

    @Test
    void refusedWriteNamesTheLaneAndDoesNotCommit() {
        assertThat(sendWrite("t-1", 100).requireError(429, "overloaded")).contains("(vector lane)");

        assertThat(sendRequest("GET", TICKETS + "/changes", null)
                        .requireSuccess()
                        .toString())
                .doesNotContain("t-1");
    }

    @Test
    void waitingWriteCommitsOnceOneReplicaCatchesUp() {
        CompletableFuture<Response> waiting =
                CompletableFuture.supplyAsync(() -> sendWrite("t-1", 30_000), Thread::startVirtualThread);

        vectorReaders.getFirst().floodedPartitions = List.of();

        waiting.join().requireSuccess();
    }

    @Test
    void deadReplicasDoNotHoldWrites() {
        vectorReaders.forEach(FakeReader::stopServer);

        sendWrite("t-1", 30_000).requireSuccess();
    }

    private Response sendWrite(String id, int timeoutMs) {
        return sendRequest("POST", TICKETS + "/write", Map.of("deletes", List.of(id), "timeout_ms", timeoutMs));
    }
}
