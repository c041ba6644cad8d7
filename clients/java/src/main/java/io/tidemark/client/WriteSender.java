package io.tidemark.client;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.tidemark.client.BrokerTransport.Call;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * Sends writes so that one with an unknown outcome, which a paused broker or a proxy may still hold, cannot undo a later
 * one. Every write has a {@code commit_deadline_ts}, and a later write of one of its ids waits until the cluster has passed
 * that timestamp. A drop or a replacement counts as a write of all ids of its collections.
 *
 * <p>An error of the {@link ClusterClock} changes only the length of that wait. Thread-safe.
 */
final class WriteSender {
    private static final int MAX_REQUEST_BYTES = 16 << 20;
    private static final int DEFAULT_TIMEOUT_MS = 5000;
    private static final int COLLECTION_TIMEOUT_MS = 30_000;
    /** Stands for all ids of a collection. No document has it. */
    private static final String ALL_IDS = "";
    /** The estimate lags the cluster by a response's latency, which must not use up a short {@code timeout_ms}. */
    private static final int MIN_COMMIT_WINDOW_MS = 1000;

    private static final int MAX_DEADLINE_RENEWAL_COUNT = 2;
    private static final long POLL_INTERVAL_MICROS = 100_000;
    /** The API specifies this end of the message of {@code commit_deadline_passed}. */
    private static final Pattern LATEST_TIMESTAMP = Pattern.compile("latest timestamp (\\d{1,18})$");

    private record CommitResponse(
            @JsonProperty(required = true) @JsonAlias({"dropped_ts", "published_ts"})
            long commitTs) {}

    private record DocumentKey(String path, String id) {}

    private final BrokerTransport transport;
    private final ClientOptions options;
    private final ClusterClock clock = new ClusterClock();
    /** The commit deadlines of the writes with an unknown outcome, until the cluster has passed them. */
    private final Map<DocumentKey, Long> pendingDeadlines = new ConcurrentHashMap<>();

    WriteSender(BrokerTransport transport, ClientOptions options) {
        this.transport = transport;
        this.options = options;
    }

    /** Returns the commit timestamp. The caller orders later writes itself if {@code request} has its own deadline. */
    long commitWrite(String collectionPath, WriteRequest request) {
        String path = collectionPath + "/write";
        int timeoutMs = getTimeoutMs(request);
        if (!pendingDeadlines.isEmpty()) {
            waitForPendingDeadlines(
                    Stream.concat(
                            streamKeys(collectionPath, request), Stream.of(new DocumentKey(collectionPath, ALL_IDS))),
                    path,
                    timeoutMs);
        }
        if (request.commitDeadlineTs() != null) {
            return recordTimestamp(transport
                    .executeCall(createCall(path, request), CommitResponse.class)
                    .commitTs());
        }
        if (clock.needsSample()) {
            readTimestamp(path, timeoutMs);
        }
        return commitWithRenewals(
                deadlineTs -> createCall(path, request.withCommitDeadlineTs(deadlineTs)),
                Math.max(timeoutMs, MIN_COMMIT_WINDOW_MS),
                () -> streamKeys(collectionPath, request));
    }

    /** Sends a drop or a replacement of the collections at {@code collectionPaths}, and returns its timestamp. */
    long commitCollectionChange(String method, String path, @Nullable Object body, List<String> collectionPaths) {
        String timestampPath = formatTimestampPath(collectionPaths.getFirst());
        waitForPendingDeadlines(
                pendingDeadlines.keySet().stream().filter(key -> collectionPaths.contains(key.path())),
                timestampPath,
                COLLECTION_TIMEOUT_MS);
        if (clock.needsSample()) {
            readTimestamp(timestampPath, DEFAULT_TIMEOUT_MS);
        }
        return commitWithRenewals(
                deadlineTs -> new Call(
                        method, path + "?commit_deadline_ts=" + deadlineTs, body, COLLECTION_TIMEOUT_MS, false),
                DEFAULT_TIMEOUT_MS,
                () -> collectionPaths.stream().map(collectionPath -> new DocumentKey(collectionPath, ALL_IDS)));
    }

    /** Returns once no unanswered drop or replacement of this client can still affect the collection. */
    void waitForCollectionChanges(String collectionPath) {
        waitForPendingDeadlines(
                Stream.of(new DocumentKey(collectionPath, ALL_IDS)),
                formatTimestampPath(collectionPath),
                COLLECTION_TIMEOUT_MS);
    }

    /** Unlike a write, this request returns the timestamp also while the collection is missing or writes are refused. */
    private static String formatTimestampPath(String collectionPath) {
        return collectionPath + "/replace?commit_deadline_ts=0";
    }

    private long commitWithRenewals(LongFunction<Call> callFactory, int windowMs, Supplier<Stream<DocumentKey>> keys) {
        for (int renewalCount = 0; ; renewalCount++) {
            try {
                return commitWithEstimatedDeadline(callFactory, windowMs, keys);
            } catch (TidemarkClientException failure) {
                recordTimestamp(parseLatestTs(failure));
                if (renewalCount == MAX_DEADLINE_RENEWAL_COUNT) {
                    throw createRefusal("the write did not commit within timeout_ms; retry, or raise it", failure);
                }
            }
        }
    }

