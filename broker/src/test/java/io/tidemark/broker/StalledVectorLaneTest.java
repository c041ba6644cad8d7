package io.tidemark.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class StalledVectorLaneTest extends BrokerFixture {
    private static final int HYBRID_SEARCH_COUNT = 48;

    /** The lowest limit of a collection. */
    private static final int STALLED_QUERY_COUNT = 16;

    @Test
    void stalledHybridSearchesLeaveRoomForKeywordSearches() {
        long commitTs = loadDocuments(100, 1);
        vectorReaders.forEach(reader -> reader.interceptor = (_, _) -> null);

        try (ExecutorService searches = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int count = 0; count < HYBRID_SEARCH_COUNT; count++) {
                searches.execute(() -> sendSearch(Map.of("mode", "hybrid", "min_ts", commitTs, "timeout_ms", 8_000)));
            }
            AWAIT.until(() -> vectorReaders.stream()
                            .mapToInt(reader -> reader.requests.size())
                            .sum()
                    >= STALLED_QUERY_COUNT);

            Response response = sendSearch(Map.of("mode", "keyword", "min_ts", commitTs, "timeout_ms", 5_000));
            assertThat(response.status())
                    .as("the keyword search: %s", response.raw().body())
                    .isEqualTo(200);
        }
    }
}
