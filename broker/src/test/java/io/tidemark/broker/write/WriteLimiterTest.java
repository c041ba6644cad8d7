package io.tidemark.broker.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** All times are virtual. The log is a queue with a fixed delay and a fixed capacity. */
class WriteLimiterTest {
    private static final int CAPACITY_PER_MS = 10;
    private static final int COMMIT_DELAY_MS = 40;

    private final WriteLimiter limiter = new WriteLimiter(0);
    private final Queue<Long> startTimesMs = new ArrayDeque<>();
    private long nowMs;

    private record Outcome(int committedCount, int refusedCount, long maxLatencyMs) {}

    private Outcome offerWrites(int writesPerMs, int capacityPerMs, int durationMs) {
        int committedCount = 0;
        int refusedCount = 0;
        long maxLatencyMs = 0;
        for (long endMs = nowMs + durationMs; nowMs < endMs; nowMs++) {
            for (int count = 0; count < writesPerMs; count++) {
                try {
                    limiter.beginWrite();
                    startTimesMs.add(nowMs);
                } catch (TidemarkException e) {
                    assertThat(e.getCode()).isEqualTo(ErrorCode.OVERLOADED);
                    refusedCount++;
                }
            }
            for (int count = 0; count < capacityPerMs && hasCommittableWrite(); count++) {
                long startMs = startTimesMs.remove();
                limiter.endWrite(TimeUnit.MILLISECONDS.toNanos(startMs), TimeUnit.MILLISECONDS.toNanos(nowMs));
                maxLatencyMs = Math.max(maxLatencyMs, nowMs - startMs);
                committedCount++;
            }
        }
        return new Outcome(committedCount, refusedCount, maxLatencyMs);
    }

    private boolean hasCommittableWrite() {
        return !startTimesMs.isEmpty() && nowMs - startTimesMs.element() >= COMMIT_DELAY_MS;
    }

    @Test
    void overloadIsRefusedAtFullThroughputAndEndsWithTheLoad() {
        offerWrites(3 * CAPACITY_PER_MS, CAPACITY_PER_MS, 10_000);

        Outcome overload = offerWrites(3 * CAPACITY_PER_MS, CAPACITY_PER_MS, 5_000);
        offerWrites(CAPACITY_PER_MS / 2, CAPACITY_PER_MS, 1_000);

        assertThat(overload.committedCount()).isEqualTo(5_000 * CAPACITY_PER_MS);
        assertThat(overload.maxLatencyMs()).isLessThan(100);
        assertThat(offerWrites(CAPACITY_PER_MS, 0, 1_000).refusedCount()).isZero();
    }

    @Test
    void failoverCausesNoRefusal() {
        offerWrites(CAPACITY_PER_MS, CAPACITY_PER_MS, 2_000);

        Outcome outage = offerWrites(CAPACITY_PER_MS, 0, 1_500);
        Outcome recovery = offerWrites(CAPACITY_PER_MS, 10 * CAPACITY_PER_MS, 2_000);

        assertThat(outage.refusedCount() + recovery.refusedCount()).isZero();
    }
}
