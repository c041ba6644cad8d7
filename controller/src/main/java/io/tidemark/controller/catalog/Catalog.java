package io.tidemark.controller.catalog;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.CreateCollection;
import io.tidemark.api.proto.DropCollection;
import io.tidemark.controller.proto.CollectionDrop;
import io.tidemark.controller.proto.StateSnapshot;
import io.tidemark.controller.proto.ViewUpdate;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Live collections and recent drops. */
public final class Catalog {
    /** A write can be sequenced after the drop until its commit deadline, which this exceeds by a wide margin. */
    private static final long DROP_RETENTION_MICROS = TimeUnit.MINUTES.toMicros(5);

    private final int clusterPartitionCount;
    private final NavigableMap<Long, Collection> collectionsById = new TreeMap<>();
    private final Map<String, Collection> collectionsByName = new HashMap<>();
    private final Deque<CollectionDrop> drops;
    /** The drops that a snapshot or a position in the change feed can still precede, oldest first. */
    private final SequencedMap<String, Long> dropTsByName = new LinkedHashMap<>();

    private long nextCollectionId;
    private int nextFirstPartition;
    private long dropsExpiredTs;
    /** No drop above this is missing from {@link #dropTsByName}. Empty while only legacy entries have been applied. */
    private OptionalLong forgottenDropTs;

    public Catalog(StateSnapshot snapshot) {
        ViewUpdate view = snapshot.getView();
        clusterPartitionCount = view.getGenesis().getPartitionCount();
        view.getCollectionsList().forEach(this::addCollection);
        drops = new ArrayDeque<>(view.getDropsList());
        nextCollectionId = view.getNextCollectionId();
        nextFirstPartition = snapshot.getNextFirstPartition();
        dropsExpiredTs = view.getDropsExpiredTs();
        forgottenDropTs =
                snapshot.hasForgottenDropTs() ? OptionalLong.of(snapshot.getForgottenDropTs()) : OptionalLong.empty();
        snapshot.getDropTsByNameMap().entrySet().stream()
                .sorted(Map.Entry.comparingByValue())
                .forEach(drop -> dropTsByName.put(drop.getKey(), drop.getValue()));
    }

    public Collection createCollection(CreateCollection command, long ts, ViewUpdate.Builder changes) {
        int partitionCount = command.getPartitionCount() == 0 ? clusterPartitionCount : command.getPartitionCount();
        if (partitionCount < 1 || partitionCount > clusterPartitionCount) {
            throw new TidemarkException(
                    ErrorCode.INVALID_REQUEST,
                    "partitions must be from 1 to " + clusterPartitionCount + ", but is " + partitionCount);
        }
        Collection existing = collectionsByName.get(command.getName());
        if (existing != null) {
            if (existing.getPartitionCount() != partitionCount
                    || (!command.getIsAnalyzerOmitted() && existing.getAnalyzerValue() != command.getAnalyzerValue())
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
                .setPredecessorDroppedTs(dropTsByName.getOrDefault(command.getName(), 0L))
                .setAnalyzerValue(command.getAnalyzerValue())
                .setVectorDimensionCount(command.getVectorDimensionCount());
        forgottenDropTs.ifPresent(builder::setForgottenDropTs);
        Collection collection = builder.build();
        nextFirstPartition = (nextFirstPartition + partitionCount) % clusterPartitionCount;
        addCollection(collection);
        changes.addCollections(collection);
        return collection;
    }

    public @Nullable Collection findCollection(String name) {
        return collectionsByName.get(name);
    }

    public Collection dropCollection(DropCollection command, long ts, ViewUpdate.Builder changes) {
        if (command.hasCommitDeadlineTs() && ts > command.getCommitDeadlineTs()) {
            throw new TidemarkException(
                    ErrorCode.UNAVAILABLE,
                    "The drop reached the controller after its deadline " + command.getCommitDeadlineTs()
                            + "; retry it");
        }
        long collectionId = command.getCollectionId();
        Collection collection = collectionsById.remove(collectionId);
        if (collection == null) {
            throw new TidemarkException(
                    ErrorCode.COLLECTION_NOT_FOUND, "The collection with id " + collectionId + " does not exist");
        }
        collectionsByName.remove(collection.getName());
        CollectionDrop drop = CollectionDrop.newBuilder()
                .setCollectionId(collectionId)
                .setTs(ts)
                .build();
        drops.add(drop);
        dropTsByName.putLast(collection.getName(), ts);
        changes.addDrops(drop);
        return collection;
    }

    /** Removes the drops that cannot void a record above {@code truncationLimitTs}. */
    public void expireDrops(long truncationLimitTs) {
        while (!drops.isEmpty() && drops.getFirst().getTs() + DROP_RETENTION_MICROS <= truncationLimitTs) {
            dropsExpiredTs = drops.removeFirst().getTs();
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
    }

    public void writeSnapshot(StateSnapshot.Builder snapshot) {
        snapshot.setNextFirstPartition(nextFirstPartition).putAllDropTsByName(dropTsByName);
        forgottenDropTs.ifPresent(snapshot::setForgottenDropTs);
    }

    private static String formatSettings(Collection collection) {
        int dimensionCount = collection.getVectorDimensionCount();
        return "partitions=" + collection.getPartitionCount() + ", analyzer="
                + collection.getAnalyzer().name().toLowerCase(Locale.ROOT)
                + (dimensionCount == 0 ? " and no vector_dimensions" : " and vector_dimensions=" + dimensionCount);
    }

    private void addCollection(Collection collection) {
        collectionsById.put(collection.getId(), collection);
        collectionsByName.put(collection.getName(), collection);
    }
}
