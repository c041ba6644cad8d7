package io.tidemark.broker.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.broker.admission.AdmissionController.Permit;
import io.tidemark.broker.admission.MemoryBudget.Reservation;
import io.tidemark.query.Deadline;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AdmissionTest {
    private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();
    private long nowNanos;

    /** Completes reads at a fixed rate for the given time. */
    private void recordReads(
            ConcurrencyLimit limit, int readsPerSecond, long durationNanos, long latencyNanos, int concurrency) {
        for (long endNanos = nowNanos + durationNanos; nowNanos < endNanos; ) {
            nowNanos += SECOND_NANOS / readsPerSecond;
            limit.recordRead(nowNanos - latencyNanos, nowNanos, SECOND_NANOS, limit.getLimit(), concurrency);
        }
    }

    /** Applies Little's law for a saturated cluster, and returns the final latency. */
    private long saturateCluster(ConcurrencyLimit limit, int readsPerSecond) {
        return recordSaturatedReads(limit, readsPerSecond, 20 * readsPerSecond);
    }

    private long recordSaturatedReads(ConcurrencyLimit limit, int readsPerSecond, int readCount) {
        long latencyNanos = 0;
        for (int i = 0; i < readCount; i++) {
            latencyNanos = limit.getLimit() * SECOND_NANOS / readsPerSecond;
            recordReads(limit, readsPerSecond, 1, latencyNanos, limit.getLimit());
        }
        return latencyNanos;
    }

    @Test
    void limitFollowsTheCapacity() {
        ConcurrencyLimit limit = new ConcurrencyLimit(nowNanos);
        for (int readsPerSecond : List.of(2_000, 300, 20_000)) {
            assertThat((double) saturateCluster(limit, readsPerSecond) / ConcurrencyLimit.TARGET_LATENCY_NANOS)
                    .isBetween(0.9, 1.1);
        }
    }

    @Test
    void severeOverloadLowersTheLatencyTarget() {
        ConcurrencyLimit limit = new ConcurrencyLimit(nowNanos);
        saturateCluster(limit, 2_000);
        limit.setOverload(true, true, nowNanos);
        recordSaturatedReads(limit, 2_000, 2_000);

        assertThat(limit.getLimit()).isBetween(110, 125);
    }

    @Test
    void mildOverloadLowersTheLatencyTargetLess() {
        ConcurrencyLimit limit = new ConcurrencyLimit(nowNanos);
        saturateCluster(limit, 2_000);
        limit.setOverload(true, false, nowNanos);
        recordSaturatedReads(limit, 2_000, 2_000);

        assertThat(limit.getLimit()).isBetween(150, 165);
    }

    @Test
    void probeRaisesALimitThatTheLowerTargetHasSunk() {
        ConcurrencyLimit limit = new ConcurrencyLimit(nowNanos);
        limit.setOverload(true, true, nowNanos);
        long latencyNanos = Duration.ofMillis(80).toNanos();
        while (nowNanos < ConcurrencyLimit.PROBE_INTERVAL_NANOS - SECOND_NANOS) {
            recordReads(limit, 500, 1, latencyNanos, limit.getLimit());
        }
        assertThat(limit.getLimit()).isLessThan(30);

        while (nowNanos < ConcurrencyLimit.PROBE_INTERVAL_NANOS + 4 * SECOND_NANOS) {
            recordReads(limit, 500, 1, latencyNanos, limit.getLimit());
        }
        assertThat(limit.getLimit()).isGreaterThan(100);
    }

    @Test
    void loweredLimitRecoversAtLightLoad() {
        ConcurrencyLimit limit = new ConcurrencyLimit(nowNanos);
        int initialLimit = limit.getLimit();
        saturateCluster(limit, 100);
        assertThat(limit.getLimit()).isEqualTo(ConcurrencyLimit.MIN_LIMIT);

        recordReads(limit, 100, 2 * SECOND_NANOS, SECOND_NANOS / 100, 1);
        assertThat(limit.getLimit()).isGreaterThanOrEqualTo(initialLimit);
    }

    @Test
    void readsAfterAnOutageAreAdmittedBeforeTheirTimeout() {
        AdmissionController admission = new AdmissionController();
        List<Permit> permits = Stream.generate(() -> admission.acquirePermitAfterOutage(1, Deadline.startNow(10)))
                .limit(10)
                .toList();
        assertThat(admission.getRunningCount()).isEqualTo(10);
        permits.forEach(Permit::close);
        assertThat(admission.getRunningCount()).isZero();
    }

    @Test
    void onePauseKeepsTheLimit() {
        ConcurrencyLimit limit = new ConcurrencyLimit(nowNanos);
        saturateCluster(limit, 2_000);
        int settledLimit = limit.getLimit();

        recordReads(limit, 2_000, SECOND_NANOS / 4, SECOND_NANOS / 2, settledLimit);

        assertThat(limit.getLimit()).isEqualTo(settledLimit);
    }

    @Test
    void fixedWaitsWithinTheTargetDoNotLowerTheLimit() {
        ConcurrencyLimit limit = new ConcurrencyLimit(nowNanos);
        int initialLimit = limit.getLimit();

        recordReads(limit, 700, 10 * SECOND_NANOS, Duration.ofMillis(90).toNanos(), initialLimit);

        assertThat(limit.getLimit()).isGreaterThan(initialLimit);
    }

    @Test
    void slowReadsAtLowConcurrencyKeepTheLimit() {
        ConcurrencyLimit limit = new ConcurrencyLimit(nowNanos);
        int initialLimit = limit.getLimit();

        recordReads(limit, 4, 250 * SECOND_NANOS, SECOND_NANOS, 4);

        assertThat(limit.getLimit()).isEqualTo(initialLimit);
    }

    @Test
    void oneCollectionDoesNotTakeEveryPermit() {
        AdmissionController admission = new AdmissionController();
        for (int count = admission.getLimit(); count > 0; count--) {
            admission.acquirePermit(1, Deadline.startNow(1));
        }

        for (long collectionId = 2; collectionId < 18; collectionId++) {
            admission.acquirePermit(collectionId, Deadline.startNow(1));
        }

        assertThat(admission.getRunningCount()).isEqualTo(admission.getLimit() + 16);
        assertThatThrownBy(() -> admission.acquirePermit(18, Deadline.startNow(1)))
                .hasMessageContaining("at capacity");
    }

    @Test
    void severalCollectionsDoNotTakeEveryPermit() {
        AdmissionController admission = new AdmissionController();
        for (int count = admission.getLimit(); count > 0; count--) {
            admission.acquirePermit(count % 2, Deadline.startNow(1));
        }
        for (int count = 0; count < 8; count++) {
            admission.acquirePermit(2, Deadline.startNow(1));
        }

        assertThatThrownBy(() -> admission.acquirePermit(2, Deadline.startNow(1)))
                .hasMessageContaining("at capacity");
        for (int count = 0; count < 10; count++) {
            admission.acquirePermit(3, Deadline.startNow(1)).releaseEarly();
        }
    }

    @Test
    void queuesAtTheLimitAndRefusesAtTheTimeout() {
        AdmissionController admission = new AdmissionController();
        List<Permit> permits = Stream.generate(() -> admission.acquirePermit(1, Deadline.startNow(1)))
                .limit(admission.getLimit())
                .toList();
        assertThatThrownBy(() -> admission.acquirePermit(1, Deadline.startNow(5)))
                .hasMessageContaining("at capacity");
        CompletableFuture<Permit> queued = CompletableFuture.supplyAsync(
                () -> admission.acquirePermit(1, Deadline.startNow(600_000)), Thread::startVirtualThread);

        permits.getFirst().releaseEarly();

        queued.join().close();
        permits.forEach(Permit::close);
        assertThat(admission.getRunningCount()).isZero();
    }

    @Test
    void largeRequestsShareTheMemoryBudgetAndSmallOnesBypassIt() {
        MemoryBudget budget = new MemoryBudget(1 << 20, Duration.ZERO);
        try (Reservation waiting = budget.openReservation()) {
            try (Reservation oversized = budget.openReservation()) {
                oversized.reserveBytes(1600 << 10);
                waiting.reserveBytes(1 << 10);
                assertThatThrownBy(() -> waiting.reserveBytes(512 << 10)).hasMessageContaining("request memory");
            }
            waiting.reserveBytes(1 << 10);
        }
    }
}
