package io.tidemark.broker.catalog;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.CreateCollection;
import io.tidemark.api.proto.DropCollection;
import io.tidemark.broker.fanout.Deadline;

/** Creates, finds and drops collections. */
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
}