    /** @param callFactory returns the request with a given {@code commit_deadline_ts} */
    private long commitWithEstimatedDeadline(
            LongFunction<Call> callFactory, int windowMs, Supplier<Stream<DocumentKey>> keys) {
        AtomicLong sentDeadlineTs = new AtomicLong();
        try {
            CommitResponse response = transport.executeAttempts(
                    () -> {
                        sentDeadlineTs.set(clock.estimateTimestamp() + TimeUnit.MILLISECONDS.toMicros(windowMs));
                        return callFactory.apply(sentDeadlineTs.get());
                    },
                    options.maxAttemptCount(),
                    CommitResponse.class);
            return recordTimestamp(response.commitTs());
        } catch (TidemarkClientException failure) {
            if (!failure.isOutcomeUnknown()) {
                throw failure;
            }
            ApiError error = failure.getError();
            long deadlineTs = Objects.requireNonNullElse(error.commitDeadlineTs(), sentDeadlineTs.get());
            if (options.orderWrites()) {
                keys.get().forEach(key -> pendingDeadlines.merge(key, deadlineTs, Math::max));
            }
            throw new TidemarkClientException(
                    failure.getHttpStatus(),
                    new ApiError(error.code(), error.message(), error.retryable(), deadlineTs),
                    failure.getCause());
        }
    }

    /** @param path as in {@link #readTimestamp} */
    private void waitForPendingDeadlines(Stream<DocumentKey> keys, String path, int timeoutMs) {
        long deadlineTs = keys.mapToLong(key -> pendingDeadlines.getOrDefault(key, 0L))
                .max()
                .orElse(0);
        if (deadlineTs == 0) {
            return;
        }
        long endNanos = System.nanoTime()
                + options.responseMargin().plusMillis(timeoutMs).toNanos();
        String reason = "an earlier write, drop or replacement of these documents can still commit until timestamp "
                + deadlineTs;
        while (readTimestamp(path, timeoutMs) < deadlineTs) {
            if (System.nanoTime() - endNanos >= 0) {
                throw createRefusal(reason + "; retry later", null);
            }
            try {
                TimeUnit.MICROSECONDS.sleep(POLL_INTERVAL_MICROS);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw createRefusal("interrupted while " + reason, e);
            }
        }
    }

    /**
     * Returns a timestamp that the cluster has reached, from the refusal of an empty write with deadline 0. That request
     * commits nothing, and needs no reader and no other access than the write itself.
     */
    private long readTimestamp(String path, int timeoutMs) {
        Call call = new Call("POST", path, Map.of("commit_deadline_ts", 0, "timeout_ms", timeoutMs), timeoutMs, true);
        try {
            // The additional attempt keeps one lost response from costing the write its only attempt.
            int attemptCount = Math.max(2, options.maxAttemptCount());
            return recordTimestamp(transport
                    .executeAttempts(() -> call, attemptCount, CommitResponse.class)
                    .commitTs());
        } catch (TidemarkClientException failure) {
            if (failure.isOutcomeUnknown() && failure.getError().retryable()) {
                throw createRefusal(
                        "the write was not sent, because reading the cluster's timestamp failed with "
                                + failure.getMessage(),
                        failure);
            }
            return recordTimestamp(parseLatestTs(failure));
        }
    }

    /** Throws {@code failure} unless it is a {@code commit_deadline_passed}. */
    private static long parseLatestTs(TidemarkClientException failure) {
        Matcher matcher = LATEST_TIMESTAMP.matcher(failure.getError().message());
        if (!failure.getCode().equals(ApiError.COMMIT_DEADLINE_PASSED) || !matcher.find()) {
            throw failure;
        }
        return Long.parseLong(matcher.group(1));
    }

    /** Returns {@code ts}, which the cluster must have reached. */
    private long recordTimestamp(long ts) {
        clock.recordTimestamp(ts);
        if (!pendingDeadlines.isEmpty()) {
            pendingDeadlines.values().removeIf(deadlineTs -> deadlineTs <= ts);
        }
        return ts;
    }

    private static Stream<DocumentKey> streamKeys(String path, WriteRequest request) {
        return Stream.of(
                        request.upserts().stream().map(Document::id),
                        request.deletes().stream(),
                        request.patches().stream().map(Patch::id))
                .flatMap(ids -> ids.map(id -> new DocumentKey(path, id)));
    }

    private static int getTimeoutMs(WriteRequest request) {
        return Objects.requireNonNullElse(request.timeoutMs(), DEFAULT_TIMEOUT_MS);
    }

    private static TidemarkClientException createRefusal(String message, @Nullable Throwable cause) {
        return BrokerTransport.createFailure(0, "unavailable", message, cause);
    }

    /** If the operations alone fill the body, the other fields become query parameters. */
    private static Call createCall(String path, WriteRequest request) {
        int timeoutMs = getTimeoutMs(request);
        byte[] body = Json.MAPPER.writeValueAsBytes(request);
        if (body.length > MAX_REQUEST_BYTES) {
            ObjectNode operations = Json.MAPPER.valueToTree(request);
            operations.removeIf(field -> !field.isArray() || field.isEmpty());
            String query = "?timeout_ms=" + timeoutMs + "&commit_deadline_ts=" + request.commitDeadlineTs();
            if (operations.size() == 1
                    && request.patches().size() == 1
                    && operations.path("patches").path(0) instanceof ObjectNode patch
                    && patch.hasNonNull("if_commit_ts")) {
                query += "&if_commit_ts=" + patch.remove("if_commit_ts");
            }
            byte[] compactBody = Json.MAPPER.writeValueAsBytes(operations);
            if (compactBody.length <= MAX_REQUEST_BYTES) {
                return new Call("POST", path + query, compactBody, timeoutMs, false);
            }
        }
        return new Call("POST", path, body, timeoutMs, false);
    }
}
