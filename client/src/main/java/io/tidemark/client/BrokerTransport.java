package io.tidemark.client;

import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** Sends JSON requests to the brokers in rotation, avoids brokers that did not respond, and retries when safe. */
final class BrokerTransport implements AutoCloseable {
    private static final long EXCLUSION_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long INITIAL_BACKOFF_MS = 25;
    private static final long MAX_BACKOFF_MS = 2000;

    /** @param repeatable whether the request may be sent again after an attempt whose outcome is unknown */
    record Call(String method, String path, @Nullable Object body, int timeoutMs, boolean repeatable) {}

    private record ErrorBody(@Nullable ApiError error) {}

    private final List<URI> brokers;
    private final ClientOptions options;
    private final HttpClient httpClient;
    private final AtomicLongArray excludedUntilNanos;
    private final AtomicInteger nextBrokerIndex = new AtomicInteger();

    BrokerTransport(List<URI> brokers, ClientOptions options) {
        if (brokers.isEmpty()) {
            throw new IllegalArgumentException("brokers must hold at least one URL");
        }
        for (URI broker : brokers) {
            if (broker.getHost() == null || !List.of("http", "https").contains(String.valueOf(broker.getScheme()))) {
                throw new IllegalArgumentException("broker URL must look like http://HOST:PORT, but is " + broker);
            }
        }
        this.brokers = List.copyOf(brokers);
        this.options = options;
        long nowNanos = System.nanoTime();
        excludedUntilNanos =
                new AtomicLongArray(brokers.stream().mapToLong(_ -> nowNanos).toArray());
        // The callbacks only copy bytes (callers parse them), so a hand-off to a pool would cost more than they do.
        httpClient = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .connectTimeout(options.connectTimeout())
                .executor(Runnable::run)
                .build();
    }

    <T> T executeCall(Call call, Class<T> responseType) {
        byte[] body = call.body() == null ? new byte[0] : Json.MAPPER.writeValueAsBytes(call.body());
        for (int attempt = 1; ; attempt++) {
            long retryAfterMs = 0;
            try {
                HttpResponse<byte[]> response = sendRequest(call, body);
                retryAfterMs = response.headers()
                        .firstValue("Retry-After")
                        .filter(seconds -> seconds.matches("\\d{1,6}"))
                        .map(seconds -> Long.parseLong(seconds) * 1000)
                        .orElse(0L);
                return parseResponse(response, responseType);
            } catch (TidemarkClientException failure) {
                boolean isSafe = call.repeatable() || !failure.isOutcomeUnknown();
                if (attempt == options.maxAttemptCount() || !failure.getError().retryable() || !isSafe) {
                    throw failure;
                }
                waitBeforeRetry(attempt, retryAfterMs, failure);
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

    private HttpResponse<byte[]> sendRequest(Call call, byte[] body) {
        int brokerIndex = selectBroker();
        URI uri = brokers.get(brokerIndex).resolve(call.path());
        HttpRequest.Builder request = HttpRequest.newBuilder(uri)
                .header("Content-Type", "application/json")
                .method(call.method(), HttpRequest.BodyPublishers.ofByteArray(body));
        if (options.bearerToken() != null) {
            request.header("Authorization", "Bearer " + options.bearerToken());
        }
        // HttpRequest.timeout ends at the response headers, so it would not bound a broker that stalls in the body.
        long timeoutMs = call.timeoutMs() + options.responseMargin().toMillis();
        CompletableFuture<HttpResponse<byte[]>> response =
                httpClient.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray());
        try {
            return response.get(timeoutMs, TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
            response.cancel(true);
            Thread.currentThread().interrupt();
            throw createFailure(0, ApiError.NO_RESPONSE, "interrupted while waiting for " + uri, e);
        } catch (ExecutionException | TimeoutException e) {
            response.cancel(true);
            excludedUntilNanos.set(brokerIndex, System.nanoTime() + EXCLUSION_NANOS);
            if (e.getCause() instanceof ConnectException || e.getCause() instanceof HttpConnectTimeoutException) {
                throw createFailure(
                        0,
                        ApiError.CONNECTION_FAILED,
                        "cannot connect to " + brokers.get(brokerIndex) + "; check that a broker listens there",
                        e);
            }
            String reason = e.getCause() == null
                    ? "timeout after " + timeoutMs + " ms"
                    : e.getCause().toString();
            throw createFailure(0, ApiError.NO_RESPONSE, "no response from " + uri + ": " + reason, e);
        }
    }

    private int selectBroker() {
        int firstIndex = Math.floorMod(nextBrokerIndex.getAndIncrement(), brokers.size());
        long nowNanos = System.nanoTime();
        for (int offset = 0; offset < brokers.size(); offset++) {
            int index = (firstIndex + offset) % brokers.size();
            if (nowNanos - excludedUntilNanos.get(index) >= 0) {
                return index;
            }
        }
        return firstIndex;
    }

    private static <T> T parseResponse(HttpResponse<byte[]> response, Class<T> responseType) {
        int status = response.statusCode();
        JacksonException parseFailure = null;
        try {
            if (status == 200) {
                return Json.MAPPER.readValue(response.body(), responseType);
            }
            ApiError error =
                    Json.MAPPER.readValue(response.body(), ErrorBody.class).error();
            if (error != null) {
                throw new TidemarkClientException(status, error, null);
            }
        } catch (JacksonException e) {
            parseFailure = e;
        }
        throw createFailure(
                status,
                ApiError.NO_RESPONSE,
                response.uri() + " returned status " + status + " without a valid Tidemark response body",
                parseFailure);
    }

    private static TidemarkClientException createFailure(
            int status, String code, String message, @Nullable Throwable cause) {
        return new TidemarkClientException(status, new ApiError(code, message, true, null), cause);
    }

    @Override
    public void close() {
        httpClient.shutdownNow();
    }
}
