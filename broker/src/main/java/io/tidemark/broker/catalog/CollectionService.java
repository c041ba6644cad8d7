package io.tidemark.broker.catalog;

import com.google.common.collect.Streams;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.CreateCollection;
import io.tidemark.api.proto.DropCollection;
import io.tidemark.query.Deadline;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Creates, finds, lists and drops collections. */
public final class CollectionService {
    private final ControllerClient controller;

    public CollectionService(ControllerClient controller) {
        this.controller = controller;
    }

    /** The view may lag a creation that another broker acknowledged, so a miss is confirmed at a fresh cut. */
    public Collection getCollection(String name, Deadline deadline) {
        Collection collection = controller.getView().findCollection(name);
        return collection != null ? collection : getCurrentCollection(name, deadline);
    }

    /** Returns the collection as of a cut that follows this call. */
    public Collection getCurrentCollection(String name, Deadline deadline) {
        Futures.awaitController(controller.requestFreshCut(), deadline);
        Collection collection = controller.getView().findCollection(name);
        if (collection == null) {
            throw new TidemarkException(
                    ErrorCode.COLLECTION_NOT_FOUND,
                    "Collection '" + name + "' does not exist; create it with PUT /v1/collections/" + name);
        }
        return collection;
    }

    /** Returns the visible collections after {@code afterName} by name, as of a cut that follows this call. */
    public CollectionPage listCollections(String afterName, int limit, Predicate<String> isVisible, Deadline deadline) {
        Futures.awaitController(controller.requestFreshCut(), deadline);
        List<Collection> collections = Streams.stream(controller.getView().listCollections(afterName))
                .filter(collection -> isVisible.test(collection.getName()))
                .limit(limit + 1L)
                .toList();
        return collections.size() <= limit
                ? new CollectionPage(collections, null)
                : new CollectionPage(
                        collections.subList(0, limit),
                        collections.get(limit - 1).getName());
    }

    public Collection createCollection(CreateCollection settings, Deadline deadline) {
        Command command = Command.newBuilder().setCreateCollection(settings).build();
        return Futures.awaitController(controller.submitCommand(command), deadline)
                .getCollection();
    }

    /** Returns the timestamp of the drop. */
    public long dropCollection(Collection collection, Deadline deadline) {
        Command command = Command.newBuilder()
                .setDropCollection(DropCollection.newBuilder().setCollectionId(collection.getId()))
                .build();
        return Futures.awaitController(controller.submitCommand(command), deadline)
                .getTs();
    }

    /** {@code nextAfterName} is null exactly when no collection follows. */
    public record CollectionPage(
            List<Collection> collections, @Nullable String nextAfterName) {}
}
