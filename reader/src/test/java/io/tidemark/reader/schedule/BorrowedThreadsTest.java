package io.tidemark.reader.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Phaser;
import org.junit.jupiter.api.Test;

class BorrowedThreadsTest {
    @Test
    void theWorkerRunsEachTaskOnceIfTheHelpersStartLate() {
        List<Runnable> lateHelpers = new ArrayList<>();
        List<Integer> indexes = new ArrayList<>();

        new BorrowedThreads(lateHelpers::add, 3).runTasks(4, indexes::add);
        lateHelpers.forEach(Runnable::run);

        assertThat(lateHelpers).hasSize(2);
        assertThat(indexes).containsExactly(0, 1, 2, 3);
    }

    @Test
    void aHelpersFailureReachesTheWorker() {
        Thread worker = Thread.currentThread();
        Phaser allStarted = new Phaser(3);
        BorrowedThreads threads = new BorrowedThreads(Thread::startVirtualThread, 3);

        assertThatThrownBy(() -> threads.runTasks(3, _ -> {
                    allStarted.arriveAndAwaitAdvance();
                    if (!Thread.currentThread().equals(worker)) {
                        throw new IllegalStateException("injected");
                    }
                }))
                .hasMessage("injected");
    }
}
