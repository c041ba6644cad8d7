package io.tidemark.broker.http;

import com.google.common.util.concurrent.Uninterruptibles;
import io.helidon.common.uri.UriQuery;
import io.helidon.http.Header;
import io.helidon.http.HeaderNames;
import io.helidon.http.HeaderValues;
import io.helidon.http.Method;
import io.helidon.webserver.CloseConnectionException;
import io.helidon.webserver.http.ServerResponse;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.broker.admission.MemoryBudget;
import io.tidemark.broker.admission.MemoryBudget.Reservation;
import io.tidemark.broker.http.RouteTable.TimedRoute;
import io.tidemark.broker.json.BatchParser;
import io.tidemark.broker.json.BatchParser.Item;
import io.tidemark.broker.json.JsonBody;
import io.tidemark.broker.json.Responses;
import io.tidemark.security.ApiKey;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the requests of a batch concurrently, each as if it had been sent alone, and streams each response as soon as it
 * is ready. Responses that are ready together leave in one write. See {@code journal/request-batching.md}.
 */
final class BatchRunner {
    private static final Logger LOGGER = LoggerFactory.getLogger(BatchRunner.class);
    private static final Header CONTENT_TYPE =
            HeaderValues.createCached(HeaderNames.CONTENT_TYPE, "application/x-ndjson");
    private static final Set<String> OPERATIONS = Set.of("search", "get", "write");
    private static final int BUFFER_BYTES = 32 << 10;

    private record Outcome(int index, int status, JsonBody body, Reservation memory) {}

    private final RouteTable routes;
    private final MemoryBudget memoryBudget;
    private final BrokerMetrics metrics;
    /** Bounds the memory that small requests hold without a reservation, as the connection limit does for others. */
    private final Semaphore requestPermits = new Semaphore(HttpServer.MAX_CONNECTION_COUNT);

    BatchRunner(RouteTable routes, MemoryBudget memoryBudget, BrokerMetrics metrics) {
        this.routes = routes;
        this.memoryBudget = memoryBudget;
        this.metrics = metrics;
    }

    void runBatch(List<Item> items, ApiKey key, long arrivalNanos, ServerResponse response) {
        if (!requestPermits.tryAcquire(items.size())) {
            memoryBudget.recordContention();
            throw new TidemarkException(
                    ErrorCode.OVERLOADED, "This broker runs too many batched requests; retry, or add brokers");
        }
        BlockingQueue<Outcome> outcomes = new LinkedBlockingQueue<>();
        for (int i = 0; i < items.size(); i++) {
            int index = i;
            Thread.startVirtualThread(() -> outcomes.add(runRequest(index, items.get(index), key, arrivalNanos)));
        }
        int pendingCount = items.size();
        try {
            OutputStream output = new BufferedOutputStream(
                    ClientConnection.CURRENT
                            .get()
                            .monitorOutput(response.header(CONTENT_TYPE).outputStream()),
                    BUFFER_BYTES);
            while (pendingCount > 0) {
                // Every request ends by its own deadline.
                Outcome outcome = Uninterruptibles.takeUninterruptibly(outcomes);
                pendingCount--;
                writeOutcome(outcome, items.get(outcome.index()).maxResponseBytes(), output);
                if (pendingCount > 0 && outcomes.isEmpty()) {
                    output.flush();
                }
            }
            output.close();
        } catch (IOException | RuntimeException e) {
            // An error response would tell the client that none of the batch's writes has committed.
            throw new CloseConnectionException("The batch's response failed", e);
        } finally {
            for (; pendingCount > 0; pendingCount--) {
                Uninterruptibles.takeUninterruptibly(outcomes).memory().close();
            }
            requestPermits.release(items.size());
        }
    }

    private static void writeOutcome(Outcome outcome, int maxBytes, OutputStream output) throws IOException {
        try (Reservation _ = outcome.memory()) {
            if (outcome.status() == 200 && maxBytes != BatchParser.UNLIMITED_RESPONSE_BYTES) {
                writeLimitedResponse(outcome, maxBytes, output);
            } else {
                writeHeader(outcome.index(), outcome.status(), output);
                outcome.body().writeObject(output);
            }
        }
    }

    private static void writeLimitedResponse(Outcome outcome, int maxBytes, OutputStream output) throws IOException {
        try {
            LimitedResponseBuffer buffer = LimitedResponseBuffer.encodeBody(outcome.body(), maxBytes);
            writeHeader(outcome.index(), outcome.status(), output);
            buffer.writeTo(output);
        } catch (TidemarkException e) {
            writeHeader(outcome.index(), e.getCode().getHttpStatus(), output);
            Responses.describeError(e).writeObject(output);
        }
    }

    private static void writeHeader(int index, int status, OutputStream output) throws IOException {
        output.write(("{\"index\":" + index + ",\"status\":" + status + "}\n").getBytes(StandardCharsets.US_ASCII));
    }

    private Outcome runRequest(int index, Item item, ApiKey key, long arrivalNanos) {
        Reservation memory = memoryBudget.openReservation();
        String operation = RequestDispatcher.UNROUTED_OPERATION;
        TidemarkException failure;
        try {
            RouteTable.Match match = routes.matchPath(item.path());
            TimedRoute timedRoute = match.routes().get(Method.POST);
            if (timedRoute == null
                    || !(timedRoute.endpoint() instanceof JsonRoute route)
                    || !OPERATIONS.contains(route.operation())) {
                throw new TidemarkException(
                        ErrorCode.INVALID_REQUEST,
                        "'path' in a batch must be /v1/collections/{name}/ followed by search, get or write");
            }
            operation = route.operation();
            timedRoute.policy().checkKey(key, match.parameter());
            memory.setCollectionName(match.parameter());
            JsonBody body = route.handler()
                    .apply(new Exchange(UriQuery.empty(), item::body, match.parameter(), key, arrivalNanos, memory));
            timedRoute.timer().record(System.nanoTime() - arrivalNanos, TimeUnit.NANOSECONDS);
            return new Outcome(index, 200, body, memory);
        } catch (TidemarkException e) {
            failure = e;
        } catch (RuntimeException | Error e) {
            LOGGER.error("Operation {} failed", operation, e);
            failure = RequestDispatcher.createInternalFailure();
        }
        metrics.countError(operation, failure.getCode());
        return new Outcome(index, failure.getCode().getHttpStatus(), Responses.describeError(failure), memory);
    }
}
