package io.tidemark.broker.http;

import com.google.common.io.CountingOutputStream;
import io.helidon.common.buffers.DataReader;
import io.helidon.http.Header;
import io.helidon.http.HeaderNames;
import io.helidon.http.HeaderValues;
import io.helidon.http.Method;
import io.helidon.http.RequestException;
import io.helidon.http.Status;
import io.helidon.webserver.CloseConnectionException;
import io.helidon.webserver.http.Handler;
import io.helidon.webserver.http.RoutingResponse;
import io.helidon.webserver.http.ServerRequest;
import io.helidon.webserver.http.ServerResponse;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.broker.admission.MemoryBudget;
import io.tidemark.broker.admission.MemoryBudget.Reservation;
import io.tidemark.broker.admission.SharedQuota;
import io.tidemark.broker.http.RouteTable.TimedRoute;
import io.tidemark.broker.json.BatchParser;
import io.tidemark.broker.json.JsonBody;
import io.tidemark.broker.json.Responses;
import io.tidemark.security.ApiKey;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.exc.JacksonIOException;

/** Finds a request's endpoint, checks its API key, runs it, and turns every failure into a JSON error. */
final class RequestDispatcher implements Handler {
    static final Header JSON_CONTENT_TYPE = HeaderValues.createCached(HeaderNames.CONTENT_TYPE, "application/json");
    private static final Header RETRY_AFTER = HeaderValues.createCached(HeaderNames.RETRY_AFTER, 1);
    private static final Header BEARER_CHALLENGE = HeaderValues.createCached(HeaderNames.WWW_AUTHENTICATE, "Bearer");
    /** Unlike {@code Connection: close}, it tells a client not to open another connection. */
    private static final Header STOPPING = HeaderValues.createCached("Tidemark-Stopping", "true");

    private static final Logger LOGGER = LoggerFactory.getLogger(RequestDispatcher.class);

    static final String UNROUTED_OPERATION = "none";

    /** The objects of a listing take up to this many times the size of its JSON. */
    private static final long LISTING_MEMORY_FACTOR = 4;

    private final RouteTable routeTable;
    private final BatchRunner batchRunner;
    private final Authenticator authenticator;
    private final BrowserGuard guard;
    private final MemoryBudget memoryBudget;
    /** One permit for each connection, so that one collection's waiting requests cannot occupy all of them. */
    private final SharedQuota requestPermits;

    private final BrokerMetrics metrics;
    private volatile boolean isDraining;
    private volatile boolean isRefusing;

    RequestDispatcher(
            List<Endpoint> endpoints,
            Authenticator authenticator,
            BrowserGuard guard,
            MemoryBudget memoryBudget,
            int maxConnectionCount,
            BrokerMetrics metrics) {
        this.requestPermits = new SharedQuota(maxConnectionCount);
        this.authenticator = authenticator;
        this.guard = guard;
        this.memoryBudget = memoryBudget;
        this.metrics = metrics;
        this.routeTable = new RouteTable(
                Stream.concat(endpoints.stream(), Stream.of(new BatchRoute())).toList(), metrics);
        this.batchRunner = new BatchRunner(routeTable, memoryBudget, metrics);
    }

    static TidemarkException createInternalFailure() {
        return new TidemarkException(ErrorCode.INTERNAL, "The broker failed unexpectedly; see its log");
    }

    static TidemarkException createStopFailure() {
        return new TidemarkException(ErrorCode.UNAVAILABLE, "This broker is stopping; use another");
    }

    static void acquirePermit(SharedQuota permits, String shareName, MemoryBudget memoryBudget) {
        if (!permits.tryAcquire(shareName, 1)) {
            memoryBudget.recordContention();
            throw new TidemarkException(
                    ErrorCode.OVERLOADED, "This broker runs too many requests; retry, or add brokers");
        }
    }

    /** A write's timeout starts after its upload, so one whose body arrives from now on could outlast the stop. */
    void startRefusing() {
        isDraining = true;
        isRefusing = true;
    }

    void startDraining() {
        isDraining = true;
    }

