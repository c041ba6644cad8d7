package io.tidemark.benchmarks.peer;

import io.tidemark.client.TidemarkClientException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Joins concurrent writes into one request. The first writer of a batch waits for others, then sends it. */
final class WriteBatcher {
    private static final int MAX_IN_FLIGHT_COUNT = 8;

    private record Batch(List<PeerDatabase.Change> changes, CompletableFuture<Long> commitTs) {}

    private final ToLongFunction<List<PeerDatabase.Change>> sender;
    private final Duration delay;
    private final Semaphore permits = new Semaphore(MAX_IN_FLIGHT_COUNT);
    private @Nullable Batch openBatch;

    /** @param sender must bound its own wait */
    WriteBatcher(ToLongFunction<List<PeerDatabase.Change>> sender, Duration delay) {
        this.sender = sender;
        this.delay = delay;
    }

    long writeChanges(List<PeerDatabase.Change> changes) {
        Batch batch;
        boolean isFirst;
        synchronized (this) {
            isFirst = openBatch == null;
            if (openBatch == null) {
                openBatch = new Batch(new ArrayList<>(), new CompletableFuture<>());
            }
            batch = openBatch;
            batch.changes().addAll(changes);
        }
        if (isFirst) {
            sendBatch(batch);
        }
        try {
            return batch.commitTs().join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof TidemarkClientException refusal ? refusal : e;
        }
    }

    private void sendBatch(Batch batch) {
        LockSupport.parkNanos(delay.toNanos());
        permits.acquireUninterruptibly();
        synchronized (this) {
            openBatch = null;
        }
        try {
            batch.commitTs().complete(sender.applyAsLong(batch.changes()));
        } catch (RuntimeException e) {
            batch.commitTs().completeExceptionally(e);
        } finally {
            permits.release();
        }
    }
}
