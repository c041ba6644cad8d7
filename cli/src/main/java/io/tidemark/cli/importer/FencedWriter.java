package io.tidemark.cli.importer;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.client.ApiError;
import io.tidemark.client.ChangesResponse;
import io.tidemark.client.TidemarkClientException;
import io.tidemark.client.WriteRequest;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;

/**
 * Keeps a write of a stopped run, which may wait in a paused broker, from committing after a write of a later run.
 *
 * <p>A lease is an empty write, and each write's commit deadline is a fixed window above a lease's commit timestamp. The change
 * feed thus shows a later run every deadline that it must wait for. No deadline uses a local clock. Thread-safe.
 */
public final class FencedWriter {
    static final long COMMIT_WINDOW_MICROS = BatchWriter.WRITE_TIMEOUT_MS * 1_000L;

    private static final long RENEWAL_INTERVAL_MICROS = 2_000_000;
    private static final WriteRequest LEASE_REQUEST =
            new WriteRequest(List.of(), List.of(), BatchWriter.WRITE_TIMEOUT_MS);
    /** A delete of this prefix and a lease's timestamp releases that lease. */
    private static final String LEASE_ID_PREFIX = "_tidemark_import_lease_";

    private final ToLongFunction<WriteRequest> writeRequest;
    private final LongSupplier latestTsReader;
    private final LongFunction<ChangesResponse> changesReader;
    private final BatchWriter.Sleeper sleeper;
    private final Duration leaseSearchTimeout;
    private final NavigableSet<Long> leaseTimestamps = new TreeSet<>();
    private final AtomicLong lastCommitTs = new AtomicLong();
    private boolean hasCheckedEarlierLeases;

    /**
     * @param latestTsReader returns a timestamp at or above every one that the cluster has returned before the call
     * @param changesReader returns the page of the collection's changes after a timestamp
     */
    public FencedWriter(
            ToLongFunction<WriteRequest> writeRequest,
            LongSupplier latestTsReader,
            LongFunction<ChangesResponse> changesReader,
            BatchWriter.Sleeper sleeper) {
        this(
                writeRequest,
                latestTsReader,
                changesReader,
                sleeper,
                Duration.of(COMMIT_WINDOW_MICROS, ChronoUnit.MICROS));
    }

    FencedWriter(
            ToLongFunction<WriteRequest> writeRequest,
            LongSupplier latestTsReader,
            LongFunction<ChangesResponse> changesReader,
            BatchWriter.Sleeper sleeper,
            Duration leaseSearchTimeout) {
        this.leaseSearchTimeout = leaseSearchTimeout;
        this.writeRequest = writeRequest;
        this.latestTsReader = latestTsReader;
        this.changesReader = changesReader;
        this.sleeper = sleeper;
    }

    /** Blocks until the deadline of every write that any instance has sent before this call has passed. */
    static void waitForEarlierDeadlines(LongSupplier latestTsReader, BatchWriter.Sleeper sleeper) {
        waitForTimestamp(latestTsReader.getAsLong() + COMMIT_WINDOW_MICROS, latestTsReader, sleeper);
    }

    private static void waitForTimestamp(long deadlineTs, LongSupplier latestTsReader, BatchWriter.Sleeper sleeper) {
        for (long latestTs = latestTsReader.getAsLong(); latestTs < deadlineTs; latestTs = latestTsReader.getAsLong()) {
            sleeper.sleepFor(Duration.of(deadlineTs - latestTs, ChronoUnit.MICROS));
        }
    }

    /** Returns the commit timestamp. */
    public long commitWrite(WriteRequest request) {
        long minLeaseTs = lastCommitTs.get() - RENEWAL_INTERVAL_MICROS;
        for (boolean isRepeated = false; ; isRepeated = true) {
            long leaseTs = acquireLease(minLeaseTs);
            try {
                long commitTs = writeRequest.applyAsLong(request.withCommitDeadlineTs(leaseTs + COMMIT_WINDOW_MICROS));
                lastCommitTs.accumulateAndGet(commitTs, Math::max);
                return commitTs;
            } catch (TidemarkClientException failure) {
                if (!failure.getCode().equals(ApiError.COMMIT_DEADLINE_PASSED)) {
                    throw failure;
                }
                if (isRepeated) {
                    throw createTransientRefusal(failure);
                }
                minLeaseTs = leaseTs + COMMIT_WINDOW_MICROS;
            }
        }
    }

