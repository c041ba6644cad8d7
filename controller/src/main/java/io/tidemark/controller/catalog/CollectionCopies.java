package io.tidemark.controller.catalog;

import com.google.common.collect.Streams;
import io.tidemark.api.CollectionNames;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.HoldWrites;
import io.tidemark.api.proto.PublishCollection;
import io.tidemark.controller.proto.ViewUpdate;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The commands of a reindex. A <i>copy</i> is its hidden collection. The copy's <i>original</i> is the collection that has had
 * its base name since before its creation. See {@code journal/reindex.md}.
 */
public record CollectionCopies(Catalog catalog) {
    /** A fence voids only records with a lower {@code published_ts}, so two steps must not share one. */
    public Collection fenceCopy(String copyName, boolean tracksIdentity, long ts, ViewUpdate.Builder changes) {
        Collection copy = getCopy(copyName);
        var _ = getOriginal(copy);
        if (tracksIdentity && copy.getPublishedTs() == ts) {
            throw new TidemarkException(
                    ErrorCode.UNAVAILABLE, "Another step has fenced '" + copyName + "' at " + ts + " too; retry");
        }
        return catalog.recordPublication(copy.toBuilder(), ts, changes);
    }

    public void holdWrites(HoldWrites command, long ts, ViewUpdate.Builder changes) {
        catalog.holdWrites(
                getOriginal(getCopy(command.getCopyName())),
                ts + TimeUnit.MILLISECONDS.toMicros(command.getDurationMs()),
                changes);
    }

    /**
     * Returns the original, or null if the command publishes no copy.
     *
     * @param mayHaveUncopiedRecord tests a collection id for a record above the command's {@code copied_through_ts}
     */
    @Nullable
    Collection checkPublication(PublishCollection command, LongPredicate mayHaveUncopiedRecord) {
        Collection source = catalog.findCollection(command.getCollectionId());
        if (source == null || !isCopy(source)) {
            return null;
        }
        if (command.getCopiedThroughTs() == 0) {
            throw new TidemarkException(
                    ErrorCode.INVALID_REQUEST, "Only its reindex can publish '" + source.getName() + "'");
        }
        Collection original = getOriginal(source);
        if (mayHaveUncopiedRecord.test(original.getId())) {
            throw new TidemarkException(
                    ErrorCode.COLLECTION_EXISTS,
                    "Collection '" + command.getName() + "' has writes after copied_through_ts "
                            + command.getCopiedThroughTs());
        }
        return original;
    }

    /**
     * Returns the hidden collections that may have documents of {@code name}: those built for it, for its previous name, or from it.
     *
     * @param includesAllHidden false for an entry of release 0.6.0, which lists only the copies under that name
     */
    public List<Long> listCopyIds(String name, boolean includesAllHidden) {
        Collection live = includesAllHidden ? catalog.findCollection(name) : null;
        return Streams.stream(catalog.listCollections())
                .filter(collection ->
                        includesAllHidden ? CollectionNames.isHidden(collection.getName()) : isCopy(collection))
                .filter(hidden -> CollectionNames.getBaseName(hidden.getName()).equals(name)
                        || (live != null && precedesRename(hidden, live)))
                .map(Collection::getId)
                .toList();
    }

    private static boolean precedesRename(Collection hidden, Collection renamed) {
        return hidden.getReindexSourcesList().stream().anyMatch(source -> source.getId() == renamed.getId())
                || (hidden.getCreatedTs() <= renamed.getPublishedTs()
                        && CollectionNames.getBaseName(hidden.getName()).equals(renamed.getSourceName()));
    }

    /** Returns the live and the dropped collections that were copies at {@code ts}. One that was renamed since may be included. */
    public List<Collection> listCopiesAt(long ts, Stream<Collection> droppedLater) {
        return Stream.concat(Streams.stream(catalog.listCollections()), droppedLater)
                .filter(collection -> collection.getIsReindexed()
                        && collection.getCreatedTs() <= ts
                        && (isCopy(collection) || ts < collection.getPublishedTs()))
                .toList();
    }

    /** Returns the live collections that have taken another name. */
    public List<Collection> listRenamedCollections() {
        return Streams.stream(catalog.listCollections())
                .filter(collection -> !collection.getSourceName().isEmpty())
                .toList();
    }

    public boolean isHidden(long collectionId) {
        Collection collection = catalog.findCollection(collectionId);
        return collection != null && CollectionNames.isHidden(collection.getName());
    }

    private static boolean isCopy(Collection collection) {
        return collection.getIsReindexed() && CollectionNames.isHidden(collection.getName());
    }

    private Collection getCopy(String name) {
        Collection copy = catalog.findCollection(name);
        if (copy == null || !isCopy(copy) || copy.getIsLoading()) {
            throw new TidemarkException(
                    ErrorCode.COLLECTION_NOT_FOUND, "No running reindex has loaded '" + name + "'; start it again");
        }
        return copy;
    }

    private Collection getOriginal(Collection copy) {
        String name = CollectionNames.getBaseName(copy.getName());
        Collection original = catalog.findCollection(name);
        if (original == null || Math.max(original.getCreatedTs(), original.getPublishedTs()) >= copy.getCreatedTs()) {
            throw new TidemarkException(
                    ErrorCode.COLLECTION_NOT_FOUND,
                    "Collection '" + name + "' was dropped or replaced during the reindex");
        }
        return original;
    }
}
