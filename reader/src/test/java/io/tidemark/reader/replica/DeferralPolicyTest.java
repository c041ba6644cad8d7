package io.tidemark.reader.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DeferralPolicyTest {
    private static final long LONG_LAG_MICROS = 600_000;

    @Test
    void workIsBoundedOverAllCollections() {
        assertThat(DeferralPolicy.selectCollections(createWork(100, 900_000), 0))
                .hasSize(97);
    }

    @Test
    void fullBatchIsDeferredOnlyWhileTheFeedLags() {
        Map<Long, Long> work = Map.of(1L, 2_500_000L, 2L, 100_000L);

        assertThat(DeferralPolicy.selectCollections(work, 0)).isEmpty();
        assertThat(DeferralPolicy.selectCollections(work, LONG_LAG_MICROS)).containsExactly(1L);
    }

    @Test
    void restOfASlowBatchIsDeferred() {
        AtomicLong nowNanos = new AtomicLong();
        Stopwatch batchTime = Stopwatch.createStarted(new Ticker() {
            @Override
            public long read() {
                return nowNanos.get();
            }
        });
        Set<Long> deferredIds = DeferralPolicy.createSelectionView(Map.of(1L, 2_500_000L, 2L, 100L), 0, batchTime);
        assertThat(deferredIds).isEmpty();

        nowNanos.set(200_000_000);
        assertThat(deferredIds).containsExactly(1L);
    }

    @Test
    void smallWritesOfManyCollectionsAreNeverDeferred() {
        assertThat(DeferralPolicy.selectCollections(createWork(4096, 1000), LONG_LAG_MICROS))
                .isEmpty();
    }

    private static Map<Long, Long> createWork(int collectionCount, long workBytes) {
        return LongStream.range(0, collectionCount).boxed().collect(Collectors.toMap(id -> id, _ -> workBytes));
    }
}
