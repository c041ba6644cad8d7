package io.tidemark.cli.backup;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.lucene.util.IOConsumer;

/** Runs blocking work on a bounded number of threads. */
public final class ParallelTasks {
    private ParallelTasks() {}

    /** Starts the items in order. The first failure interrupts the others, and is thrown once they have ended. */
    public static <T> void runForEach(List<T> items, int threadCount, IOConsumer<T> action)
            throws IOException, InterruptedException {
        try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
            CompletionService<T> completions = new ExecutorCompletionService<>(executor);
            try {
                for (T item : items) {
                    var _ = completions.submit(() -> {
                        action.accept(item);
                        return item;
                    });
                }
                for (int count = 0; count < items.size(); count++) {
                    completions.take().get();
                }
            } catch (ExecutionException failure) {
                Throwable cause = Objects.requireNonNull(failure.getCause());
                Throwables.throwIfInstanceOf(cause, IOException.class);
                Throwables.throwIfUnchecked(cause);
                throw new IllegalStateException(failure);
            } finally {
                executor.shutdownNow();
            }
        }
    }
}
