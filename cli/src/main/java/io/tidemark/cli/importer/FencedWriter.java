package io.tidemark.cli.importer;

import io.tidemark.client.ApiError;
import io.tidemark.client.TidemarkClientException;
import io.tidemark.client.WriteRequest;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;

/**
 * Gives each write a commit deadline that is a fixed window above a timestamp that the cluster has reached. A later run
 * thus knows when no write of this one can commit, even if it waits in a paused broker. No local clock is involved.
 * Thread-safe.
 */
public final class FencedWriter {
    static final long COMMIT_WINDOW_MICROS = BatchWriter.WRITE_TIMEOUT_MS * 1_000L;

    private final ToLongFunction<WriteRequest> writeRequest;
    private final LongSupplier latestTsReader;
    private final AtomicLong observedTs = new AtomicLong();

    /** @param latestTsReader returns a timestamp at or above every one that the cluster has returned before the call */
    public FencedWriter(ToLongFunction<WriteRequest> writeRequest, LongSupplier latestTsReader) {
        this.writeRequest = writeRequest;
        this.latestTsReader = latestTsReader;
    }

    /** Blocks until the deadline of every write that any instance has sent before this call has passed. */
    static void waitForEarlierDeadlines(LongSupplier latestTsReader, BatchWriter.Sleeper sleeper) {
        long latestTs = latestTsReader.getAsLong();
        for (long deadlineTs = latestTs + COMMIT_WINDOW_MICROS;
                latestTs < deadlineTs;
                latestTs = latestTsReader.getAsLong()) {
            sleeper.sleepFor(Duration.of(deadlineTs - latestTs, ChronoUnit.MICROS));
        }
    }

    /** Returns the commit timestamp. */
    public long commitWrite(WriteRequest request) {
        if (observedTs.get() == 0) {
            refreshTimestamp();
        }
        for (boolean isRepeated = false; ; isRepeated = true) {
            try {
                long commitTs =
                        writeRequest.applyAsLong(request.withCommitDeadlineTs(observedTs.get() + COMMIT_WINDOW_MICROS));
                observedTs.accumulateAndGet(commitTs, Math::max);
                return commitTs;
            } catch (TidemarkClientException failure) {
                if (!failure.getCode().equals(ApiError.COMMIT_DEADLINE_PASSED)) {
                    throw failure;
                }
                if (isRepeated) {
                    throw createTransientRefusal(failure);
                }
                refreshTimestamp();
            }
        }
    }

    private void refreshTimestamp() {
        try {
            observedTs.accumulateAndGet(latestTsReader.getAsLong(), Math::max);
        } catch (TidemarkClientException failure) {
            throw failure.getError().retryable() ? createTransientRefusal(failure) : failure;
        }
    }

    private static TidemarkClientException createTransientRefusal(TidemarkClientException cause) {
        return new TidemarkClientException(
                cause.getHttpStatus(),
                new ApiError("unavailable", cause.getError().message(), true, null),
                cause);
    }
}
