package io.tidemark.broker.search;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.Stage;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.ReaderLoad;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.query.batch.BatchScope;
import io.tidemark.query.merge.ResultMerger;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** A query that a read has sent. Confined to the read's thread. */
final class PendingQuery {
    private static final long CONGESTION_BACKOFF_NANOS = 10_000_000;

    /** A repeated query that takes longer may be waiting for a stalled reader. */
    private static final Duration PERMIT_SUSPENSION_DELAY = Duration.ofMillis(250);

    private final SnapshotRead read;
    private final BatchScope scope;
    private final ReaderRequest request;
    private final CompletableFuture<List<ReaderResponse>> parts;
    private final long startNanos = System.nanoTime();
    private final ReaderLoad earlierLoad;
    private volatile long arrivalNanos;

    PendingQuery(SnapshotRead read, BatchScope scope, ReaderRequest request) {
        this.read = read;
        this.scope = scope;
        this.request = request;
        earlierLoad = read.getPermit().getLoad();
        parts = submitQuery(request);
    }

    private CompletableFuture<List<ReaderResponse>> submitQuery(ReaderRequest sent) {
        CompletableFuture<List<ReaderResponse>> future = new CompletableFuture<>();
        read.submitQuery(scope, sent, results -> {
            arrivalNanos = System.nanoTime();
            future.complete(results);
        });
        return future;
    }

    /** Blocks as {@link #awaitResult} does, and returns true if that would repeat the query with a permit. */
    boolean needsPermit() {
        return hasFailed(parts.join().getFirst(), ErrorCode.PAYLOAD_TOO_LARGE);
    }

    /** Blocks for the merged result of all partitions, at most until the read's deadline, and throws its failure. */
    ReaderResponse awaitResult() {
        ReaderResponse result = mergeParts(parts.join());
        read.getPermit().recordLoad(result.getLoad(), earlierLoad);
        read.getStageListener().recordDuration(getStage(), arrivalNanos - startNanos);
        read.checkFreshness(scope);
        if (hasFailed(result, ErrorCode.PAYLOAD_TOO_LARGE)) {
            result = awaitLargeResult();
        }
        if (hasFailed(result, ErrorCode.SNAPSHOT_EXPIRED) && !read.isSnapshotExact()) {
            throw new TidemarkException(
                    ErrorCode.UNAVAILABLE,
                    "The snapshot that this broker selected has ended, so retry: "
                            + result.getFailure().getMessage());
        }
        if (result.hasFailure()) {
            throw read.addOutages(new TidemarkException(
                    ErrorCode.parseWireName(result.getFailure().getCode()),
                    result.getFailure().getMessage()));
        }
        return result;
    }

    private ReaderResponse mergeParts(List<ReaderResponse> results) {
        return results.size() == 1
                ? results.getFirst()
                : read.processFacets(results, () -> ResultMerger.mergeResults(results));
    }

    private Stage getStage() {
        return switch (request.getKindCase()) {
            case KEYWORD -> request.getIsProbe() ? Stage.PROBE : Stage.KEYWORD;
            case VECTOR -> Stage.VECTOR;
            case FETCH -> Stage.FETCH;
            case SCAN -> Stage.SCAN;
            case STATISTICS, KIND_NOT_SET -> Stage.STATISTICS;
        };
    }

    /** Waits for the read's other queries, such as the other lane's, so that it holds no permit while they are stalled. */
    private void awaitConcurrentQueries() {
        for (PendingQuery query : read.getStartedQueries()) {
            boolean hasFailure = query.parts.join().getFirst().hasFailure() && !query.needsPermit();
            // A fetch may discard its later rounds and send them again. Any other failure ends the read.
            if (hasFailure && !request.hasFetch()) {
                var _ = query.awaitResult();
            }
        }
    }

    private ReaderResponse awaitLargeResult() {
        awaitConcurrentQueries();
        read.allowLargeResponses();
        ReaderRequest unlimited = request.toBuilder()
                .clearMaxResponseBytes()
                .setHasMemoryPermit(true)
                .build();
        // A second suspension could keep a slow query with very large results from ever finishing.
        boolean wasSuspended = false;
        while (true) {
            CompletableFuture<List<ReaderResponse>> repetition = submitQuery(unlimited);
            while (!wasSuspended && !awaitCompletion(repetition, PERMIT_SUSPENSION_DELAY)) {
                wasSuspended = read.trySuspendPermit();
            }
            List<ReaderResponse> results = repetition.join();
            if (!results.getFirst().hasFailure() || hasFailed(results.getFirst(), ErrorCode.OVERLOADED)) {
                read.allowLargeResponses();
            }
            ReaderResponse result = mergeParts(results);
            // One large response congests a reader's stream, so the next one waits for its turn.
            if (!hasFailed(result, ErrorCode.OVERLOADED)
                    || read.getDeadline().getRemainingNanos() <= CONGESTION_BACKOFF_NANOS) {
                return result;
            }
            LockSupport.parkNanos(CONGESTION_BACKOFF_NANOS);
        }
    }

    /** Returns false after {@code timeout}. */
    private static boolean awaitCompletion(CompletableFuture<?> future, Duration timeout) {
        return future.thenApply(_ -> true)
                .completeOnTimeout(false, timeout.toNanos(), TimeUnit.NANOSECONDS)
                .join();
    }

    private static boolean hasFailed(ReaderResponse result, ErrorCode code) {
        return result.hasFailure()
                && ErrorCode.parseWireName(result.getFailure().getCode()) == code;
    }
}
