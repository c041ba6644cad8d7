package io.tidemark.reader.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class CollectionExecutorsTest {
    @Test
    void blockedTasksOfOneCollectionLeaveAPermitForAnother() {
        Semaphore gate = new Semaphore(0);
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            CollectionExecutors executors = new CollectionExecutors(threads, 2);
            try {
                for (int task = 0; task < 8; task++) {
                    executors.getExecutor(1).execute(gate::acquireUninterruptibly);
                }
                await().until(gate::hasQueuedThreads);

                assertThat(CompletableFuture.supplyAsync(gate::getQueueLength, executors.getExecutor(2)))
                        .succeedsWithin(Duration.ofMinutes(1))
                        .isEqualTo(1);
            } finally {
                gate.release(8);
            }
        }
    }
}
