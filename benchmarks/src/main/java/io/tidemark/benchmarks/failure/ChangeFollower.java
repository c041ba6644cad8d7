package io.tidemark.benchmarks.failure;

import io.tidemark.benchmarks.goodput.ReferenceMirror;
import io.tidemark.benchmarks.replay.BoundedExecutor;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkClientException;
import java.time.Duration;

/**
 * Copies one collection's change feed to the mirror. The feed settles writes of unknown outcome, and a run outlasts {@code
 * log_retention}. Close it before {@link ReferenceMirror#applyRecordedWrites}.
 */
final class ChangeFollower implements AutoCloseable {
    private static final Duration READ_INTERVAL = Duration.ofSeconds(1);

    private final BoundedExecutor executor = new BoundedExecutor(1);
    private volatile boolean isClosed;

    /** @param ignoresRetryableErrors if false, any error that outlasts the retries of {@code client} fails {@link #close} */
    ChangeFollower(ReferenceMirror mirror, TidemarkClient client, String collection, boolean ignoresRetryableErrors) {
        executor.submitTask(() -> {
            while (!isClosed) {
                try {
                    mirror.copyChanges(collection, client.getStatus().watermarkTs());
                } catch (TidemarkClientException failure) {
                    if (!ignoresRetryableErrors || !failure.getError().retryable()) {
                        throw failure;
                    }
                }
                Testbed.waitFor(READ_INTERVAL);
            }
        });
    }

    @Override
    public void close() {
        isClosed = true;
        executor.close();
    }
}
