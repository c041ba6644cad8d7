package io.tidemark.broker.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.TidemarkException;
import io.tidemark.broker.admission.MemoryBudget.Reservation;
import io.tidemark.query.Deadline;
import io.tidemark.testsupport.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MemoryBudgetTest {
    private MemoryBudget budget = new MemoryBudget(80 << 20, Duration.ofHours(1));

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

    @Test
    void manyRequestsOfOneCollectionLeaveMemoryForAnother() {
        fillBudget("tickets");

        try (Reservation response = openReservation("manuals")) {
            assertThatCode(() -> response.reserveBytes(10 << 20, Deadline.startNow(1)))
                    .doesNotThrowAnyException();
        }
    }

    @Test
    @ExpectedFailure(bug = "limits/k50_shared_response_memory", message = "the other collection's reservation")
    void oneCollectionLeavesMemoryForAnothersVeryLargeResponse() {
        fillBudget("tickets");
        openReservation("tickets").reserveBytesWithPermit(60 << 20, Deadline.startNow(1));

        assertThatCode(() -> openReservation("manuals").reserveBytes(60 << 20, Deadline.startNow(1)))
                .as("the other collection's reservation")
                .doesNotThrowAnyException();
    }

    @Test
    void singleAndBatchedUploadsLeaveMemoryForAnotherCollection() {
        fillBudget("tickets");
        // The share name of a batch in RequestDispatcher.
        var _ = openReservation("/v1/batch/tickets").tryReserveParsedBytes(8 << 20);

        assertThatCode(() -> openReservation("manuals").reserveBytes(10 << 20, Deadline.startNow(1)))
                .as("the other collection's reservation")
                .doesNotThrowAnyException();
    }

    @Test
    void bothSharesOfACollectionGetMemoryAndLeaveAQuarterTogether() {
        List<String> shareNames = List.of("tickets", "/v1/batch/tickets");
        for (List<String> order : List.of(shareNames, shareNames.reversed())) {
            budget = new MemoryBudget(80 << 20, Duration.ZERO);
            fillBudget(order.getFirst());

            assertThat(openReservation(order.getLast()).tryReserveParsedBytes(4 << 20))
                    .isTrue();
            assertThat(openReservation(order.getLast()).tryReserveParsedBytes(1 << 20))
                    .isFalse();
            assertThat(openReservation("manuals").tryReserveParsedBytes(10 << 20))
                    .isTrue();
        }
    }

    @Test
    void largeBudgetKeepsAnOverflowForAnotherCollection() {
        budget = new MemoryBudget(320 << 20, Duration.ZERO);
        Consumer<String> largestResponse =
                name -> openReservation(name).reserveBytesWithPermit(160 << 20, Deadline.startNow(1));
        fillBudget("tickets");
        largestResponse.accept("tickets");

        assertThatThrownBy(() -> largestResponse.accept("tickets")).hasMessageContaining("request memory");
        assertThatThrownBy(() -> largestResponse.accept("/v1/batch/tickets")).hasMessageContaining("request memory");
        assertThatCode(() -> largestResponse.accept("manuals")).doesNotThrowAnyException();
        assertThatThrownBy(() -> largestResponse.accept("orders")).hasMessageContaining("request memory");
    }

    @Test
    void reservationsNeverExceedTwiceTheCapacity() {
        for (long capacityBytes : new long[] {80 << 20, 320 << 20, 2L << 30}) {
            budget = new MemoryBudget(capacityBytes, Duration.ZERO);
            AtomicLong totalBytes = new AtomicLong();
            for (String name : List.of("tickets", "manuals", "orders")) {
                Reservation reservation = openReservation(name);
                assertThatThrownBy(() -> {
                            while (true) {
                                reservation.reserveBytesWithPermit(1 << 20, Deadline.startNow(1));
                                totalBytes.addAndGet(1 << 20);
                            }
                        })
                        .isInstanceOf(TidemarkException.class);
            }
            assertThat(totalBytes.get()).isBetween(capacityBytes, 2 * capacityBytes);
        }
    }

    @Test
    void onlyResponseOfACollectionGrowsWhileOthersHoldTheCapacity() {
        try (Reservation response = openReservation("manuals")) {
            response.reserveBytes(1 << 20);
            fillBudget("tickets");

            assertThatCode(() -> response.reserveBytes(40 << 20, Deadline.startNow(1)))
                    .doesNotThrowAnyException();
        }
    }

    @Test
    void smallResponsesAreCountedAndLeaveMemoryForAnotherCollection() {
        assertThatThrownBy(() -> IntStream.range(0, 1_100)
                        .forEach(_ -> openReservation("tickets").reserveBytes(100 << 10, Deadline.startNow(1))))
                .hasMessageContaining("request memory");

        assertThatCode(() -> openReservation("manuals").reserveBytes(100 << 10, Deadline.startNow(1)))
                .doesNotThrowAnyException();
    }

    @Test
    void requestDoesNotWaitWithMoreAllocatedBytesThanWaitersMayHold() {
        fillBudget("tickets");

        assertThatThrownBy(() -> openReservation("tickets").reserveAllocatedBytes(21 << 20))
                .hasMessageContaining("request memory");
    }

    @Test
    void shrinkingReservationReturnsTheOverflow() {
        reserveMebibytes(60).releaseBytes(59 << 20);

        assertThatCode(() -> budget.openReservation().reserveBytes(60 << 20, Deadline.startNow(1)))
                .doesNotThrowAnyException();
    }

    @Test
    void renamedReservationLeavesItsFirstShare() {
        Reservation batch = openReservation("/v1/batch");
        batch.reserveBytes(5 << 20);
        assertThat(batch.tryTransferToCollection("tickets")).isTrue();
        fillBudget("tickets");

        assertThatCode(() -> openReservation("/v1/batch").reserveBytes(10 << 20, Deadline.startNow(1)))
                .doesNotThrowAnyException();
    }

    @Test
    void transfersLeaveMemoryForAnotherCollection() {
        for (int sizeBytes : new int[] {1 << 20, 100 << 10, 8 << 10}) {
            Reservation batch;
            do {
                batch = openReservation("/v1/batch");
                assertThat(batch.tryReserveParsedBytes(sizeBytes)).isTrue();
            } while (batch.tryTransferToCollection("tickets"));
            batch.close();
        }

        assertThat(openReservation("manuals").tryReserveParsedBytes(10 << 20)).isTrue();
    }

    @Test
    void holderOfAPermitDoesNotWaitForTheRequestsThatNeedIt() {
        fillBudget("tickets");

        assertThatCode(() -> openReservation("tickets").reserveBytesWithPermit(2 << 20, Deadline.startNow(1)))
                .doesNotThrowAnyException();
    }

    private void fillBudget(String collectionName) {
        long admittedCount = Stream.generate(() -> openReservation(collectionName))
                .takeWhile(reservation -> reservation.tryReserveParsedBytes(1 << 20))
                .count();
        assertThat(admittedCount).isGreaterThan(50);
    }

    private Reservation openReservation(String collectionName) {
        Reservation reservation = budget.openReservation();
        reservation.setCollectionName(collectionName);
        return reservation;
    }

    private Reservation reserveMebibytes(int sizeMib) {
        Reservation reservation = budget.openReservation();
        reservation.reserveBytes((long) sizeMib << 20);
        return reservation;
    }
}
