package io.tidemark.client;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Settings of a client.
 *
 * @param maxAttemptCount the attempts a call makes, over all brokers; 1 disables retries and failover within a call
 * @param responseMargin how long to wait for a response beyond the request's own {@code timeout_ms}
 * @param bearerToken sent in the Authorization header, if not null
 */
public record ClientOptions(
        int maxAttemptCount,
        Duration connectTimeout,
        Duration responseMargin,
        @Nullable String bearerToken) {
    public static final ClientOptions DEFAULT =
            new ClientOptions(8, Duration.ofSeconds(2), Duration.ofSeconds(2), null);

    /** Sends each request once, as benchmarks and history checkers require. */
    public static final ClientOptions NO_RETRIES = DEFAULT.withMaxAttemptCount(1);

    public ClientOptions {
        if (maxAttemptCount < 1) {
            throw new IllegalArgumentException("maxAttemptCount must be at least 1, but is " + maxAttemptCount);
        }
    }

    public ClientOptions withMaxAttemptCount(int maxAttemptCount) {
        return new ClientOptions(maxAttemptCount, connectTimeout, responseMargin, bearerToken);
    }

    public ClientOptions withBearerToken(@Nullable String bearerToken) {
        return new ClientOptions(maxAttemptCount, connectTimeout, responseMargin, bearerToken);
    }

    @Override
    public String toString() {
        return "ClientOptions[maxAttemptCount=%d, connectTimeout=%s, responseMargin=%s]"
                .formatted(maxAttemptCount, connectTimeout, responseMargin);
    }
}
