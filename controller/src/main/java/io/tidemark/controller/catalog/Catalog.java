package io.tidemark.controller.catalog;

import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.AnalyzerRevisions;
import io.tidemark.api.CollectionNames;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.cluster.CollectionIdentity;
import io.tidemark.api.cluster.Partitioning;
import io.tidemark.api.proto.AnalyzerKind;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.CreateCollection;
import io.tidemark.api.proto.DropCollection;
import io.tidemark.api.proto.PublishCollection;
import io.tidemark.api.proto.RenewCollection;
import io.tidemark.controller.proto.CollectionDrop;
import io.tidemark.controller.proto.CollectionPublication;
import io.tidemark.controller.proto.StateSnapshot;
import io.tidemark.controller.proto.ViewUpdate;
import io.tidemark.controller.sequencer.StoredFormat;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjLongConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Live collections, and recent drops and publications. A collection's transitions:
 *
 * <ul>
 *   <li>created with a lease: hidden; without one: visible
 *   <li>created for a bulk load: hidden and loading, until {@link #finishLoading}
 *   <li>hidden or visible to visible under another name: {@link #publishCollection}
 *   <li>hidden or visible to dropped: {@link #dropCollection}
 *   <li>hidden to dropped: its lease ends
 *   <li>visible to dropped: another collection is published under its name
 * </ul>
 */
public final class Catalog {
    /** A write can be sequenced after the drop until its commit deadline, which this exceeds by a wide margin. */
    private static final long DROP_RETENTION_MICROS = TimeUnit.MINUTES.toMicros(5);

    /** A repair can build on a checkpoint from before this many reindexes of a collection. */
    private static final int MAX_REINDEX_SOURCE_COUNT = 32;

    private final NavigableMap<Long, Collection> collectionsById = new TreeMap<>();
    private final Map<String, Collection> collectionsByName = new HashMap<>();
    private final Map<Integer, Long> endCollectionIdByPartitionCount;
    private final Deque<CollectionDrop> drops;
    private final Deque<CollectionPublication> publications;
    private final CollectionLeases leases;
    private final ObjLongConsumer<Collection> dropListener;
    /** The drops that a snapshot or a position in the change feed can still precede, oldest first. */
    private final SequencedMap<String, Long> dropTsByName = new LinkedHashMap<>();

    private int clusterPartitionCount;
    private long nextCollectionId;
    private int nextFirstPartition;
    private long dropsExpiredTs;
    /** No drop above this is missing from {@link #dropTsByName}. Empty while only legacy entries have been applied. */
    private OptionalLong forgottenDropTs;

    /** @param dropListener receives each dropped collection, and the timestamp of its drop */
    public Catalog(StateSnapshot snapshot, ObjLongConsumer<Collection> dropListener) {
        this.dropListener = dropListener;
        ViewUpdate view = snapshot.getView();
        clusterPartitionCount = StoredFormat.getPartitionCount(view);
        view.getCollectionsList()
                .forEach(stored -> addCollection(Partitioning.recordWrap(stored, clusterPartitionCount)));
        endCollectionIdByPartitionCount = new TreeMap<>(snapshot.getEndCollectionIdByPartitionCountMap());
        drops = new ArrayDeque<>(view.getDropsList());
        publications = new ArrayDeque<>(view.getPublicationsList());
        leases = new CollectionLeases(snapshot);
        nextCollectionId = view.getNextCollectionId();
        nextFirstPartition = snapshot.getNextFirstPartition();
        dropsExpiredTs = view.getDropsExpiredTs();
        forgottenDropTs =
                snapshot.hasForgottenDropTs() ? OptionalLong.of(snapshot.getForgottenDropTs()) : OptionalLong.empty();
        snapshot.getDropTsByNameMap().entrySet().stream()
                .sorted(Map.Entry.comparingByValue())
                .forEach(drop -> dropTsByName.put(drop.getKey(), drop.getValue()));
    }

    /** @param recordsSources false for an entry of release 0.6.0 or earlier */
    public Collection createCollection(
            CreateCollection command, boolean recordsSources, long ts, ViewUpdate.Builder changes) {
        int partitionCount = command.getPartitionCount() == 0 ? clusterPartitionCount : command.getPartitionCount();
        if (partitionCount < 1 || partitionCount > clusterPartitionCount) {
            throw new TidemarkException(
                    ErrorCode.INVALID_REQUEST,
                    "partitions must be from 1 to " + clusterPartitionCount + ", but is " + partitionCount);
        }
        Collection existing = collectionsByName.get(command.getName());
        if (existing != null) {
            boolean repeatsDefault = command.getPartitionCount() == 0
                    && (existing.getIsReindexed()
                            || existing.getPublishedTs() != 0
                            || existing.getId()
                                    < endCollectionIdByPartitionCount.getOrDefault(existing.getPartitionCount(), 0L));
            if ((existing.getPartitionCount() != partitionCount && !repeatsDefault)
                    || !acceptsAnalyzer(command, existing.getAnalyzer())
                    || (command.hasVersionUnit() && existing.getVersionUnit() != command.getVersionUnit())
                    || !existing.getTextFieldsList().equals(command.getTextFieldsList())
                    || existing.getVectorDimensionCount() != command.getVectorDimensionCount()) {
                throw new TidemarkException(
                        ErrorCode.COLLECTION_EXISTS,
                        "Collection '" + command.getName() + "' exists with " + formatSettings(existing)
                                + "; repeat those settings, or delete the collection first");
            }
            return existing;
        }
        Collection.Builder builder = Collection.newBuilder()
                .setId(nextCollectionId++)
                .setName(command.getName())
                .setFirstPartition(nextFirstPartition)
                .setPartitionCount(partitionCount)
                .setCreatedTs(ts)
                .setOrigin(command.getOrigin())
                .setIsReindexed(command.getIsReindexed())
                .setIsLoading(command.getLoadInputCount() > 0)
                .setPredecessorDroppedTs(dropTsByName.getOrDefault(command.getName(), 0L))
                .setAnalyzerValue(command.getAnalyzerValue())
                .addAllTextFields(command.getTextFieldsList())
                .setVersionUnitValue(command.getVersionUnitValue())
                .setVectorDimensionCount(command.getVectorDimensionCount());
        forgottenDropTs.ifPresent(builder::setForgottenDropTs);
        Collection source = collectionsByName.get(CollectionNames.getBaseName(command.getName()));
        if (recordsSources && command.getIsReindexed() && source != null) {
            builder.addReindexSources(source.toBuilder()
                            .clearReindexSources()
                            .clearOrigin()
                            .clearTextFields())
                    .addAllReindexSources(
                            Iterables.limit(source.getReindexSourcesList(), MAX_REINDEX_SOURCE_COUNT - 1));
        }
        Collection collection = Partitioning.recordWrap(builder.build(), clusterPartitionCount);
        nextFirstPartition = (nextFirstPartition + partitionCount) % clusterPartitionCount;
        if (command.getTtlMs() > 0) {
            leases.setLease(collection.getId(), ts + TimeUnit.MILLISECONDS.toMicros(command.getTtlMs()));
        }
        addCollection(collection);
        changes.addCollections(collection);
        return collection;
    }

    public void raisePartitionCount(int partitionCount) {
        endCollectionIdByPartitionCount.put(clusterPartitionCount, nextCollectionId);
        nextFirstPartition = clusterPartitionCount;
        clusterPartitionCount = partitionCount;
    }

    public @Nullable Collection findCollection(String name) {
        return collectionsByName.get(name);
    }

    public @Nullable Collection findCollection(long collectionId) {
        return collectionsById.get(collectionId);
    }

    public Collection dropCollection(DropCollection command, long ts, ViewUpdate.Builder changes) {
        if (command.hasCommitDeadlineTs()) {
            checkDeadline("drop", command.getCommitDeadlineTs(), ts);
        }
        Collection collection = getCollection(command.getCollectionId(), command.getName());
        removeCollection(collection, /* isReplaced= */ false, ts, changes);
        return collection;
    }

    /** Returns the collection that {@code command} publishes. */
    @CanIgnoreReturnValue
    Collection checkSource(PublishCollection command, long ts) {
        checkDeadline("replacement", command.getCommitDeadlineTs(), ts);
        Collection source = getCollection(command.getCollectionId(), command.getSourceName());
        if (source.getName().equals(command.getName())) {
            throw new TidemarkException(
                    ErrorCode.INVALID_REQUEST,
                    "'source' must name another collection than '" + command.getName() + "'");
        }
        if (source.getIsLoading()) {
            throw new TidemarkException(
                    ErrorCode.INVALID_REQUEST,
                    "The bulk load of '" + source.getName() + "' has not finished; it publishes the collection itself");
        }
        return source;
    }

    /** @param original the collection whose identity a reindex passes on, or null for a new identity */
    Collection publishCollection(
            PublishCollection command, @Nullable Collection original, long ts, ViewUpdate.Builder changes) {
        Collection source = checkSource(command, ts);
        Collection predecessor = collectionsByName.get(command.getName());
        if (predecessor != null) {
            if (!command.getDropsPredecessor()) {
                throw new TidemarkException(
                        ErrorCode.COLLECTION_EXISTS,
                        "Collection '" + command.getName()
                                + "' exists; choose another name, or replace it without 'if_absent'");
            }
            removeCollection(predecessor, /* isReplaced= */ true, ts, changes);
        }
        releaseName(source, ts);
        Collection.Builder published = source.toBuilder()
                .setName(command.getName())
                .setSourceName(source.getName())
                .clearOriginalIdentityTs();
        if (original != null) {
            published
                    .setOriginalCreatedTs(CollectionIdentity.getFirstCreatedTs(original))
                    .setOriginalIdentityTs(CollectionIdentity.getIdentityTs(original));
        }
        return recordPublication(published, ts, changes);
    }

    /** Publishes {@code loading} under its own name, which ends the snapshots and feed positions that lack its rows. */
    void finishLoading(Collection loading, long ts, ViewUpdate.Builder changes) {
        var _ = recordPublication(loading.toBuilder().clearIsLoading().setLoadedTs(ts), ts, changes);
    }

    Iterable<Collection> listCollections() {
        return collectionsById.values();
    }

    /** A view that reconnects can miss this change. */
    void holdWrites(Collection collection, long endTs, ViewUpdate.Builder changes) {
        Collection held = collection.toBuilder().setWriteHoldEndTs(endTs).build();
        addCollection(held);
        changes.addCollections(held);
    }

    Collection recordPublication(Collection.Builder source, long ts, ViewUpdate.Builder changes) {
        Collection published = source.setPublishedTs(ts).build();
        addCollection(published);
        CollectionPublication publication = CollectionPublication.newBuilder()
                .setCollectionId(source.getId())
                .setTs(ts)
                .build();
        publications.add(publication);
        changes.addCollections(published).addPublications(publication);
        return published;
    }

    public Collection renewCollection(RenewCollection command, long ts) {
        Collection collection = collectionsByName.get(command.getName());
        if (collection == null || !leases.hasLease(collection.getId())) {
            throw new TidemarkException(
                    ErrorCode.COLLECTION_NOT_FOUND,
                    "There is no hidden collection '" + command.getName()
                            + "'; if its lease has ended, build it again");
        }
        leases.setLease(collection.getId(), ts + TimeUnit.MILLISECONDS.toMicros(command.getTtlMs()));
        return collection;
    }

    public void extendLeases(long skipMicros) {
        leases.extendLeases(skipMicros);
    }

    /** Drops the hidden collections whose lease has ended. */
    public void expireLeases(long ts, ViewUpdate.Builder changes) {
        for (long collectionId : leases.listExpiredIds(ts)) {
            removeCollection(
                    Objects.requireNonNull(collectionsById.get(collectionId)), /* isReplaced= */ false, ts, changes);
        }
    }

    private static void checkDeadline(String operation, long commitDeadlineTs, long ts) {
        if (ts > commitDeadlineTs) {
            throw new TidemarkException(
                    ErrorCode.UNAVAILABLE,
                    "The " + operation + " reached the controller after its deadline " + commitDeadlineTs
                            + "; retry it");
        }
    }

    /** @param expectedName empty to accept any name */
    private Collection getCollection(long collectionId, String expectedName) {
        Collection collection = collectionsById.get(collectionId);
        if (collection == null || !(expectedName.isEmpty() || expectedName.equals(collection.getName()))) {
            throw new TidemarkException(
                    ErrorCode.COLLECTION_NOT_FOUND, "The collection with id " + collectionId + " does not exist");
        }
        return collection;
    }

    private void removeCollection(Collection collection, boolean isReplaced, long ts, ViewUpdate.Builder changes) {
        collectionsById.remove(collection.getId());
        releaseName(collection, ts);
        CollectionDrop drop = CollectionDrop.newBuilder()
                .setCollectionId(collection.getId())
                .setTs(ts)
                .setIsReplaced(isReplaced)
                .build();
        drops.add(drop);
        changes.addDrops(drop);
        dropListener.accept(collection, ts);
    }

    private void releaseName(Collection collection, long ts) {
        collectionsByName.remove(collection.getName());
        dropTsByName.putLast(collection.getName(), ts);
        leases.removeLease(collection.getId());
    }

    /** Removes the drops and publications that cannot void a record above {@code truncationLimitTs}. */
    public void expireDrops(long truncationLimitTs) {
        long limitTs = truncationLimitTs - DROP_RETENTION_MICROS;
        while (!drops.isEmpty() && drops.getFirst().getTs() <= limitTs) {
            dropsExpiredTs = Math.max(dropsExpiredTs, drops.removeFirst().getTs());
        }
        while (!publications.isEmpty() && publications.getFirst().getTs() <= limitTs) {
            dropsExpiredTs = Math.max(dropsExpiredTs, publications.removeFirst().getTs());
        }
    }

    /** Precedes each entry that is not a legacy one. Those forgot a name at the GC horizon. */
    public void startDropHistory(long gcHorizonTs) {
        forgottenDropTs = OptionalLong.of(forgottenDropTs.orElse(gcHorizonTs));
    }

    public void expireDroppedNames(long gcHorizonTs, long logTruncatedTs) {
        long limitTs = forgottenDropTs.isPresent() ? Math.min(gcHorizonTs, logTruncatedTs) : gcHorizonTs;
        while (!dropTsByName.isEmpty() && dropTsByName.sequencedValues().getFirst() <= limitTs) {
            long dropTs = dropTsByName.pollFirstEntry().getValue();
            if (forgottenDropTs.isPresent()) {
                forgottenDropTs = OptionalLong.of(dropTs);
            }
        }
    }

    public void writeScalars(ViewUpdate.Builder update) {
        update.setNextCollectionId(nextCollectionId).setDropsExpiredTs(dropsExpiredTs);
    }

    /** Writes what a client at {@code knownTs} lacks, so that a leader change does not resend the whole catalog. */
    public void writeView(ViewUpdate.Builder update, long knownTs) {
        boolean isComplete = knownTs == 0 || knownTs < dropsExpiredTs;
        long afterTs = isComplete ? 0 : knownTs;
        update.setIsCatalogComplete(isComplete);
        collectionsById.descendingMap().values().stream()
                .takeWhile(collection -> collection.getCreatedTs() > afterTs)
                .forEach(update::addCollections);
        drops.stream().filter(drop -> drop.getTs() > afterTs).forEach(update::addDrops);
        for (CollectionPublication publication : publications) {
            if (publication.getTs() > afterTs) {
                update.addPublications(publication);
                Collection collection = collectionsById.get(publication.getCollectionId());
                // The client knows this collection under an earlier name.
                if (collection != null && collection.getCreatedTs() <= afterTs) {
                    update.addCollections(collection);
                }
            }
        }
    }

    public void writeSnapshot(StateSnapshot.Builder snapshot) {
        snapshot.setNextFirstPartition(nextFirstPartition).putAllDropTsByName(dropTsByName);
        forgottenDropTs.ifPresent(snapshot::setForgottenDropTs);
        leases.writeSnapshot(snapshot);
        snapshot.putAllEndCollectionIdByPartitionCount(endCollectionIdByPartitionCount);
    }

    private static boolean acceptsAnalyzer(CreateCollection command, AnalyzerKind existing) {
        return (command.getIsAnalyzerOmitted()
                        || AnalyzerRevisions.getName(existing).equals(AnalyzerRevisions.getName(command.getAnalyzer())))
                && (command.getAnalyzerRevision() == 0
                        || command.getAnalyzerRevision() == AnalyzerRevisions.getRevision(existing));
    }

    private static String formatSettings(Collection collection) {
        int dimensionCount = collection.getVectorDimensionCount();
        return "analyzer_revision=" + AnalyzerRevisions.getRevision(collection.getAnalyzer()) + ", "
                + formatTextFields(collection) + ", version_unit="
                + collection.getVersionUnit().name().toLowerCase(Locale.ROOT) + ", partitions="
                + collection.getPartitionCount() + ", analyzer="
                + AnalyzerRevisions.getName(collection.getAnalyzer())
                + (dimensionCount == 0 ? " and no vector_dimensions" : " and vector_dimensions=" + dimensionCount);
    }

    private static String formatTextFields(Collection collection) {
        return collection.getTextFieldsCount() == 0
                ? "no text_fields"
                : collection.getTextFieldsList().stream()
                        .map(field -> field.getName() + ": " + field.getWeight())
                        .collect(Collectors.joining(", ", "text_fields={", "}"));
    }

    private void addCollection(Collection collection) {
        collectionsById.put(collection.getId(), collection);
        collectionsByName.put(collection.getName(), collection);
    }
}
