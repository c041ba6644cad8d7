package io.tidemark.cli.importer;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Reads a pipe, and runs a task on the reading thread at a fixed interval, also while no bytes arrive. Not thread-safe. */
final class PollingInputStream extends InputStream {
    private final InputStream pipe;
    private final long intervalNanos;
    private final Runnable task;
    private final ExecutorService executor = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("pipe-reader").daemon().factory());
    private long nextRunNanos;

    /** @param task an exception that it throws ends the current read */
    PollingInputStream(InputStream pipe, Duration interval, Runnable task) {
        this.pipe = pipe;
        this.task = task;
        intervalNanos = interval.toNanos();
        nextRunNanos = System.nanoTime() + intervalNanos;
    }

    @Override
    public int read() throws IOException {
        byte[] value = new byte[1];
        return read(value, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(value[0]);
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
        Future<Integer> count = executor.submit(() -> pipe.read(bytes, offset, length));
        while (true) {
            if (System.nanoTime() - nextRunNanos >= 0) {
                task.run();
                nextRunNanos = System.nanoTime() + intervalNanos;
            }
            try {
                return count.get(nextRunNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
            } catch (TimeoutException _) {
                // The task is due.
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException();
            } catch (ExecutionException failure) {
                throw failure.getCause() instanceof IOException cause ? cause : new IOException(failure.getCause());
            }
        }
    }

    @Override
    public void close() throws IOException {
        executor.shutdown();
        pipe.close();
    }
}
