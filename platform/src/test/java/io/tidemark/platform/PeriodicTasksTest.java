package io.tidemark.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class PeriodicTasksTest {
    @Test
    void continuesAfterAnExceptionAndReportsAnError() {
        CompletableFuture<Throwable> uncaught = new CompletableFuture<>();
        AtomicInteger runCount = new AtomicInteger();
        Error error = new OutOfMemoryError("Cannot reserve direct buffer memory");
        try (ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform()
                .uncaughtExceptionHandler((_, failure) -> uncaught.complete(failure))
                .factory())) {
            PeriodicTasks.scheduleTask(executor, 0, 1, () -> {
                if (runCount.incrementAndGet() == 1) {
                    throw new IllegalStateException("The first run fails");
                }
                throw error;
            });

            assertThat(uncaught).succeedsWithin(Duration.ofSeconds(20)).isSameAs(error);
        }
    }
}
