package io.tidemark.verifier;

import io.tidemark.client.ClientOptions;
import io.tidemark.client.Json;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkClientException;
import io.tidemark.verifier.history.Exchange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;

/** Sends each request once, to the brokers in rotation, and appends it, with its outcome, to an NDJSON record. */
final class Recorder implements AutoCloseable {
    private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(3);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);
    private static final Set<String> PERMANENT_ERRORS = Set.of("unauthorized", "forbidden", "invalid_request");

    private final TidemarkClient client;
    private final ClientOptions options;
    private final Writer output;
    private final List<URI> brokers;

    Recorder(List<URI> brokers, ClientOptions options, Writer output) {
        this.client = new TidemarkClient(brokers, options.withMaxAttemptCount(1).withReadYourWrites(false));
        this.options = options;
        this.output = output;
        this.brokers = brokers;
    }

    /** Returns a recorder with the same output that sends only to one broker. The caller closes it. */
    Recorder openForBroker(int brokerIndex) {
        return new Recorder(List.of(brokers.get(brokerIndex)), options, output);
    }

    int getBrokerCount() {
        return brokers.size();
    }

    <Q, R> Exchange<Q, R> sendRequest(String collection, Q request, Function<TidemarkClient, R> call) {
        long sentNanos = System.nanoTime();
        Exchange<Q, R> exchange;
        try {
            R response = call.apply(client);
            exchange = new Exchange<>(request, sentNanos, System.nanoTime(), response, null);
        } catch (TidemarkClientException failure) {
            exchange = new Exchange<>(request, sentNanos, System.nanoTime(), null, failure.getError());
        }
        String line = Json.MAPPER.writeValueAsString(Map.of("collection", collection, "exchange", exchange)) + "\n";
        try {
            output.write(line);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        return exchange;
    }

    /** For the steps that frame a run, which must succeed once a fault has ended. */
    static <Q, R> R retryUntilSuccess(Supplier<Exchange<Q, R>> attempt) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + RECOVERY_TIMEOUT.toNanos();
        Exchange<Q, R> exchange = attempt.get();
        while (exchange.error() != null) {
            if (PERMANENT_ERRORS.contains(exchange.getOutcome())) {
                throw new IllegalStateException("The cluster refused a request: " + exchange.error());
            }
            if (exchange.getOutcome().endsWith("_expired")) {
                throw new IllegalStateException("Data expired before it was verified; raise the cluster's log_retention"
                        + " and snapshot_retention above the longest outage: " + exchange.error());
            }
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new IllegalStateException("The cluster did not recover within " + RECOVERY_TIMEOUT.toMinutes()
                        + " minutes: " + exchange.error());
            }
            Thread.sleep(RETRY_INTERVAL);
            exchange = attempt.get();
        }
        return Objects.requireNonNull(exchange.response());
    }

    @Override
    public void close() {
        client.close();
    }
}
