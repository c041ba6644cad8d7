package io.tidemark.broker.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.broker.admission.AdmissionController.Permit;
import io.tidemark.broker.admission.MemoryBudget.Reservation;
import io.tidemark.broker.fanout.Deadline;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AdmissionTest {
    @Test
    void limitConvergesToTheTargetLatency() {
        for (int readsPerSecond : List.of(300, 2_000, 20_000)) {
            ConcurrencyLimit limit = new ConcurrencyLimit();
            long latencyNanos = 0;
            for (int i = 0; i < 100_000; i++) {
                // Little's law for a saturated cluster.
                latencyNanos = limit.getLimit() * 1_000_000_000L / readsPerSecond;
                limit.recordLatency(latencyNanos, limit.getLimit());
            }

            assertThat((double) latencyNanos / ConcurrencyLimit.TARGET_LATENCY_NANOS)
                    .isBetween(0.8, 1.2);
        }
    }

    @Test
    void slowReadsAtLowConcurrencyKeepTheLimit() {
        ConcurrencyLimit limit = new ConcurrencyLimit();
        int initialLimit = limit.getLimit();

        for (int i = 0; i < 1_000; i++) {
            limit.recordLatency(Duration.ofSeconds(1).toNanos(), 4);
        }

        assertThat(limit.getLimit()).isEqualTo(initialLimit);
    }

    @Test
    void queuesAtTheLimitAndRefusesAtTheTimeout() {
        AdmissionController admission = new AdmissionController();
        List<Permit> permits = Stream.generate(() -> admission.acquirePermit(Deadline.startNow(1)))
                .limit(admission.getLimit())
                .toList();
        assertThatThrownBy(() -> admission.acquirePermit(Deadline.startNow(5))).hasMessageContaining("at capacity");
        CompletableFuture<Permit> queued = CompletableFuture.supplyAsync(
                () -> admission.acquirePermit(Deadline.startNow(600_000)), Thread::startVirtualThread);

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
                oversized.reserveBytes(8 << 20);
                waiting.reserveBytes(1 << 10);
                assertThatThrownBy(() -> waiting.reserveBytes(512 << 10)).hasMessageContaining("request memory");
            }
            waiting.reserveBytes(1 << 10);
        }
    }
}
