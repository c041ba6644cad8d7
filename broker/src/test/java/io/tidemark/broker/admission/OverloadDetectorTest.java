package io.tidemark.broker.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OverloadDetectorTest {
    private static final long MILLISECOND_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final OverloadDetector detector = new OverloadDetector(0);
    private long nowNanos;
    private int queueLength;
    private int totalRefusalCount;

    /** Simulates a server that refuses its whole queue while the detector reports overload. */
    private void simulateLoad(int durationMs, int arrivalsPerMs, int capacityPerMs) {
        for (int ms = 0; ms < durationMs; ms++) {
            nowNanos += MILLISECOND_NANOS;
            IntStream.range(0, arrivalsPerMs).forEach(_ -> detector.recordArrival());
            queueLength += arrivalsPerMs;
            for (int count = 0; count < capacityPerMs && queueLength > 0; count++, queueLength--) {
                detector.recordCompletion();
            }
            detector.updateState(queueLength == 0, nowNanos);
            for (; detector.isOverloaded() && queueLength > 0; queueLength--, totalRefusalCount++) {
                detector.recordRefusal(nowNanos);
            }
        }
    }

    @BeforeEach
    void serveNormalLoad() {
        simulateLoad(5_000, 3, 4);
    }

    @Test
    void shedsASurgeAtOnceAndStopsWhenItEnds() {
        simulateLoad(200, 12, 4);
        assertThat(detector.isSevere()).isTrue();

        simulateLoad(2_000, 12, 4);
        assertThat(detector.getRefusalShare()).isBetween(0.6, 0.7);

        simulateLoad(1_000, 3, 4);
        assertThat(detector.isOverloaded()).isFalse();
        assertThat(detector.getRefusalShare()).isZero();
    }

    @Test
    void waitsOutAPauseASlowdownAndABurst() {
        simulateLoad(400, 3, 0);
        simulateLoad(2_000, 3, 4);
        simulateLoad(1_000, 3, 2);
        simulateLoad(2_000, 3, 4);
        simulateLoad(1, 2_000, 4);
        simulateLoad(3_000, 3, 4);

        assertThat(totalRefusalCount).isZero();
        assertThat(queueLength).isZero();
    }

    @Test
    void shedsAfterALastingLossOfCapacity() {
        simulateLoad(5_000, 3, 2);

        assertThat(detector.isOverloaded()).isTrue();
        assertThat(detector.isSevere()).isFalse();
    }

    @Test
    void doubledLoadIsNoSurge() {
        simulateLoad(300, 5, 4);
        simulateLoad(1_000, 5, 6);

        assertThat(totalRefusalCount).isZero();
    }

    @Test
    void shedsSoonerOnceAReadHasTimedOutInTheQueue() {
        simulateLoad(750, 3, 0);
        detector.recordRefusal(nowNanos);
        simulateLoad(1, 3, 0);

        assertThat(detector.isOverloaded()).isTrue();
    }

    @Test
    void writeBudgetFollowsTheAnsweredReadsAboveItsMinimum() {
        assertThat(countAcceptedWrites(10, 0)).isBetween(490, 520);
        assertThat(countAcceptedWrites(2_000, 0))
                .isCloseTo((int) (2_000 * WriteBudget.WRITES_PER_READ), withinPercentage(5));
    }

    @Test
    void writeBudgetGrowsWhileNoReadIsRefused() {
        assertThat(countAcceptedWrites(10, 2 * WriteBudget.DOUBLING_NANOS)).isBetween(1_950, 2_050);
    }

    @Test
    void overloadLastsWhileWritesAreRefused() {
        simulateLoad(500, 12, 4);
        for (int step = 0; step < 40; step++) {
            detector.recordWriteRefusal(nowNanos);
            simulateLoad(50, 12, 12);
        }
        assertThat(detector.isSevere()).isTrue();

        simulateLoad(200, 12, 12);
        assertThat(detector.isOverloaded()).isFalse();
    }

    private static int countAcceptedWrites(double readsPerSecond, long refusalAgeNanos) {
        WriteBudget budget = new WriteBudget(0);
        return (int) IntStream.range(0, 10_000)
                .filter(index ->
                        budget.tryAcquireWrite(readsPerSecond, refusalAgeNanos, index * MILLISECOND_NANOS / 10))
                .count();
    }
}
