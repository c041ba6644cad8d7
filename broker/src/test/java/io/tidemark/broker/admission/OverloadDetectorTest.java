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
    void lossOfTheOtherBrokerIsNoSurge() {
        int repeatedReadCount = 300;
        simulateLoad(1, repeatedReadCount, 4);
        simulateLoad(300, 6, 4);
        simulateLoad(2_000, 6, 7);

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
    void shedsARecurringQueueEarlyForALimitedTime() {
        simulateLoad(4_000, 3, 2);
        simulateLoad(8_000, 3, 4);
        assertThat(detector.isOverloaded()).isFalse();
        simulateLoad(1_000, 3, 2);
        assertThat(detector.isOverloaded()).isTrue();

        simulateLoad(25_000, 3, 4);
        simulateLoad(1_000, 3, 2);
        assertThat(detector.isOverloaded()).isFalse();
    }

    @Test
    void writeBudgetFollowsTheAnsweredReadsAboveItsMinimum() {
        WriteBudget budget = new WriteBudget(nowNanos);
        assertThat(countAcceptedWrites(budget, 2_000, 0.125)).isCloseTo(8_000, withinPercentage(5));
        assertThat(countAcceptedWrites(budget, 2_000, 0.5)).isCloseTo(2_000, withinPercentage(5));
        assertThat(countAcceptedWrites(budget, 10, 0.99)).isBetween(490, 520);
    }

    @Test
    void writeBudgetDoublesEachSecondInWhichNoReadIsRefused() {
        WriteBudget budget = new WriteBudget(nowNanos);
        countAcceptedWrites(budget, 10, 0.5);
        assertThat(countAcceptedWrites(budget, 10, 0)).isBetween(700, 740);
        assertThat(countAcceptedWrites(budget, 10, 0)).isBetween(1_400, 1_480);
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

    /** Offers 10,000 writes over one second. */
    private int countAcceptedWrites(WriteBudget budget, double readsPerSecond, double refusalShare) {
        int acceptedCount = 0;
        for (int i = 0; i < 10_000; i++) {
            nowNanos += MILLISECOND_NANOS / 10;
            acceptedCount += budget.tryAcquireWrite(readsPerSecond, refusalShare, nowNanos) ? 1 : 0;
        }
        return acceptedCount;
    }
}
