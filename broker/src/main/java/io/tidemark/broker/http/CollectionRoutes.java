package io.tidemark.broker.http;

import io.helidon.http.Method;
import io.tidemark.api.Limits;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.CreateCollection;
import io.tidemark.broker.admission.LargeRequestParser;
import io.tidemark.broker.catalog.CollectionService;
import io.tidemark.broker.json.AdminParser;
import io.tidemark.broker.json.JsonBody;
import io.tidemark.broker.json.ReadParser;
import io.tidemark.broker.json.Responses;
import io.tidemark.broker.json.WriteParser;
import io.tidemark.broker.search.DocumentService;
import io.tidemark.broker.search.GetRequest;
import io.tidemark.broker.search.ScanRequest;
import io.tidemark.broker.search.SearchRequest;
import io.tidemark.broker.search.SearchService;
import io.tidemark.broker.snapshot.SnapshotRequest;
import io.tidemark.broker.write.PatchGuard;
import io.tidemark.broker.write.WriteRequest;
import io.tidemark.broker.write.WriteService;
import io.tidemark.query.Deadline;
import java.util.List;
import java.util.OptionalLong;

/** The handlers under {@code /v1/collections}. */
public record CollectionRoutes(
        ClusterView view,
        CollectionService collections,
        WriteService writes,
        SearchService searches,
        DocumentService documents) {
    private static final int DEFAULT_COLLECTION_LIMIT = 100;
    private static final int MAX_COLLECTION_LIMIT = 1_000;
    private static final int DEFAULT_CHANGE_LIMIT = 1_000;
    private static final int MAX_CHANGE_LIMIT = 10_000;

    private static final int DROP_COUNT_TIMEOUT_MS = 1_000;

    public List<JsonRoute> listRoutes() {
        String path = "/v1/collections/*";
        return List.of(
                new JsonRoute(
                        Method.GET,
                        "/v1/collections",
                        "list_collections",
                        List.of("after", "limit"),
                        this::listCollections),
                new JsonRoute(Method.PUT, path, "create_collection", this::createCollection),
                new JsonRoute(Method.GET, path, "get_collection", this::getCollection),
                new JsonRoute(Method.DELETE, path, "drop_collection", this::dropCollection),
                new JsonRoute(
                        Method.POST,
                        path + "/write",
                        "write",
                        List.of("timeout_ms", "commit_deadline_ts"),
                        this::commitWrite),
                new JsonRoute(Method.POST, path + "/search", "search", this::searchCollection),
                new JsonRoute(Method.POST, path + "/get", "get", this::getDocuments),
                new JsonRoute(Method.POST, path + "/scan", "scan", this::scanCollection),
                new JsonRoute(
                        Method.GET, path + "/changes", "changes", List.of("after_ts", "limit"), this::readChanges));
    }

    private JsonBody listCollections(Exchange exchange) {
        String afterName = exchange.query().first("after").orElse("");
        long limit =
                exchange.getIntegerParameter("limit", 1, MAX_COLLECTION_LIMIT).orElse(DEFAULT_COLLECTION_LIMIT);
        return Responses.describeCollections(collections.listCollections(
                afterName, (int) limit, exchange.key()::coversCollection, exchange.createDefaultDeadline()));
    }

    private JsonBody createCollection(Exchange exchange) {
        String name = exchange.getCollectionName();
        CreateCollection settings =
                AdminParser.parseCollectionSettings(name, exchange.readBody(), view.getPartitionCount());
        return Responses.describeCollection(collections.createCollection(settings, exchange.createDefaultDeadline()));
    }

    /** Counts at a fresh cut, so that the result reflects every acknowledged write, creation and drop. */
    private JsonBody getCollection(Exchange exchange) {
        String name = exchange.getCollectionName();
        Deadline deadline = exchange.createDefaultDeadline();
        collections.getCurrentCollection(name, deadline);
        return countDocuments(name, deadline);
    }

    private JsonBody dropCollection(Exchange exchange) {
        String name = exchange.getCollectionName();
        Deadline deadline = exchange.createDefaultDeadline();
        Collection collection = collections.getCurrentCollection(name, deadline);
        JsonBody description = describeBeforeDrop(collection);
        long droppedTs = collections.dropCollection(collection, deadline);
        return json -> {
            description.writeFields(json);
            json.writeNumberProperty("dropped_ts", droppedTs);
        };
    }

    private JsonBody describeBeforeDrop(Collection collection) {
        try {
            return countDocuments(collection.getName(), Deadline.startNow(DROP_COUNT_TIMEOUT_MS));
        } catch (TidemarkException e) {
            // A drop must work while readers are down; its response then has no count.
            return Responses.describeCollection(collection);
        }
    }

    private JsonBody countDocuments(String name, Deadline deadline) {
        SnapshotRequest latest = SnapshotRequest.createFresh(view.getLatestCut().getTs());
        return Responses.describeDocumentCount(documents.countDocuments(name, latest, deadline));
    }

    private JsonBody commitWrite(Exchange exchange) {
        String name = exchange.getCollectionName();
        int timeoutMs = (int) exchange.getIntegerParameter("timeout_ms", 1, Limits.MAX_TIMEOUT_MS)
                .orElse(WriteParser.DEFAULT_TIMEOUT_MS);
        OptionalLong commitDeadlineTs = exchange.getIntegerParameter("commit_deadline_ts", 0, ReadParser.MAX_TIMESTAMP);
        byte[] body = exchange.readBody();
        // The timeout starts after the upload, so that a slow link cannot use it up.
        long arrivalNanos = System.nanoTime();
        BodyParser<WriteRequest> parser = new BodyParser<>(
                content -> WriteParser.parseWrite(content, timeoutMs, commitDeadlineTs),
                ParsedRequestSizes::estimateWriteBytes,
                request -> new Deadline(arrivalNanos, request.timeoutMs()));
        var parsed = parser.parseBody(
                exchange,
                body,
                LargeRequestParser::parseWrite,
                new Deadline(arrivalNanos, WriteParser.scanTimeoutMs(body, timeoutMs)));
        long commitTs = new PatchGuard(view, collections, writes, documents)
                .commitWrite(name, parsed.request(), parsed.deadline(), exchange.memory());
        return json -> json.writeNumberProperty("commit_ts", commitTs);
    }

    private JsonBody searchCollection(Exchange exchange) {
        String name = exchange.getCollectionName();
        return Responses.describePage(ReadRunner.runRead(
                exchange,
                ReadParser::parseSearch,
                ParsedRequestSizes::estimateSearchBytes,
                SearchRequest::timeoutMs,
                (request, deadline) -> searches.searchCollection(name, request, deadline, exchange.memory())));
    }

    private JsonBody getDocuments(Exchange exchange) {
        String name = exchange.getCollectionName();
        return Responses.describeDocuments(ReadRunner.runRead(
                exchange,
                ReadParser::parseGet,
                ParsedRequestSizes::estimateGetBytes,
                GetRequest::timeoutMs,
                (request, deadline) -> documents.getDocuments(name, request, deadline, exchange.memory())));
    }

    private JsonBody scanCollection(Exchange exchange) {
        String name = exchange.getCollectionName();
        ScanRequest request = ReadParser.parseScan(exchange.readBody());
        return Responses.describeScan(documents.scanCollection(
                name, request, exchange.createDeadline(request.timeoutMs()), exchange.memory()));
    }

    private JsonBody readChanges(Exchange exchange) {
        String name = exchange.getCollectionName();
        long afterTs = exchange.getIntegerParameter("after_ts", 0, ReadParser.MAX_TIMESTAMP)
                .orElse(0);
        long limit = exchange.getIntegerParameter("limit", 1, MAX_CHANGE_LIMIT).orElse(DEFAULT_CHANGE_LIMIT);
        return Responses.describeChanges(
                writes.readChanges(name, afterTs, (int) limit, exchange.createDefaultDeadline(), exchange.memory()));
    }
}
