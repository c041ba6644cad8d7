package io.tidemark.broker;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ShortTimeoutTest extends BrokerFixture {
    @Test
    void timeoutThatAHealthyReplicaMissesIsNoOutage() {
        long appliedTs = loadDocuments(10, 1);
        sendSearch(Map.of("min_ts", appliedTs, "timeout_ms", 30_000)).requireSuccess();
        keywordReaders.forEach(reader -> reader.maxAppliedTs = appliedTs);
        long laterTs = loadDocuments(10, 2);
        vectorReaders.forEach(reader -> reader.interceptor = (_, _) -> null);

        // A pause of this process is a real outage, so one attempt without any is enough.
        AWAIT.until(() -> {
            CompletableFuture<Response> unanswered = CompletableFuture.supplyAsync(
                    () -> sendSearch(Map.of("snapshot_ts", appliedTs, "timeout_ms", 500)), Thread::startVirtualThread);
            while (!unanswered.isDone()) {
                sendSearch(Map.of("mode", "keyword", "min_ts", laterTs, "timeout_ms", 1));
            }
            String refusal = unanswered.join().raw().body();
            return refusal.contains("deadline_exceeded") && !refusal.contains("keyword lane");
        });
    }
}
