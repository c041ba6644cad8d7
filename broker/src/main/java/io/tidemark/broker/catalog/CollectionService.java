package io.tidemark.broker.catalog;

import com.google.common.collect.Streams;
import io.tidemark.api.CommitUnknownException;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.CreateCollection;
import io.tidemark.api.proto.DropCollection;
import io.tidemark.broker.admission.RollbackGate;
import io.tidemark.query.Deadline;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Creates, finds, lists and drops collections. */
public final class CollectionService {
    private final ControllerClient controller;
    private final Function<String, @Nullable Collection> collectionFinder;

    public CollectionService(ControllerClient controller) {
        this(controller, name -> controller.getView().findCollection(name));
    }

    /** @param collectionFinder replaces the catalog in lookups by name */
    public CollectionService(ControllerClient controller, Function<String, @Nullable Collection> collectionFinder) {
        this.controller = controller;
        this.collectionFinder = collectionFinder;
    }

    /** The view may lag a creation that another broker acknowledged, so a miss is confirmed at a fresh cut. */
    public Collection getCollection(String name, Deadline deadline) {
        RollbackGate.checkView(controller.getView());
        Collection collection = collectionFinder.apply(name);
        return collection != null ? collection : getCurrentCollection(name, deadline);
    }

    /** Returns the collection as of a cut that follows this call. */
    public Collection getCurrentCollection(String name, Deadline deadline) {
        RollbackGate.checkView(controller.getView());
        Futures.awaitController(controller.requestFreshCut(), deadline);
        Collection collection = collectionFinder.apply(name);
        if (collection == null) {
            throw new TidemarkException(
                    ErrorCode.COLLECTION_NOT_FOUND,
                    "Collection '" + name + "' does not exist; create it with PUT /v1/collections/" + name);
        }
        return collection;
    }

    /** Returns the visible collections after {@code afterName} by name, as of a cut that follows this call. */
    public CollectionPage listCollections(String afterName, int limit, Predicate<String> isVisible, Deadline deadline) {
        RollbackGate.checkView(controller.getView());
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
        RollbackGate.checkView(controller.getView());
        Command command = Command.newBuilder().setCreateCollection(settings).build();
        return Futures.awaitController(controller.submitCommand(command), deadline)
                .getCollection();
    }

    /**
     * Returns the timestamp of the drop. Any refusal but {@code commit_unknown} means that this call drops nothing,
     * because a client repeats it by name, which may by then belong to another collection.
     */
    public long dropCollection(Collection collection, Deadline deadline) {
        long remainingMicros = TimeUnit.NANOSECONDS.toMicros(deadline.getRemainingNanos());
        if (remainingMicros <= 0) {
            throw new TidemarkException(
                    ErrorCode.UNAVAILABLE, deadline.timeoutMs() + " ms passed before the drop was sent; retry it");
        }
        ClusterView view = controller.getView();
        long commitDeadlineTs = view.getLatestCut().getTs() + remainingMicros;
        Command command = Command.newBuilder()
                .setDropCollection(DropCollection.newBuilder()
                        .setCollectionId(collection.getId())
                        .setCommitDeadlineTs(commitDeadlineTs))
                .build();
        try {
            return Futures.awaitController(controller.submitCommand(command), deadline)
                    .getTs();
        } catch (TidemarkException e) {
            if (e.getCode() == ErrorCode.COLLECTION_NOT_FOUND) {
                throw e;
            }
            // Read first, so that the view has every drop through it.
            long latestTs = view.getLatestCut().getTs();
            long droppedTs = view.getDroppedTs(collection.getId());
            if (droppedTs != 0) {
                return droppedTs;
            }
            if (latestTs >= commitDeadlineTs && !view.isCollectionDropped(collection.getId())) {
                throw e;
            }
            throw new CommitUnknownException(
                    "The controller did not confirm the drop of collection '" + collection.getName()
                            + "' with created_ts " + collection.getCreatedTs()
                            + ". It commits at or before commit_deadline_ts, or never; GET the collection to find out",
                    commitDeadlineTs);
        }
    }

    /** {@code nextAfterName} is null exactly when no collection follows. */
    public record CollectionPage(
            List<Collection> collections, @Nullable String nextAfterName) {}
}
