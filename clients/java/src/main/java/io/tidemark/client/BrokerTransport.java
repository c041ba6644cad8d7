package io.tidemark.client;

import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.ParseException;
import org.apache.hc.core5.http.message.BasicClassicHttpRequest;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JsonNode;

/** Sends JSON requests to the brokers in rotation, avoids brokers that did not respond, and retries when safe. */
final class BrokerTransport implements AutoCloseable {
    private static final long INITIAL_BACKOFF_MS = 25;
    private static final long MAX_BACKOFF_MS = 2000;
    /** A prime, so that round timeouts get different rotations. */
    private static final int BATCH_ROTATION_COUNT = 61;

    /** Closes connections at their deadline. A socket timeout would not bound a blocked send or a slow response. */
    private static final ScheduledThreadPoolExecutor DEADLINE_TIMER = createDeadlineTimer();

    /**
     * @param repeatable whether the request may be sent again after an attempt whose outcome is unknown
     * @param requiredField a field of a broker's successful response, which a proxy's own response lacks
     */
    record Call(
            String method,
            String path,
            @Nullable Object body,
            int timeoutMs,
            boolean repeatable,
            String requiredField) {}

    private final List<BrokerEndpoint> brokers;
    private final ClientOptions options;
    private final AtomicInteger nextBrokerIndex = new AtomicInteger();
    /**
     * By timeout, as batches are. Batches of searches and of writes alternate, so one rotation would send all searches to one of
     * two brokers.
     */
    private final AtomicIntegerArray nextBatchBrokerIndexes = new AtomicIntegerArray(BATCH_ROTATION_COUNT);

    private final AtomicInteger pendingCallCount = new AtomicInteger();
    private final RequestBatcher batcher = new RequestBatcher(this::sendRequest);

    BrokerTransport(List<URI> brokers, ClientOptions options) {
        if (brokers.isEmpty()) {
            throw new IllegalArgumentException("brokers must hold at least one URL");
        }
        this.brokers = brokers.stream().map(BrokerEndpoint::new).toList();
        this.options = options;
        for (BrokerEndpoint broker : this.brokers) {
            if (options.bearerToken() != null && !broker.isConfidential()) {
                throw new IllegalArgumentException(
                        "the API key would be sent unencrypted to " + broker.getUri() + "; use an https URL");
            }
        }
    }

    private static ScheduledThreadPoolExecutor createDeadlineTimer() {
        ScheduledThreadPoolExecutor timer = new ScheduledThreadPoolExecutor(
                1,
                Thread.ofPlatform().name("tidemark-client-deadlines").daemon().factory());
        timer.setRemoveOnCancelPolicy(true);
        return timer;
    }

    <T> T executeCall(Call call, Class<T> responseType) {
        return executeAttempts(() -> call, options.maxAttemptCount(), responseType);
    }

    <T> T executeAttempts(Supplier<Call> callFactory, int maxAttemptCount, Class<T> responseType) {
        return executeAttempts(callFactory, maxAttemptCount, responseType, failure -> {});
    }

    /** Gets the request of each attempt from {@code callFactory}, and passes each attempt's failure to {@code failureListener}. */
    <T> T executeAttempts(
            Supplier<Call> callFactory,
            int maxAttemptCount,
            Class<T> responseType,
            Consumer<TidemarkClientException> failureListener) {
        for (int attempt = 1; ; attempt++) {
            Call call = callFactory.get();
            byte[] body = switch (call.body()) {
                case null -> new byte[0];
                case byte[] encoded -> encoded;
                case Object value -> Json.MAPPER.writeValueAsBytes(value);
            };
            long retryAfterMs = 0;
            try {
                BrokerConnection.Response response =
                        call.method().equals("HEAD") ? sendHeadCall(call) : sendCall(call, body);
                retryAfterMs = response.retryAfterMs();
                return parseResponse(call, response, responseType);
            } catch (TidemarkClientException failure) {
                failureListener.accept(failure);
                boolean isSafe = call.repeatable() || !failure.isOutcomeUnknown();
                boolean isTransient =
                        failure.getError().retryable() || failure.getCode().equals(ApiError.COMMIT_UNKNOWN);
                if (attempt == maxAttemptCount || !isTransient || !isSafe) {
                    throw failure;
                }
                // A proxy's Retry-After says nothing about the other brokers.
                waitBeforeRetry(attempt, failure.getCode().equals(ApiError.NO_RESPONSE) ? 0 : retryAfterMs, failure);
            }
        }
    }