    /** Lets the next run start without a wait. No write of this instance may still be able to commit. */
    public synchronized void releaseLeases() {
        List<String> ids = leaseTimestamps.stream()
                .map(leaseTs -> LEASE_ID_PREFIX + leaseTs)
                .toList();
        leaseTimestamps.clear();
        if (!ids.isEmpty()) {
            try {
                var _ = writeRequest.applyAsLong(WriteRequest.ofDeletes(ids));
            } catch (TidemarkClientException _) {
                // The leases expire after COMMIT_WINDOW_MICROS.
            }
        }
    }

    /** Returns the timestamp of the latest lease, which is a new one if the previous one is below {@code minLeaseTs}. */
    private synchronized long acquireLease(long minLeaseTs) {
        try {
            if (!hasCheckedEarlierLeases) {
                waitForEarlierLeases();
                hasCheckedEarlierLeases = true;
            }
            if (leaseTimestamps.isEmpty() || leaseTimestamps.last() < minLeaseTs) {
                long leaseTs = writeRequest.applyAsLong(LEASE_REQUEST);
                leaseTimestamps.add(leaseTs);
                leaseTimestamps.headSet(leaseTs - COMMIT_WINDOW_MICROS).clear();
            }
            return leaseTimestamps.last();
        } catch (TidemarkClientException failure) {
            // A lease that commits late changes no document, so commit_unknown is transient too.
            boolean isTransient = failure.getError().commitDeadlineTs() != null
                    || (failure.getError().retryable() && !(hasCheckedEarlierLeases && failure.isOutcomeUnknown()));
            throw isTransient ? createTransientRefusal(failure) : failure;
        }
    }

    private void waitForEarlierLeases() {
        long latestTs = latestTsReader.getAsLong();
        findLeaseWithinWindow(latestTs)
                .ifPresent(leaseTs -> waitForTimestamp(leaseTs + COMMIT_WINDOW_MICROS, latestTsReader, sleeper));
    }

    /** Returns {@code latestTs} if reading the change feed takes longer than the wait that it can avoid. */
    private Optional<Long> findLeaseWithinWindow(long latestTs) {
        FutureTask<Optional<Long>> search = new FutureTask<>(() -> findLastUnreleasedLease(latestTs));
        Thread.startVirtualThread(search);
        try {
            return Uninterruptibles.getUninterruptibly(search, leaseSearchTimeout);
        } catch (TimeoutException _) {
            search.cancel(true);
            return Optional.of(latestTs);
        } catch (ExecutionException failure) {
            throw failure.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(failure);
        }
    }

    /** Returns {@code latestTs} if a drop or a restart hides a part of the window before it. */
    private Optional<Long> findLastUnreleasedLease(long latestTs) {
        Map<String, Long> timestampsById = new HashMap<>();
        try {
            for (long afterTs = Math.max(0, latestTs - COMMIT_WINDOW_MICROS); afterTs < latestTs; ) {
                ChangesResponse page = changesReader.apply(afterTs);
                for (ChangesResponse.Change change : page.changes()) {
                    if (change.upserts().isEmpty()
                            && change.deletes().isEmpty()
                            && change.request().patches().isEmpty()) {
                        timestampsById.put(LEASE_ID_PREFIX + change.commitTs(), change.commitTs());
                    }
                    change.deletes().forEach(timestampsById::remove);
                }
                afterTs = page.throughTs();
            }
        } catch (TidemarkClientException failure) {
            if (!failure.getCode().equals("snapshot_expired")) {
                throw failure;
            }
            return Optional.of(latestTs);
        }
        return timestampsById.values().stream().max(Long::compare);
    }

    private static TidemarkClientException createTransientRefusal(TidemarkClientException cause) {
        return new TidemarkClientException(
                cause.getHttpStatus(),
                new ApiError("unavailable", cause.getError().message(), true, null),
                cause);
    }
}
