package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ThrottledTaskTest {
    @Test
    void requestsWithinOneIntervalCauseOneRun() {
        AtomicInteger runCount = new AtomicInteger();
        try (EventLoop loop = new EventLoop("test")) {
            ThrottledTask task = new ThrottledTask(loop, runCount::incrementAndGet, TimeUnit.HOURS.toMicros(1));
            for (int index = 0; index < 1000; index++) {
                task.requestRun();
            }
        }
        assertThat(runCount).hasValue(1);
    }

    @Test
    void requestDuringARunCausesAnother() throws InterruptedException {
        Semaphore starts = new Semaphore(0);
        CompletableFuture<Boolean> release = new CompletableFuture<>();
        try (EventLoop loop = new EventLoop("test")) {
            ThrottledTask task = new ThrottledTask(
                    loop,
                    () -> {
                        starts.release();
                        release.join();
                    },
                    1_000);
            task.requestRun();
            starts.acquire();
            task.requestRun();
            release.complete(true);
            assertThat(starts.tryAcquire(1, TimeUnit.MINUTES)).isTrue();
        }
    }
}