    private static void waitBeforeRetry(int attempt, long retryAfterMs, TidemarkClientException failure) {
        long backoffMs = Math.min(MAX_BACKOFF_MS, INITIAL_BACKOFF_MS << Math.min(attempt, 16));
        try {
            Thread.sleep(Math.max(retryAfterMs, ThreadLocalRandom.current().nextLong(backoffMs / 2, backoffMs)));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw failure;
        }
    }

    /** A response to HEAD has no body. Success gets the required field, and anything else is read with a GET. */
    private BrokerConnection.Response sendHeadCall(Call call) {
        return sendCall(call, new byte[0]).status() == 200
                ? new BrokerConnection.Response(
                        200, 0, Json.MAPPER.writeValueAsBytes(Map.of(call.requiredField(), true)))
                : sendCall(
                        new Call("GET", call.path(), null, call.timeoutMs(), true, call.requiredField()), new byte[0]);
    }

    private BrokerConnection.Response sendCall(Call call, byte[] body) {
        int pendingCount = pendingCallCount.incrementAndGet();
        try {
            return RequestBatcher.isBatchable(call, body, pendingCount)
                    ? batcher.exchangeRequest(call, body, pendingCount)
                    : sendRequest(call, body, null);
        } finally {
            pendingCallCount.decrementAndGet();
        }
    }

    private BrokerConnection.Response sendRequest(
            Call call, byte[] body, BrokerConnection.@Nullable ContentReader reader) {
        BrokerEndpoint broker = selectBroker(
                reader == null
                        ? nextBrokerIndex.getAndIncrement()
                        : nextBatchBrokerIndexes.getAndIncrement(
                                Math.floorMod(call.timeoutMs(), BATCH_ROTATION_COUNT)));
        boolean hasResponded = false;
        long startNanos = System.nanoTime();
        broker.beginRequest();
        try {
            BrokerConnection.Response response = exchangeRequest(
                    broker,
                    call,
                    body,
                    reader == null
                            ? null
                            : content -> {
                                broker.recordResponseStart();
                                reader.readContent(content);
                            });
            // The reader has checked a successful batch, and the connection a response to HEAD.
            hasResponded = (reader != null && response.status() == 200)
                    || (call.method().equals("HEAD") && response.status() != 0)
                    || isBrokerResponse(call, response);
            if (hasResponded || response.status() != 200) {
                broker.recordStatus(response.status(), System.nanoTime() - startNanos);
            }
            return response;
        } finally {
            broker.endRequest(hasResponded);
        }
    }

    private BrokerConnection.Response exchangeRequest(
            BrokerEndpoint broker, Call call, byte[] body, BrokerConnection.@Nullable ContentReader reader) {
        BrokerConnection connection;
        try {
            connection = broker.acquireConnection(options);
        } catch (IOException e) {
            String advice = e instanceof SSLException
                    ? "check that the broker serves TLS, and that the CA file signs its certificate for this host name"
                    : "check that a broker listens there";
            throw createFailure(
                    0,
                    ApiError.CONNECTION_FAILED,
                    "cannot connect to " + broker.getUri() + " (" + e.getMessage() + "); " + advice,
                    e);
        }
        long timeoutMs = call.timeoutMs() + options.responseMargin().toMillis();
        Future<?> deadline = DEADLINE_TIMER.schedule(connection::close, timeoutMs, TimeUnit.MILLISECONDS);
        long startNanos = System.nanoTime();
        RequestBody entity = new RequestBody(body);
        try {
            BrokerConnection.Response response =
                    connection.exchangeRequest(createRequest(broker, call, entity), reader);
            if (connection.isBrokerStopping()) {
                broker.recordStopAnnouncement();
            }
            if (deadline.cancel(false)) {
                broker.releaseConnection(connection);
            }
            return response;
        } catch (IOException | HttpException e) {
            deadline.cancel(false);
            connection.close();
            if (entity.isUnsent()) {
                throw createFailure(
                        0,
                        ApiError.CONNECTION_FAILED,
                        "the connection to " + broker.getUri() + " ended before the request's body was sent: " + e,
                        e);
            }
            throw createFailure(
                    0,
                    ApiError.NO_RESPONSE,
                    "no response from %s%s after %d of at most %d ms: %s%s"
                            .formatted(
                                    broker.getUri(),
                                    call.path(),
                                    (System.nanoTime() - startNanos) / 1_000_000,
                                    timeoutMs,
                                    e,
                                    e instanceof ParseException
                                            ? "; if the broker has credentials, use an https URL"
                                            : ""),
                    e);
        }
    }

