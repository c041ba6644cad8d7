package io.tidemark.broker.usage;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.Stage;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.proto.Collection;
import io.tidemark.broker.http.Exchange;
import io.tidemark.broker.http.JsonRoute;
import io.tidemark.broker.json.JsonBody;
import io.tidemark.node.UsageCounters;
import io.tidemark.node.UsageCounters.Counter;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Charges the requests for documents to their collections, and logs the slow reads. Thread-safe. */
public record RequestMeter(ClusterView view, UsageCounters usage, SlowQueryLog slowQueries) {
    private static final Map<String, Counter> COUNTERS_BY_OPERATION = Map.of(
            "search", Counter.SEARCH_COUNT,
            "get", Counter.READ_COUNT,
            "scan", Counter.READ_COUNT,
            "changes", Counter.READ_COUNT,
            "write", Counter.WRITE_COUNT);

    /** Returns a listener that also adds each duration to the trace of the calling thread's request. */
    public static Stage.Listener traceStages(Stage.Listener listener) {
        return (stage, durationNanos) -> {
            listener.recordDuration(stage, durationNanos);
            if (RequestTrace.CURRENT.isBound()) {
                RequestTrace.CURRENT.get().addDuration(stage, durationNanos);
            }
        };
    }

    public List<JsonRoute> meterRoutes(List<JsonRoute> routes) {
        return routes.stream().map(this::meterRoute).toList();
    }

    private JsonRoute meterRoute(JsonRoute route) {
        Counter counter = COUNTERS_BY_OPERATION.get(route.operation());
        return counter == null
                ? route
                : new JsonRoute(
                        route.method(),
                        route.path(),
                        route.operation(),
                        route.parameterNames(),
                        exchange -> runHandler(route, counter, exchange));
    }

    private JsonBody runHandler(JsonRoute route, Counter counter, Exchange exchange) {
        RequestTrace trace = new RequestTrace();
        Exchange traced = exchange.withBodySource(() -> trace.readBody(exchange.bodySource()));
        try {
            JsonBody response = counter == Counter.WRITE_COUNT
                    ? route.handler().apply(traced)
                    : ScopedValue.where(RequestTrace.CURRENT, trace)
                            .call(() -> route.handler().apply(traced));
            recordRequest(route, counter, exchange, trace, null);
            return response;
        } catch (TidemarkException refusal) {
            recordRequest(route, counter, exchange, trace, refusal.getCode());
            throw refusal;
        }
    }

    private void recordRequest(
            JsonRoute route, Counter counter, Exchange exchange, RequestTrace trace, @Nullable ErrorCode errorCode) {
        Collection collection = view.findCollection(exchange.pathParameter());
        // The clients read the cluster's timestamp with a write whose deadline has passed.
        if (collection == null || errorCode == ErrorCode.COMMIT_DEADLINE_PASSED) {
            return;
        }
        usage.addAmount(collection.getId(), errorCode == null ? counter : Counter.ERROR_COUNT, 1);
        if (counter == Counter.WRITE_COUNT) {
            usage.addAmount(collection.getId(), Counter.WRITE_BYTES, errorCode == null ? trace.getBodySizeBytes() : 0);
            return;
        }
        long durationNanos = System.nanoTime() - exchange.arrivalNanos();
        if (counter == Counter.SEARCH_COUNT && errorCode == null) {
            usage.addAmount(collection.getId(), Counter.SEARCH_NANOS, durationNanos);
        }
        slowQueries.recordRead(route.operation(), exchange, trace, durationNanos, errorCode);
    }
}
