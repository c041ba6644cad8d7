package io.tidemark.broker.usage;

import io.tidemark.api.TidemarkException;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.Statistics;
import io.tidemark.broker.catalog.CollectionService;
import io.tidemark.broker.http.Exchange;
import io.tidemark.broker.http.JsonRoute;
import io.tidemark.broker.http.Method;
import io.tidemark.broker.json.JsonBody;
import io.tidemark.broker.search.DocumentService;
import io.tidemark.broker.snapshot.SnapshotRequest;
import io.tidemark.node.UsageCounters.Counter;
import io.tidemark.query.Deadline;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;
import tools.jackson.core.JsonGenerator;

/** Reports the size of collections, and what their requests have cost. */
public record UsageRoutes(
        ClusterView view, CollectionService collections, DocumentService documents, UsageCollector collector) {
    private static final int MAX_PAGE_SIZE = 100;
    private static final int SIZE_READ_CONCURRENCY = 8;

    public List<JsonRoute> listRoutes() {
        return List.of(
                new JsonRoute(Method.GET, "/v1/collections/*/usage", "get_usage", this::getUsage),
                new JsonRoute(Method.GET, "/v1/usage", "list_usage", List.of("after", "limit"), this::listUsage));
    }

    private JsonBody getUsage(Exchange exchange) {
        Deadline deadline = exchange.createDefaultDeadline();
        Collection collection = collections.getCurrentCollection(exchange.getCollectionName(), deadline);
        Optional<Statistics> size = Optional.of(measureSize(collection, deadline));
        UsageCollector.Totals totals = collector.collectTotals(List.of(collection), deadline);
        return json -> writeUsage(json, collection, size, totals, 0);
    }

    private JsonBody listUsage(Exchange exchange) {
        Deadline deadline = exchange.createDefaultDeadline();
        CollectionService.CollectionPage page = collections.listCollections(
                exchange.queryParameters().getOrDefault("after", List.of("")).getFirst(),
                (int) exchange.getIntegerParameter("limit", 1, MAX_PAGE_SIZE).orElse(MAX_PAGE_SIZE),
                exchange.key()::coversCollection,
                deadline);
        UsageCollector.Totals totals = collector.collectTotals(page.collections(), deadline);
        List<Optional<Statistics>> sizes = page.collections().stream()
                .gather(Gatherers.mapConcurrent(
                        SIZE_READ_CONCURRENCY, collection -> tryMeasureSize(collection, deadline)))
                .toList();
        return json -> {
            json.writeArrayPropertyStart("collections");
            for (int index = 0; index < sizes.size(); index++) {
                json.writeStartObject();
                writeUsage(json, page.collections().get(index), sizes.get(index), totals, index);
                json.writeEndObject();
            }
            json.writeEndArray();
            json.writeStringProperty("next_after", page.nextAfterName());
        };
    }

    private Statistics measureSize(Collection collection, Deadline deadline) {
        SnapshotRequest latest = SnapshotRequest.createFresh(view.getLatestCut().getTs());
        return documents.measureSize(collection.getName(), latest, deadline);
    }

    /** The list is needed most while one collection overloads its readers, so that one must not fail it. */
    private Optional<Statistics> tryMeasureSize(Collection collection, Deadline deadline) {
        try {
            return Optional.of(measureSize(collection, deadline));
        } catch (TidemarkException _) {
            return Optional.empty();
        }
    }

    private static void writeUsage(
            JsonGenerator json,
            Collection collection,
            Optional<Statistics> size,
            UsageCollector.Totals totals,
            int index) {
        json.writeStringProperty("name", collection.getName());
        size.ifPresent(statistics -> {
            json.writeNumberProperty("document_count", statistics.getDocumentCount());
            json.writeNumberProperty("stored_bytes", statistics.getTotalLength());
        });
        json.writeNumberProperty("search_count", totals.getTotal(index, Counter.SEARCH_COUNT));
        json.writeNumberProperty("search_seconds", totals.getTotal(index, Counter.SEARCH_NANOS) / 1e9);
        json.writeNumberProperty("reader_seconds", totals.getTotal(index, Counter.READER_NANOS) / 1e9);
        json.writeNumberProperty("read_count", totals.getTotal(index, Counter.READ_COUNT));
        json.writeNumberProperty("write_count", totals.getTotal(index, Counter.WRITE_COUNT));
        json.writeNumberProperty("write_bytes", totals.getTotal(index, Counter.WRITE_BYTES));
        json.writeNumberProperty("error_count", totals.getTotal(index, Counter.ERROR_COUNT));
        json.writeNumberProperty("missing_node_count", totals.missingNodeCount);
    }
}
