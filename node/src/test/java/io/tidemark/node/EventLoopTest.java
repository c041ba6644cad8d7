package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class EventLoopTest {
    @Test
    void onlyAnErrorReachesTheUncaughtExceptionHandler() {
        Error error = new OutOfMemoryError("Cannot reserve direct buffer memory");
        List<Throwable> uncaught = new ArrayList<>();
        try (EventLoop loop = new EventLoop("test")) {
            loop.submitTask(
                    () -> Thread.currentThread().setUncaughtExceptionHandler((_, failure) -> uncaught.add(failure)));
            loop.submitTask(() -> {
                throw new IllegalStateException("logged");
            });
            loop.submitTask(() -> {
                throw error;
            });
        }

        assertThat(uncaught).containsExactly(error);
    }
}
