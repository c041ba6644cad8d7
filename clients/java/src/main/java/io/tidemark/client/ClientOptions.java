package io.tidemark.client;

import java.nio.file.Path;
import java.time.Duration;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * Settings of a client.
 *
 * @param maxAttemptCount the attempts a call makes, over all brokers; 1 disables retries and failover within a call
 * @param responseMargin how long to wait for a response beyond the request's own {@code timeout_ms}
 * @param bearerToken the API key, sent in the Authorization header if not null
 * @param sslContext for https brokers; null selects the JVM's default
 * @param readYourWrites whether a read without {@code snapshot_ts} waits for this client's writes to its collection
 * @param orderWrites whether a write waits until no earlier write of its ids with an unknown outcome can still commit
 */
public record ClientOptions(
        int maxAttemptCount,
        Duration connectTimeout,
        Duration responseMargin,
        @Nullable String bearerToken,
        @Nullable SSLContext sslContext,
        boolean readYourWrites,
        boolean orderWrites) {
    public static final ClientOptions DEFAULT =
            new ClientOptions(8, Duration.ofSeconds(2), Duration.ofSeconds(2), null);

    /** Sends each request once, without a wait for earlier writes, as benchmarks and history checkers require. */
    public static final ClientOptions NO_RETRIES =
            DEFAULT.withMaxAttemptCount(1).withReadYourWrites(false).withOrderWrites(false);

    public ClientOptions {
        if (maxAttemptCount < 1) {
            throw new IllegalArgumentException("maxAttemptCount must be at least 1, but is " + maxAttemptCount);
        }
        // A key file ends in a line break.
        bearerToken = bearerToken == null ? null : bearerToken.strip();
        if (bearerToken != null && !bearerToken.matches("[ -~]+")) {
            throw new IllegalArgumentException("the API key must be one line of printable ASCII characters");
        }
    }

    public ClientOptions(
            int maxAttemptCount, Duration connectTimeout, Duration responseMargin, @Nullable String bearerToken) {
        this(maxAttemptCount, connectTimeout, responseMargin, bearerToken, null, true, true);
    }

    public ClientOptions withMaxAttemptCount(int maxAttemptCount) {
        return new ClientOptions(
                maxAttemptCount, connectTimeout, responseMargin, bearerToken, sslContext, readYourWrites, orderWrites);
    }

    public ClientOptions withBearerToken(@Nullable String bearerToken) {
        return new ClientOptions(
                maxAttemptCount, connectTimeout, responseMargin, bearerToken, sslContext, readYourWrites, orderWrites);
    }

    public ClientOptions withSslContext(@Nullable SSLContext sslContext) {
        return new ClientOptions(
                maxAttemptCount, connectTimeout, responseMargin, bearerToken, sslContext, readYourWrites, orderWrites);
    }

    public ClientOptions withReadYourWrites(boolean readYourWrites) {
        return new ClientOptions(
                maxAttemptCount, connectTimeout, responseMargin, bearerToken, sslContext, readYourWrites, orderWrites);
    }

    public ClientOptions withOrderWrites(boolean orderWrites) {
        return new ClientOptions(
                maxAttemptCount, connectTimeout, responseMargin, bearerToken, sslContext, readYourWrites, orderWrites);
    }

    /** Trusts the PEM certificates in {@code caFile} instead of the JVM's. Host names are verified in either case. */
    public ClientOptions withCaFile(Path caFile) {
        return withSslContext(TrustedCertificates.createContext(caFile));
    }

    @Override
    public String toString() {
        return "ClientOptions[maxAttemptCount=%d, connectTimeout=%s, responseMargin=%s, readYourWrites=%b, orderWrites=%b]"
                .formatted(maxAttemptCount, connectTimeout, responseMargin, readYourWrites, orderWrites);
    }
}
