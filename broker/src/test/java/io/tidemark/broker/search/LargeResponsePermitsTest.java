package io.tidemark.broker.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.query.Deadline;
import io.tidemark.testsupport.Polling;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class LargeResponsePermitsTest {
    @Test
    void collectionsTakeTurns() throws InterruptedException {
        LargeResponsePermits permits = new LargeResponsePermits(448 << 20);
        Deadline deadline = Deadline.startNow(120_000);
        assertThat(permits.tryAcquire(1, deadline)).isTrue();
        List<Long> grantedIds = new CopyOnWriteArrayList<>();
        List<Thread> reads = new ArrayList<>();
        for (long collectionId : List.of(1L, 1L, 1L, 2L)) {
            Thread read = Thread.ofPlatform().start(() -> {
                if (permits.tryAcquire(collectionId, deadline)) {
                    grantedIds.add(collectionId);
                    permits.release(collectionId);
                }
            });
            reads.add(read);
            Polling.createPoller(Duration.ofSeconds(30), Duration.ofMillis(5))
                    .until(() -> read.getState() == Thread.State.TIMED_WAITING);
        }

        permits.release(1);
        for (Thread read : reads) {
            read.join();
        }
        assertThat(grantedIds).containsExactly(2L, 1L, 1L, 1L);
    }
}
