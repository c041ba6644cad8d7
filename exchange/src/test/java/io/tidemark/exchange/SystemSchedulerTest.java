package io.tidemark.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SystemSchedulerTest {
    @Test
    void errorOfATaskReachesTheUncaughtExceptionHandler() {
        Error error = new OutOfMemoryError("Direct buffer memory");
        CompletableFuture<Throwable> uncaught = new CompletableFuture<>();
        try (SystemScheduler scheduler = new SystemScheduler()) {
            scheduler.scheduleTask(
                    () -> {
                        Thread.currentThread().setUncaughtExceptionHandler((_, failure) -> uncaught.complete(failure));
                        throw error;
                    },
                    0);

            assertThat(uncaught).succeedsWithin(Duration.ofSeconds(20)).isSameAs(error);
        }
    }
}
