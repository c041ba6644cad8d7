package io.tidemark.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.query.merge.ResultMerger;
import io.tidemark.testsupport.ExpectedFailure;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class WaitingSearchPermitTest extends BrokerFixture {
    private static final int PERMIT_COUNT = Math.clamp(Runtime.getRuntime().maxMemory() >> 29, 1, Integer.MAX_VALUE);

    /** On slow cores, the hybrid searches can end before the keyword search starts. */
    @Test
    @ExpectedFailure(bug = "waiting_results_hold_permit", message = "the keyword search", intermittent = true)
    void searchesThatWaitForTheVectorLaneHoldNoPermit() throws InterruptedException {
        long commitTs = loadDocuments(100, 1);
        Semaphore queriesWithPermit = new Semaphore(0);
        vectorReaders.forEach(reader -> reader.interceptor = (_, _) -> null);
        for (FakeReader reader : keywordReaders) {
            reader.interceptor = (query, response) -> {
                if (!query.request().hasKeyword() || query.request().getIsProbe()) {
                    return response;
                }
                if (query.request().getMaxResponseBytes() != Integer.MAX_VALUE) {
                    return ResultMerger.createFailure(new TidemarkException(ErrorCode.PAYLOAD_TOO_LARGE, "too large"));
                }
                queriesWithPermit.release();
                return response;
            };
        }
        var _ = sendSearch(Map.of("mode", "keyword", "min_ts", commitTs)).requireSuccess();
        queriesWithPermit.drainPermits();

        try (ExecutorService searches = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int count = 0; count < PERMIT_COUNT; count++) {
                searches.execute(() -> sendSearch(Map.of("mode", "hybrid", "min_ts", commitTs, "timeout_ms", 4_000)));
            }
            var _ = queriesWithPermit.tryAcquire(PERMIT_COUNT, 1, TimeUnit.SECONDS);

            Response response = sendSearch(Map.of("mode", "keyword", "min_ts", commitTs, "timeout_ms", 1_000));
            assertThat(response.raw().body()).as("the keyword search").doesNotContain("held this broker's memory");
        }
    }
}