    @Override
    public void handle(ServerRequest request, ServerResponse response) {
        ClientConnection connection = ClientConnection.CURRENT.get();
        connection.enterState(ClientConnection.State.PROCESSING);
        try {
            dispatchRequest(request, response, connection.getFramer());
        } finally {
            connection.enterState(ClientConnection.State.IDLE);
        }
    }

    private void dispatchRequest(ServerRequest request, ServerResponse response, RequestFramer framer) {
        long arrivalNanos = System.nanoTime();
        String operation = UNROUTED_OPERATION;
        // A slow request may be the only one on which its client can learn of the stop.
        response.beforeSend(() -> {
            if (isDraining) {
                response.header(HeaderValues.CONNECTION_CLOSE).header(STOPPING);
                framer.closeAfterResponse();
            }
        });
        try {
            framer.getBody().checkFraming();
            guard.checkHeaders(request.headers());
            Method method = request.prologue().method();
            String path = request.prologue().uriPath().rawPath();
            if (isDraining && path.equals("/readyz")) {
                throw createStopFailure();
            }
            RouteTable.Match match = routeTable.matchPath(path);
            Map<Method, TimedRoute> routes = match.routes();
            TimedRoute timedRoute = routes.get(method.equals(Method.HEAD) ? Method.GET : method);
            if (timedRoute == null) {
                refuseRoute(request, response, routes);
                return;
            }
            operation = timedRoute.endpoint().operation();
            ApiKey key = authorizeRequest(request, timedRoute.policy(), match.parameter());
            // A route without a collection has its own share, under a name that no collection can have.
            String shareName = match.parameter().isEmpty() ? path : match.parameter();
            byte[] prefix = {};
            if (timedRoute.endpoint() instanceof BatchRoute) {
                // Until a batch is parsed, only the collection of its first request is known.
                prefix = readBatchPrefix(framer.getBody(), path);
                shareName = MemoryBudget.getUploadShareName(batchRunner.findFirstCollection(prefix, key));
            }
            acquirePermit(requestPermits, shareName, memoryBudget);
            try (Reservation memory = memoryBudget.openReservation()) {
                memory.setCollectionName(shareName);
                BodyReader body = new BodyReader(framer.getBody(), prefix, memory);
                switch (timedRoute.endpoint()) {
                    case BatchRoute _ -> {
                        List<BatchParser.Item> items = BatchParser.parseBatch(readBody(body));
                        batchRunner.runBatch(items, memory, key, arrivalNanos, response);
                    }
                    case JsonRoute route -> {
                        checkParameters(request, route);
                        Exchange exchange = new Exchange(
                                request.query(), () -> readBody(body), match.parameter(), key, arrivalNanos, memory);
                        sendJson(request, response, runHandler(route, exchange));
                    }
                    case ContentRoute route -> sendContent(request, response, route, memory);
                }
            } finally {
                requestPermits.releaseAmount(shareName, 1);
            }
            timedRoute.timer().record(System.nanoTime() - arrivalNanos, TimeUnit.NANOSECONDS);
        } catch (TidemarkException e) {
            sendError(request, response, operation, Status.create(e.getCode().getHttpStatus()), e);
        } catch (RequestException | CloseConnectionException e) {
            throw e;
        } catch (UncheckedIOException | JacksonIOException | DataReader.InsufficientDataAvailableException e) {
            throw new CloseConnectionException("The client's connection failed", e);
        } catch (RuntimeException e) {
            LOGGER.error("Operation {} failed", operation, e);
            if (!((RoutingResponse) response).reset()) {
                throw new CloseConnectionException("The response failed after it began", e);
            }
            sendError(request, response, operation, Status.INTERNAL_SERVER_ERROR_500, createInternalFailure());
        }
    }

    /**
     * Reads of documents reserve their responses while they build them. The response of any other {@code GET} is measured here.
     * That of a mutation is not, because a refusal would deny its effect.
     */
    static JsonBody runHandler(JsonRoute route, Exchange exchange) {
        JsonBody body = route.handler().apply(exchange);
        if (route.method().equals(Method.GET) && exchange.memory().isEmpty()) {
            CountingOutputStream counter = new CountingOutputStream(OutputStream.nullOutputStream());
            body.writeObject(counter);
            exchange.memory().reserveAllocatedBytes(LISTING_MEMORY_FACTOR * counter.getCount());
        }
        return body;
    }

