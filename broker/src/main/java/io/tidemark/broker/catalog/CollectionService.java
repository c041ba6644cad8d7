package io.tidemark.broker.catalog;

import com.google.common.collect.Streams;
import io.tidemark.api.CollectionNames;
import io.tidemark.api.CommitUnknownException;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.CollectionIdentity;
import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.CreateCollection;
import io.tidemark.api.proto.DropCollection;
import io.tidemark.api.proto.PublishCollection;
import io.tidemark.api.proto.RenewCollection;
import io.tidemark.broker.admission.RollbackGate;
import io.tidemark.query.Deadline;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Creates, finds, lists, publishes and drops collections. */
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
            throw createNotFoundFailure(name);
        }
        return collection;
    }

    private static TidemarkException createNotFoundFailure(String name) {
        return new TidemarkException(
                ErrorCode.COLLECTION_NOT_FOUND,
                "Collection '" + name + "' does not exist; "
                        + (CollectionNames.isHidden(name)
                                ? "it was published or dropped, or its lease ended"
                                : "create it with PUT /v1/collections/" + name));
    }

    /** Returns false if the view has dropped {@code collection} or published it again since it was looked up. */
    public boolean isCurrent(Collection collection) {
        Collection current = collectionFinder.apply(collection.getName());
        return current != null
                && current.getId() == collection.getId()
                && current.getPublishedTs() == collection.getPublishedTs();
    }

    /** Returns the visible collections after {@code afterName} by name, as of a cut that follows this call. */
    public CollectionPage listCollections(String afterName, int limit, Predicate<String> isVisible, Deadline deadline) {
        RollbackGate.checkView(controller.getView());
        Futures.awaitController(controller.requestFreshCut(), deadline);
        List<Collection> collections = Streams.stream(controller.getView().listCollections(afterName))
                .filter(collection ->
                        !CollectionNames.isHidden(collection.getName()) && isVisible.test(collection.getName()))
                .limit(limit + 1L)
                .toList();
        return collections.size() <= limit
                ? new CollectionPage(collections, null)
                : new CollectionPage(
                        collections.subList(0, limit),
                        collections.get(limit - 1).getName());
    }

    public Collection createCollection(CreateCollection settings, long clientDeadlineTs, Deadline deadline) {
        RollbackGate.checkView(controller.getView());
        Command command = Command.newBuilder().setCreateCollection(settings).build();
        return Commands.commitCommand(controller, command, clientDeadlineTs, deadline)
                .getCollection();
    }

    /** Makes the lease of a hidden collection end {@code ttlMs} from now. */
    public Collection renewCollection(String name, long ttlMs, Deadline deadline) {
        RollbackGate.checkView(controller.getView());
        Command command = Command.newBuilder()
                .setRenewCollection(RenewCollection.newBuilder().setName(name).setTtlMs(ttlMs))
                .build();
        return Commands.commitCommand(controller, command, Long.MAX_VALUE, deadline)
                .getCollection();
    }

    /**
     * Gives {@code source} the name {@code name} at one timestamp. As with {@link #dropCollection}, any refusal but {@code
     * commit_unknown} means that this call changes nothing.
     *
     * @param conditions has the fields that describe the predecessor
     */
    public Collection publishCollection(
            Collection source, String name, PublishCollection conditions, long clientDeadlineTs, Deadline deadline) {
        long commitDeadlineTs = Commands.computeCommitDeadline(controller.getView(), clientDeadlineTs, deadline);
        Command command = Command.newBuilder()
                .setPublishCollection(conditions.toBuilder()
                        .setCollectionId(source.getId())
                        .setSourceName(source.getName())
                        .setName(name)
                        .setCommitDeadlineTs(commitDeadlineTs))
                .build();
        try {
            return Commands.submitCommand(controller, command, commitDeadlineTs, clientDeadlineTs, deadline)
                    .getCollection();
        } catch (CommitUnknownException _) {
            // The cut is read first, so that the view has every publication through it.
            if (controller.getView().getLatestCut().getTs() >= commitDeadlineTs && isCurrent(source)) {
                throw createLateFailure("replacement", clientDeadlineTs);
            }
            throw new CommitUnknownException(
                    "The controller did not confirm that '" + source.getName() + "' with created_ts "
                            + CollectionIdentity.getFirstCreatedTs(source)
                            + " took the name '" + name
                            + "'. That commits at or before commit_deadline_ts, or never; GET the collection to find out",
                    commitDeadlineTs);
        }
    }

    /** Returns the view's collection {@code name} if it, or one that it is a reindex of, was published from the hidden collection {@code sourceName}. */
    public @Nullable Collection findPublished(String name, String sourceName) {
        Collection collection = collectionFinder.apply(name);
        return collection != null
                        && CollectionNames.isHidden(sourceName)
                        && Stream.concat(Stream.of(collection), collection.getReindexSourcesList().stream())
                                .anyMatch(published -> published.getSourceName().equals(sourceName))
                ? collection
                : null;
    }

    private TidemarkException createLateFailure(String operation, long clientDeadlineTs) {
        Commands.checkClientDeadline(controller.getView(), clientDeadlineTs);
        return new TidemarkException(
                ErrorCode.UNAVAILABLE, "The controller did not commit the " + operation + " in time; retry it");
    }

    /**
     * Returns the timestamp of the drop. Any refusal but {@code commit_unknown} means that this call drops nothing,
     * because a client repeats it by name, which may by then belong to another collection.
     */
    public long dropCollection(Collection collection, long clientDeadlineTs, Deadline deadline) {
        ClusterView view = controller.getView();
        long commitDeadlineTs = Commands.computeCommitDeadline(view, clientDeadlineTs, deadline);
        Command command = Command.newBuilder()
                .setDropCollection(DropCollection.newBuilder()
                        .setCollectionId(collection.getId())
                        .setName(collection.getName())
                        .setCommitDeadlineTs(commitDeadlineTs))
                .build();
        try {
            return Commands.submitCommand(controller, command, commitDeadlineTs, clientDeadlineTs, deadline)
                    .getTs();
        } catch (CommitUnknownException _) {
            // Read first, so that the view has every drop through it.
            long latestTs = view.getLatestCut().getTs();
            long droppedTs = view.getDroppedTs(collection.getId());
            if (droppedTs != 0 && view.isCollectionReplaced(collection.getId())) {
                // The name was never missing, and this command can no longer commit.
                throw createNotFoundFailure(collection.getName());
            }
            if (droppedTs != 0) {
                return droppedTs;
            }
            if (latestTs >= commitDeadlineTs && !view.isCollectionDropped(collection.getId())) {
                throw createLateFailure("drop", clientDeadlineTs);
            }
            throw new CommitUnknownException(
                    "The controller did not confirm the drop of collection '" + collection.getName()
                            + "' with identity_ts " + CollectionIdentity.getIdentityTs(collection)
                            + ". It commits at or before commit_deadline_ts, or never; GET the collection to find out",
                    commitDeadlineTs);
        }
    }

    /** {@code nextAfterName} is null exactly when no collection follows. */
    public record CollectionPage(
            List<Collection> collections, @Nullable String nextAfterName) {}
}
