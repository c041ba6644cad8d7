package io.tidemark.client;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.tidemark.client.BrokerTransport.Call;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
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
 * that timestamp. A drop or a replacement counts as a write of all ids of its collections. A call that sets a state, such as
 * a creation, is ordered in the same way, but is repeated after an unknown outcome.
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

    /** @param id null for the state that {@link #commitState} sets */
    private record DocumentKey(String path, @Nullable String id) {}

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
    long commitWrite(String collectionPath, WriteRequest request, @Nullable Long ifIdentityTs) {
        String path = collectionPath + "/write";
        int timeoutMs = getTimeoutMs(request);
        Supplier<Call> timestampCall = () -> createTimestampCall(path, timeoutMs);
        if (!pendingDeadlines.isEmpty()) {
            waitForPendingDeadlines(
                    Stream.concat(
                            streamKeys(collectionPath, request), Stream.of(new DocumentKey(collectionPath, ALL_IDS))),
                    timestampCall.get(),
                    timeoutMs);
        }
        Long ownDeadlineTs = request.commitDeadlineTs();
        if (ownDeadlineTs != null) {
            try {
                return recordTimestamp(transport
                        .executeCall(createCall(path, request, ifIdentityTs), CommitResponse.class)
                        .commitTs());
            } catch (TidemarkClientException failure) {
                throw failure.isOutcomeUnknown()
                        ? addDeadline(
                                failure,
                                Objects.requireNonNullElse(failure.getError().commitDeadlineTs(), ownDeadlineTs))
                        : failure;
            }
        }
        if (clock.needsSample()) {
            readTimestamp(timestampCall.get());
        }
        Attempts attempts = new Attempts(
                deadlineTs -> createCall(path, request.withCommitDeadlineTs(deadlineTs), ifIdentityTs),
                Math.max(timeoutMs, MIN_COMMIT_WINDOW_MS),
                () -> streamKeys(collectionPath, request));
        return recordTimestamp(attempts.commitRequest(CommitResponse.class).commitTs());
    }

    /** Sends a drop or a replacement of the collections at {@code collectionPaths}, and returns its timestamp. */
    long commitCollectionChange(String method, String path, @Nullable Object body, List<String> collectionPaths) {
        Call timestampCall = createTimestampCall(formatTimestampPath(collectionPaths.getFirst()), DEFAULT_TIMEOUT_MS);
        waitForPendingDeadlines(
                pendingDeadlines.keySet().stream().filter(key -> collectionPaths.contains(key.path())),
                timestampCall,
                COLLECTION_TIMEOUT_MS);
        if (clock.needsSample()) {
            readTimestamp(timestampCall);
        }
        Attempts attempts = new Attempts(
                deadlineTs -> new Call(
                        method,
                        path + "?commit_deadline_ts=" + deadlineTs,
                        body,
                        COLLECTION_TIMEOUT_MS,
                        false,
                        "partitions"),
                DEFAULT_TIMEOUT_MS,
                () -> collectionPaths.stream().map(collectionPath -> new DocumentKey(collectionPath, ALL_IDS)));
        return recordTimestamp(attempts.commitRequest(CommitResponse.class).commitTs());
    }

    /** Sends a request that sets the state at {@code path}, and that has the same effect if it is repeated. */
    <T> T commitState(String method, String path, @Nullable Object body, String requiredField, Class<T> responseType) {
        DocumentKey key = new DocumentKey(path, null);
        // With deadline 0 the request itself returns the timestamp, so that needs no other access.
        LongFunction<Call> callFactory = deadlineTs -> new Call(
                method,
                path + "?commit_deadline_ts=" + deadlineTs,
                body,
                deadlineTs == 0 ? DEFAULT_TIMEOUT_MS : COLLECTION_TIMEOUT_MS,
                true,
                requiredField);
        waitForPendingDeadlines(
                Stream.of(key, new DocumentKey(path, ALL_IDS)), callFactory.apply(0), COLLECTION_TIMEOUT_MS);
        if (clock.needsSample()) {
            // As for any repeatable call, a missing response is reported as such.
            fetchTimestamp(callFactory.apply(0));
        }
        return new Attempts(callFactory, DEFAULT_TIMEOUT_MS, () -> Stream.of(key)).commitRequest(responseType);
    }

    /** Unlike a write, this request returns the timestamp also while the collection is missing or writes are refused. */
    private static String formatTimestampPath(String collectionPath) {
        return collectionPath + "/replace?commit_deadline_ts=0";
    }

    /** The attempts of one call, each with its own estimated deadline. */
    private final class Attempts {
        private final LongFunction<Call> callFactory;
        private final int windowMs;
        private final Supplier<Stream<DocumentKey>> keys;
        /** The deadline of the attempt in flight, or 0. */
        private long sentDeadlineTs;

        private long unknownThroughTs;
        private @Nullable TidemarkClientException unknownOutcome;

        /** @param callFactory returns the request with a given {@code commit_deadline_ts} */
        Attempts(LongFunction<Call> callFactory, int windowMs, Supplier<Stream<DocumentKey>> keys) {
            this.callFactory = callFactory;
            this.windowMs = windowMs;
            this.keys = keys;
        }

        <T> T commitRequest(Class<T> responseType) {
            try {
                T response = commitWithRenewals(responseType);
                sentDeadlineTs = 0;
                return response;
            } catch (TidemarkClientException failure) {
                // A transient refusal says nothing about an earlier attempt.
                boolean isUnknown =
                        failure.isOutcomeUnknown() || failure.getError().retryable();
                throw unknownOutcome != null && isUnknown ? addDeadline(unknownOutcome, unknownThroughTs) : failure;
            } finally {
                // Any other exception, such as an OutOfMemoryError, leaves the outcome of its attempt unknown too.
                long deadlineTs = Math.max(unknownThroughTs, sentDeadlineTs);
                if (deadlineTs != 0 && options.orderWrites()) {
                    keys.get().forEach(key -> pendingDeadlines.merge(key, deadlineTs, Math::max));
                }
            }
        }

        private <T> T commitWithRenewals(Class<T> responseType) {
            for (int renewalCount = 0; ; renewalCount++) {
                try {
                    return transport.executeAttempts(
                            this::startAttempt, options.maxAttemptCount(), responseType, this::recordFailure);
                } catch (TidemarkClientException failure) {
                    recordTimestamp(parseLatestTs(failure));
                    if (renewalCount == MAX_DEADLINE_RENEWAL_COUNT) {
                        throw createRefusal("the write did not commit within timeout_ms; retry, or raise it", failure);
                    }
                }
            }
        }

        private Call startAttempt() {
            long deadlineTs = clock.estimateTimestamp() + TimeUnit.MILLISECONDS.toMicros(windowMs);
            Call call = callFactory.apply(deadlineTs);
            sentDeadlineTs = deadlineTs;
            return call;
        }

        private void recordFailure(TidemarkClientException failure) {
            if (failure.isOutcomeUnknown()) {
                unknownOutcome = failure;
                unknownThroughTs = Math.max(
                        unknownThroughTs,
                        Objects.requireNonNullElse(failure.getError().commitDeadlineTs(), sentDeadlineTs));
            }
            sentDeadlineTs = 0;
        }
    }

    private static TidemarkClientException addDeadline(TidemarkClientException failure, long deadlineTs) {
        ApiError error = failure.getError();
        return new TidemarkClientException(
                failure.getHttpStatus(),
                new ApiError(error.code(), error.message(), error.retryable(), deadlineTs),
                failure.getCause());
    }

    private void waitForPendingDeadlines(Stream<DocumentKey> keys, Call timestampCall, int timeoutMs) {
        long deadlineTs = keys.mapToLong(key -> pendingDeadlines.getOrDefault(key, 0L))
                .max()
                .orElse(0);
        if (deadlineTs == 0) {
            return;
        }
        long endNanos = System.nanoTime()
                + options.responseMargin().plusMillis(timeoutMs).toNanos();
        String reason = "an earlier write or change of the same target can still commit until timestamp " + deadlineTs;
        while (readTimestamp(timestampCall) < deadlineTs) {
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

    /** An empty write with deadline 0 commits nothing, and needs no reader and no other access than the write itself. */
    private static Call createTimestampCall(String path, int timeoutMs) {
        return new Call(
                "POST", path, Map.of("commit_deadline_ts", 0, "timeout_ms", timeoutMs), timeoutMs, true, "commit_ts");
    }

    /** As {@link #fetchTimestamp}, but a missing response is a refusal, because the write has not been sent. */
    private long readTimestamp(Call call) {
        try {
            return fetchTimestamp(call);
        } catch (TidemarkClientException failure) {
            if (failure.isOutcomeUnknown() && failure.getError().retryable()) {
                throw createRefusal(
                        "the write was not sent, because reading the cluster's timestamp failed with "
                                + failure.getMessage(),
                        failure);
            }
            throw failure;
        }
    }

    /** Returns a timestamp that the cluster has reached, from the refusal of {@code call}, whose deadline is 0. */
    private long fetchTimestamp(Call call) {
        try {
            // The additional attempt keeps one lost response from costing the write its only attempt.
            int attemptCount = Math.max(2, options.maxAttemptCount());
            return recordTimestamp(transport
                    .executeAttempts(() -> call, attemptCount, CommitResponse.class)
                    .commitTs());
        } catch (TidemarkClientException failure) {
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
    private static Call createCall(String path, WriteRequest request, @Nullable Long ifIdentityTs) {
        StringJoiner query = new StringJoiner("&", "?", "").setEmptyValue("");
        if (ifIdentityTs != null) {
            query.add("if_identity_ts=" + ifIdentityTs);
        }
        String target = path + query;
        int timeoutMs = getTimeoutMs(request);
        byte[] body = Json.MAPPER.writeValueAsBytes(request);
        if (body.length > MAX_REQUEST_BYTES) {
            ObjectNode operations = Json.MAPPER.valueToTree(request);
            operations.removeIf(field -> !field.isArray() || field.isEmpty());
            query.add("timeout_ms=" + timeoutMs).add("commit_deadline_ts=" + request.commitDeadlineTs());
            if (operations.size() == 1
                    && request.patches().size() == 1
                    && operations.path("patches").path(0) instanceof ObjectNode patch
                    && patch.hasNonNull("if_commit_ts")) {
                query.add("if_commit_ts=" + patch.remove("if_commit_ts"));
            }
            byte[] compactBody = Json.MAPPER.writeValueAsBytes(operations);
            if (compactBody.length <= MAX_REQUEST_BYTES) {
                return new Call("POST", path + query, compactBody, timeoutMs, false, "commit_ts");
            }
        }
        return new Call("POST", target, body, timeoutMs, false, "commit_ts");
    }
}