    private ClassicHttpRequest createRequest(BrokerEndpoint broker, Call call, RequestBody body) {
        ClassicHttpRequest request = new BasicClassicHttpRequest(call.method(), null, null, call.path());
        request.addHeader("Host", broker.getUri().getRawAuthority());
        if (options.bearerToken() != null) {
            request.addHeader("Authorization", "Bearer " + options.bearerToken());
        }
        if (body.getContentLength() > 0) {
            request.addHeader("Content-Type", "application/json");
            request.addHeader("Content-Length", body.getContentLength());
            request.setEntity(body);
            if (broker.isStopping()) {
                // The broker answers every request whose body it has asked for, and any other can be repeated.
                request.addHeader("Expect", "100-continue");
            }
        } else if (call.method().equals("POST")) {
            request.addHeader("Content-Length", 0);
        }
        return request;
    }

    private BrokerEndpoint selectBroker(int rotationIndex) {
        int firstIndex = Math.floorMod(rotationIndex, brokers.size());
        if (brokers.get(firstIndex).isWarmingUp()) {
            firstIndex = (firstIndex + 1) % brokers.size();
        }
        BrokerEndpoint best = brokers.get(firstIndex);
        BrokerEndpoint.Health bestHealth = best.getHealth();
        for (int offset = 1; offset < brokers.size() && bestHealth != BrokerEndpoint.Health.READY; offset++) {
            BrokerEndpoint broker = brokers.get((firstIndex + offset) % brokers.size());
            BrokerEndpoint.Health health = broker.getHealth();
            if (health.compareTo(bestHealth) < 0) {
                best = broker;
                bestHealth = health;
            }
        }
        return best;
    }

    private static <T> T parseResponse(Call call, BrokerConnection.Response response, Class<T> responseType) {
        JacksonException parseFailure = null;
        try {
            if (response.status() == 200) {
                if (hasField(response.body(), call.requiredField())) {
                    return responseType == byte[].class
                            ? responseType.cast(response.body())
                            : Json.MAPPER.readValue(response.body(), responseType);
                }
            } else {
                JsonNode error = Json.MAPPER.readTree(response.body()).path("error");
                if (isApiError(error)) {
                    throw new TidemarkClientException(
                            response.status(), Json.MAPPER.treeToValue(error, ApiError.class), null);
                }
            }
        } catch (JacksonException e) {
            parseFailure = e;
        }
        throw createFailure(
                response.status(),
                ApiError.NO_RESPONSE,
                call.path() + " returned status " + response.status() + " without a valid Tidemark response body",
                parseFailure);
    }

    private static boolean isBrokerResponse(Call call, BrokerConnection.Response response) {
        try {
            return response.status() == 200
                    ? hasField(response.body(), call.requiredField())
                    : isApiError(Json.MAPPER.readTree(response.body()).path("error"));
        } catch (JacksonException e) {
            return false;
        }
    }

    /** A proxy's own error can be JSON too. */
    private static boolean isApiError(JsonNode error) {
        return error.path("code").isString()
                && error.path("message").isString()
                && error.path("retryable").isBoolean();
    }

    private static boolean hasField(byte[] body, String name) {
        try (JsonParser parser = Json.MAPPER.createParser(body)) {
            if (parser.nextToken() != JsonToken.START_OBJECT) {
                return false;
            }
            for (String field = parser.nextName(); field != null; field = parser.nextName()) {
                if (field.equals(name)) {
                    return true;
                }
                parser.nextToken();
                parser.skipChildren();
            }
            return false;
        }
    }

    static TidemarkClientException createFailure(int status, String code, String message, @Nullable Throwable cause) {
        return new TidemarkClientException(status, new ApiError(code, message, true, null), cause);
    }

    @Override
    public void close() {
        brokers.forEach(BrokerEndpoint::close);
    }
}
