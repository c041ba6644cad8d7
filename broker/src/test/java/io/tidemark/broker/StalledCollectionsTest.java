package io.tidemark.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** {@code ReadQueueTest} declares its reads stalled. Here the broker must find that out from a silent reader. */
class StalledCollectionsTest extends BrokerFixture {
    /** The initial limit on the reads of all collections. */
    private static final int COLLECTION_COUNT = 256;

    @Test
    void oneStalledReadInEachOfManyCollectionsLeavesRoomForAnother() throws IOException, InterruptedException {
        replaceReaders(List.of(ALL_PARTITIONS));
        long commitTs = loadDocuments(3, 1);
        FakeReader reader = vectorReaders.getFirst();
        Set<Long> stalledCollectionIds = ConcurrentHashMap.newKeySet();
        CountDownLatch stalledReads = new CountDownLatch(COLLECTION_COUNT);
        reader.interceptor = (query, _) -> {
            if (stalledCollectionIds.add(query.scope().collectionId())) {
                stalledReads.countDown();
            }
            return null;
        };
        Map<String, ?> vectorSearch = Map.of("mode", "vector", "query", "w0", "timeout_ms", 30_000);

        try (ExecutorService searches = Executors.newVirtualThreadPerTaskExecutor()) {
            try {
                for (int index = 0; index < COLLECTION_COUNT; index++) {
                    String name = "stalled-" + index;
                    controller.createCollection(name, 1);
                    searches.execute(() -> sendRequest("POST", "/v1/collections/" + name + "/search", vectorSearch));
                }
                // A saturated CPU lowers the limit, so fewer reads fill it, and the others never reach the reader.
                var _ = stalledReads.await(8, TimeUnit.SECONDS);
                reader.isFrozen = true;

                // The stalled reads would end with their timeouts, and so free the limit.
                Response response = sendSearch(Map.of("mode", "keyword", "min_ts", commitTs, "timeout_ms", 20_000));

                assertThat(response.status()).as(response.raw().body()).isEqualTo(200);
            } finally {
                // The restarted reader answers the stalled searches.
                reader.interceptor = (_, response) -> response;
                reader.isFrozen = false;
                reader.stopServer();
                reader.restartServer();
            }
        }
    }
}