    private byte[] readBatchPrefix(RequestBody body, String shareName) {
        acquirePermit(requestPermits, shareName, memoryBudget);
        try {
            return BodyReader.readPrefix(body);
        } finally {
            requestPermits.releaseAmount(shareName, 1);
        }
    }

    private byte[] readBody(BodyReader body) {
        byte[] content = body.readBody();
        if (isRefusing) {
            throw createStopFailure();
        }
        return content;
    }

    private ApiKey authorizeRequest(ServerRequest request, AccessPolicy policy, String pathParameter) {
        if (policy.scope() == AccessPolicy.Scope.PUBLIC) {
            return Authenticator.ANONYMOUS_KEY;
        }
        BrowserGuard.checkFetchSite(request.headers());
        ApiKey key = authenticator.authenticateRequest(request.headers());
        policy.checkKey(key, pathParameter);
        return key;
    }

    private void refuseRoute(ServerRequest request, ServerResponse response, Map<Method, TimedRoute> routes) {
        String path = request.prologue().uriPath().rawPath();
        String allowedMethods = routes.keySet().stream().map(Method::text).collect(Collectors.joining(", "));
        Status status = Status.NOT_FOUND_404;
        String message = "Unknown path " + path + "; the API is under /v1/collections/{name}, /v1/pins and /v1/status";
        if (!allowedMethods.isEmpty()) {
            response.header(HeaderNames.ALLOW, allowedMethods);
            status = Status.METHOD_NOT_ALLOWED_405;
            message = path + " does not accept " + request.prologue().method().text() + "; use " + allowedMethods;
        }
        sendError(
                request,
                response,
                UNROUTED_OPERATION,
                status,
                new TidemarkException(ErrorCode.INVALID_REQUEST, message));
    }

    private void sendError(
            ServerRequest request, ServerResponse response, String operation, Status status, TidemarkException error) {
        metrics.countError(operation, error.getCode());
        if (error.getCode() == ErrorCode.OVERLOADED) {
            response.header(RETRY_AFTER);
        } else if (error.getCode() == ErrorCode.UNAUTHORIZED) {
            response.header(BEARER_CHALLENGE);
        }
        if (!ClientConnection.CURRENT.get().getFramer().getBody().isDiscardable()) {
            response.header(HeaderValues.CONNECTION_CLOSE);
        }
        response.status(status);
        sendJson(request, response, Responses.describeError(error));
    }

    private static void sendContent(
            ServerRequest request, ServerResponse response, ContentRoute route, Reservation memory) {
        byte[] content = route.content().get();
        // Helidon copies the content into its own buffer.
        memory.reserveAllocatedBytes(2L * content.length);
        BrowserGuard.CONTENT_HEADERS.forEach(response::header);
        response.header(HeaderNames.CONTENT_TYPE, route.contentType());
        if (request.prologue().method().equals(Method.HEAD)) {
            response.send();
        } else {
            ResponseStream.sendBytes(response, content);
        }
    }

    private static void sendJson(ServerRequest request, ServerResponse response, JsonBody body) {
        if (request.prologue().method().equals(Method.HEAD)) {
            response.send();
            return;
        }
        ResponseStream output = new ResponseStream(response.header(JSON_CONTENT_TYPE));
        body.writeObject(output);
        try {
            output.finishResponse();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void checkParameters(ServerRequest request, JsonRoute route) {
        if (request.query().isEmpty()) {
            return;
        }
        for (String name : request.query().names()) {
            if (!route.parameterNames().contains(name)) {
                String expected = route.parameterNames().isEmpty()
                        ? "this operation has none, so pass options in the JSON body"
                        : "expected " + String.join(" or ", route.parameterNames());
                throw new TidemarkException(
                        ErrorCode.INVALID_REQUEST, "Unknown query parameter '" + name + "'; " + expected);
            }
        }
    }
}
