package io.tidemark.broker.admission;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.broker.admission.MemoryBudget.Reservation;
import io.tidemark.query.Deadline;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MemoryBudgetTest {
    private final MemoryBudget budget = new MemoryBudget(80 << 20, Duration.ofHours(1));

    @Test
    void largeRequestsShareTheMemoryBudgetAndSmallOnesBypassIt() {
        MemoryBudget small = new MemoryBudget(1 << 20, Duration.ZERO);
        try (Reservation waiting = small.openReservation()) {
            try (Reservation oversized = small.openReservation()) {
                oversized.reserveBytes(1600 << 10);
                waiting.reserveBytes(1 << 10);
                assertThatThrownBy(() -> waiting.reserveBytes(512 << 10)).hasMessageContaining("request memory");
            }
            waiting.reserveBytes(1 << 10);
        }
    }

    @Test
    void responsesThatFillTheCapacityTogetherAllComplete() {
        List<Reservation> responses =
                Stream.generate(() -> reserveMebibytes(10)).limit(7).toList();

        CompletableFuture.allOf(responses.stream()
                        .map(response -> CompletableFuture.runAsync(
                                () -> {
                                    try (response) {
                                        response.reserveBytes(30 << 20);
                                    }
                                },
                                Thread::startVirtualThread))
                        .toArray(CompletableFuture<?>[]::new))
                .join();
    }

    @Test
    void oneRequestAtATimeHasTheOverflowAndOthersWaitUntilTheirDeadline() {
        try (Reservation _ = reserveMebibytes(60)) {
            assertThatThrownBy(() -> budget.openReservation().reserveBytes(60 << 20, Deadline.startNow(1)))
                    .hasMessageContaining("request memory");
        }
        reserveMebibytes(60).close();
    }

    @Test
    void requestThatCanNeverFitIsRefusedAtOnce() {
        try (Reservation reservation = reserveMebibytes(130)) {
            assertThatThrownBy(() -> reservation.reserveBytes(1)).hasMessageContaining("needs over 136314880 bytes");
        }
    }

    private Reservation reserveMebibytes(int sizeMib) {
        Reservation reservation = budget.openReservation();
        reservation.reserveBytes((long) sizeMib << 20);
        return reservation;
    }
}
