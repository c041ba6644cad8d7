package io.tidemark.broker.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.query.Deadline;
import io.tidemark.testsupport.Polling;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class LargeResponsePermitsTest {
    private final LargeResponsePermits permits = new LargeResponsePermits(448 << 20);
    private final Deadline deadline = Deadline.startNow(120_000);
    private final ResponseSizeLimit firstLimit = new ResponseSizeLimit(permits, 1);

    @Test
    void onlyOtherCollectionsRunBetweenTheRoundsOfARead() {
        firstLimit.removeLimit(deadline);
        firstLimit.restoreLimit();

        assertThatThrownBy(() -> new ResponseSizeLimit(permits, 1).removeLimit(Deadline.startNow(1)))
                .hasMessageContaining("Other reads of large documents");
        assertThatCode(() -> new ResponseSizeLimit(permits, 2).removeLimit(deadline))
                .doesNotThrowAnyException();
    }

    @Test
    void collectionsTakeTurns() throws InterruptedException {
        firstLimit.removeLimit(deadline);
        List<Long> grantedIds = new CopyOnWriteArrayList<>();
        List<Thread> reads = new ArrayList<>();
        for (long collectionId : List.of(1L, 1L, 1L, 2L)) {
            Thread read = Thread.ofPlatform().start(() -> {
                ResponseSizeLimit limit = new ResponseSizeLimit(permits, collectionId);
                limit.removeLimit(deadline);
                grantedIds.add(collectionId);
                limit.releasePermits();
            });
            reads.add(read);
            Polling.createPoller(Duration.ofSeconds(30), Duration.ofMillis(5))
                    .until(() -> read.getState() == Thread.State.TIMED_WAITING);
        }

        firstLimit.releasePermits();
        for (Thread read : reads) {
            read.join();
        }
        assertThat(grantedIds).containsExactly(2L, 1L, 1L, 1L);
    }
}
