package io.tidemark.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.broker.admission.LargeRequestParser;
import io.tidemark.query.Deadline;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RerankingThreadTest extends BrokerFixture {
    private static final Map<String, Object> OPTIONS =
            Map.of("boosts", List.of(Map.of("field", "days", "origin", 7, "half_life", 5)), "collapse", "days");

    @ParameterizedTest
    @ValueSource(strings = {"boosts", "collapse"})
    void longArraysAreReadOnTheCollectionsPageThreads(String name) throws InterruptedException {
        long commitTs = writeDocuments(List.of(Map.of(
                "id",
                "t-1",
                "text",
                "w0",
                "attributes",
                Map.of("days", IntStream.range(0, 20_000).toArray()))));
        assertThat(sendSearch(Map.of("mode", "keyword", name, OPTIONS.get(name), "min_ts", commitTs))
                        .requireSuccess()
                        .get("hits"))
                .hasSize(1);
        int permitCount = 2 * Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2);
        CountDownLatch started = new CountDownLatch(permitCount);
        CompletableFuture<Boolean> release = new CompletableFuture<>();
        for (int count = 0; count < permitCount; count++) {
            Thread.startVirtualThread(
                    () -> LargeRequestParser.analyzePage("tickets", 1 << 20, Deadline.startNow(60_000), () -> {
                        started.countDown();
                        return release.join();
                    }));
        }
        try {
            started.await();
            Response response = sendSearch(
                    Map.of("mode", "keyword", name, OPTIONS.get(name), "min_ts", commitTs, "timeout_ms", 4_000));

            assertThat(response.requireError(429, "overloaded")).contains("too many large requests");
        } finally {
            release.complete(true);
        }
    }
}
