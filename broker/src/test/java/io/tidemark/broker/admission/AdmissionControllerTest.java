package io.tidemark.broker.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.broker.admission.AdmissionController.Permit;
import io.tidemark.query.Deadline;
import io.tidemark.query.QueueDelay;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AdmissionControllerTest {
    @Test
    void blocksAtTheLimitAndRefusesBeforeTheTimeout() {
        AdmissionController admission = new AdmissionController();
        List<Permit> permits = Stream.generate(() -> admission.acquirePermit(1, Deadline.startNow(1)))
                .limit(2)
                .toList();
        permits.getFirst().getDelays().recordCollectionDelay(10 * QueueDelay.TARGET_NANOS);
        permits.getFirst().close();
        assertThat(admission.getLimit()).isEqualTo(ReadQueue.MIN_COLLECTION_WINDOW);
        while (admission.getRunningCount() < admission.getLimit()) {
            admission.acquirePermit(1, Deadline.startNow(1));
        }

        assertThatThrownBy(() -> admission.acquirePermit(1, Deadline.startNow(5)))
                .hasMessageContaining("at capacity");
        admission.acquirePermit(2, Deadline.startNow(1)).close();

        CompletableFuture<Permit> queued = CompletableFuture.supplyAsync(
                () -> admission.acquirePermit(1, Deadline.startNow(600_000)), Thread::startVirtualThread);
        while (admission.getWaitingCount() == 0) {
            assertThat(queued).isNotDone();
            Thread.onSpinWait();
        }
        permits.forEach(Permit::close);
        queued.join().close();
        assertThat(admission.getRunningCount()).isEqualTo(ReadQueue.MIN_COLLECTION_WINDOW - 1);
    }
}
