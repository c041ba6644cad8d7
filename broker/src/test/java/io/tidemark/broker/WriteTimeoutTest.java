package io.tidemark.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.broker.admission.LargeRequestParser;
import io.tidemark.query.Deadline;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WriteTimeoutTest extends BrokerFixture {
    private final CompletableFuture<Boolean> release = new CompletableFuture<>();

    @BeforeEach
    void occupyParserThreads() throws InterruptedException {
        sendLargeWrite(30_000).requireSuccess();
        int threadCount = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2) + 1;
        CountDownLatch started = new CountDownLatch(threadCount);
        for (int count = 0; count < threadCount; count++) {
            // One collection cannot occupy all threads.
            String name = "other-" + count;
            Thread.startVirtualThread(
                    () -> LargeRequestParser.parseWrite(name, 1 << 20, Deadline.startNow(30_000), () -> {
                        started.countDown();
                        return release.join();
                    }));
        }
        started.await();
        release.completeOnTimeout(true, 3, TimeUnit.SECONDS);
    }

    @AfterEach
    void releaseParserThreads() {
        release.complete(true);
    }

    @Test
    void timeoutEndsTheWaitForAParserThread() {
        sendLargeWrite(200).requireError(503, "unavailable");

        assertThat(release).as("the parser threads' release").isNotDone();
    }

    @Test
    void waitForAParserThreadCountsTowardsTheTimeout() {
        assertThat(sendLargeWrite(200).requireError(503, "unavailable")).contains("timeout_ms 200 passed");
        assertThat(log.changes).hasSize(1);
    }

    private Response sendLargeWrite(int timeoutMs) {
        return sendRequest(
                "POST",
                TICKETS + "/write",
                Map.of("upserts", List.of(Map.of("id", "t-1", "text", " ".repeat(40_000))), "timeout_ms", timeoutMs));
    }
}
