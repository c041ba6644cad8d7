package io.tidemark.cli;

import com.google.common.base.Stopwatch;
import java.io.PrintWriter;
import java.util.Locale;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Prints a document count and its rate at intervals, until it is closed. */
final class ProgressReporter implements AutoCloseable {
    private static final int INTERVAL_SECONDS = 2;

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

    ProgressReporter(PrintWriter output, LongSupplier documentCount) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        var _ = timer.scheduleAtFixedRate(
                () -> {
                    long count = documentCount.getAsLong();
                    output.printf(
                            Locale.ROOT,
                            "%,d documents, %,.0f/s%n",
                            count,
                            count * 1e3 / stopwatch.elapsed().toMillis());
                },
                INTERVAL_SECONDS,
                INTERVAL_SECONDS,
                TimeUnit.SECONDS);
    }

    @Override
    public void close() {
        timer.close();
    }
}
