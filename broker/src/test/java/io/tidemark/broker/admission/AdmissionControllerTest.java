package io.tidemark.broker.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.broker.admission.AdmissionController.Permit;
import io.tidemark.query.Deadline;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AdmissionControllerTest {
    @Test
    void blocksAtTheLimitAndRefusesBeforeTheTimeout() {
        AdmissionController admission = new AdmissionController(() -> 0);
        ReadClass readClass = new ReadClass(1, true, true);
        List<Permit> permits = Stream.generate(() -> admission.acquirePermit(readClass, Deadline.startNow(1), 0))
                .limit(ReadQueue.MIN_CLASS_LIMIT)
                .toList();

        assertThatThrownBy(() -> admission.acquirePermit(readClass, Deadline.startNow(5), 0))
                .hasMessageContaining("at capacity");
        admission
                .acquirePermit(new ReadClass(1, false, true), Deadline.startNow(1), 0)
                .close();
        admission
                .acquirePermit(new ReadClass(2, true, true), Deadline.startNow(1), 0)
                .close();

        CompletableFuture<Permit> queued = CompletableFuture.supplyAsync(
                () -> admission.acquirePermit(readClass, Deadline.startNow(600_000), 0), Thread::startVirtualThread);
        while (admission.getWaitingCount() == 0) {
            assertThat(queued).isNotDone();
            Thread.onSpinWait();
        }
        assertThat(admission.getLimit()).isEqualTo(ReadQueue.MIN_CLASS_LIMIT);
        permits.forEach(Permit::close);
        queued.join().close();
        assertThat(admission.getRunningCount()).isZero();
    }
}
