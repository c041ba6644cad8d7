package io.tidemark.broker.api.admin;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.CreateCollection;
import io.tidemark.broker.catalog.CollectionService;
import io.tidemark.broker.catalog.Commands;
import io.tidemark.broker.http.Exchange;
import io.tidemark.broker.http.JsonRoute;
import io.tidemark.broker.http.Method;
import io.tidemark.broker.json.JsonBody;
import io.tidemark.broker.json.Responses;
import io.tidemark.broker.search.DocumentService;
import io.tidemark.broker.snapshot.SnapshotRequest;
import io.tidemark.query.Deadline;
import java.util.List;

/** Lists, creates, describes and drops collections. */
public record CollectionRoutes(ClusterView view, CollectionService collections, DocumentService documents) {
    private static final int DEFAULT_COLLECTION_LIMIT = 100;
    private static final int MAX_COLLECTION_LIMIT = 1_000;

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
                new JsonRoute(
                        Method.PUT, path, "create_collection", Exchange.DEADLINE_PARAMETERS, this::createCollection),
                new JsonRoute(Method.GET, path, "get_collection", this::getCollection),
                new JsonRoute(
                        Method.DELETE, path, "drop_collection", Exchange.DEADLINE_PARAMETERS, this::dropCollection),
                new JsonRoute(
                        Method.POST, path + "/drop", "post_drop", Exchange.DEADLINE_PARAMETERS, this::dropByPost));
    }

    private JsonBody listCollections(Exchange exchange) {
        String afterName =
                exchange.queryParameters().getOrDefault("after", List.of("")).getFirst();
        long limit =
                exchange.getIntegerParameter("limit", 1, MAX_COLLECTION_LIMIT).orElse(DEFAULT_COLLECTION_LIMIT);
        return Responses.describeCollections(collections.listCollections(
                afterName, (int) limit, exchange.key()::coversCollection, exchange.createDefaultDeadline()));
    }

    private JsonBody createCollection(Exchange exchange) {
        String name = Exchange.checkCollectionName(exchange.pathParameter());
        CreateCollection settings =
                AdminParser.parseCollectionSettings(name, exchange.readBody(), view.getPartitionCount());
        return Responses.describeCollection(collections.createCollection(
                settings, exchange.getCommitDeadlineTs(), exchange.createChangeDeadline()));
    }

    /** Counts at a fresh cut, so that the result reflects every acknowledged write, creation and drop. */
    private JsonBody getCollection(Exchange exchange) {
        String name = exchange.getCollectionName();
        Deadline deadline = exchange.createDefaultDeadline();
        collections.getCurrentCollection(name, deadline);
        return countDocuments(name, deadline);
    }

    /** A proxy may repeat a DELETE whose response it has lost, and then reports that the collection does not exist. */
    private JsonBody dropByPost(Exchange exchange) {
        if (exchange.readBody().length > 0) {
            throw new TidemarkException(ErrorCode.INVALID_REQUEST, "A drop has no body; send none");
        }
        return dropCollection(exchange);
    }

    private JsonBody dropCollection(Exchange exchange) {
        String name = exchange.getCollectionName();
        Deadline deadline = exchange.createChangeDeadline();
        long commitDeadlineTs = exchange.getCommitDeadlineTs();
        Commands.checkClientDeadline(view, commitDeadlineTs);
        while (true) {
            Collection collection = collections.getCurrentCollection(name, deadline);
            JsonBody description = describeBeforeDrop(collection);
            try {
                long droppedTs = collections.dropCollection(collection, commitDeadlineTs, deadline);
                return json -> {
                    description.writeFields(json);
                    json.writeNumberProperty("dropped_ts", droppedTs);
                };
            } catch (TidemarkException e) {
                // A replacement may have taken the name since the lookup.
                if (e.getCode() != ErrorCode.COLLECTION_NOT_FOUND) {
                    throw e;
                }
            }
        }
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
}
