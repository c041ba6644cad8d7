package io.tidemark.controller.client;

import com.google.common.collect.ImmutableSortedMap;
import com.google.protobuf.ByteString;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.Epochs;
import io.tidemark.api.cluster.ManifestOrder;
import io.tidemark.api.cluster.Partitioning;
import io.tidemark.api.proto.Assignment;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.Cut;
import io.tidemark.api.proto.DiskShortage;
import io.tidemark.api.proto.EpochHistory;
import io.tidemark.api.proto.ErasurePlan;
import io.tidemark.api.proto.HistoryPosition;
import io.tidemark.api.proto.LogShard;
import io.tidemark.api.proto.ObjectStoreBinding;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.controller.placement.PlacementDifferences;
import io.tidemark.controller.proto.CollectionDrop;
import io.tidemark.controller.proto.CollectionPublication;
import io.tidemark.controller.proto.Genesis;
import io.tidemark.controller.proto.ViewUpdate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The view of one process. One thread writes and readers take no lock, except to copy the catalog, so the order of the writes matters: horizons
 * precede the manifests and expired drops that rely on them, and the cut comes last.
 */
final class LocalView implements ClusterView {
    private final Genesis genesis;
    /** Guarded by this. */
    private final NavigableMap<String, Collection> sortedCollections = new TreeMap<>();
    /** A copy of {@link #sortedCollections} between two updates; null from a change until the next listing. */
    private volatile @Nullable ImmutableSortedMap<String, Collection> catalogSnapshot;

    private final Map<String, Collection> collectionsByName = new ConcurrentHashMap<>();
    private final Map<Long, Collection> collectionsById = new ConcurrentHashMap<>();
    private final Map<Long, CollectionDrop> dropsById = new ConcurrentHashMap<>();
    private final Map<Long, List<Long>> publishedTimestampsById = new ConcurrentHashMap<>();
    private final Map<Integer, PartitionManifest> manifests = new ConcurrentHashMap<>();
    private final Set<Integer> damagedPartitions = ConcurrentHashMap.newKeySet();
    private long dropsExpiredTs;
    private boolean knowsLostWrites;
    private volatile int addedPartitionCount;
    private volatile long gcHorizonTs;
    private volatile long logTruncatedTs;
    private volatile long nextCollectionId;
    private volatile long loadCreatedTs;
    private volatile boolean isIndexingPaused;
    private volatile boolean isControllerMemoryLow;
    private volatile ErasurePlan erasurePlan = ErasurePlan.getDefaultInstance();
    private volatile List<LogShard> logShards = List.of();
    private volatile List<Assignment> assignments = List.of();
    private volatile List<DiskShortage> diskShortages = List.of();
    private volatile EpochHistory epochHistory = EpochHistory.getDefaultInstance();
    private volatile long lastWriteTs;
    private volatile ObjectStoreBinding objectStore = ObjectStoreBinding.getDefaultInstance();
    private volatile String rollbackReporter = "";
    private volatile Cut latestCut = Cut.getDefaultInstance();

    LocalView(Genesis genesis) {
        this.genesis = genesis;
    }

    /** Returns false, and changes nothing, if the view already includes the update's cut. */
    boolean applyUpdate(ViewUpdate update) {
        if (update.hasGenesis() && hasDiverged(update)) {
            knowsLostWrites = Epochs.lacksPosition(update.getEpochHistory(), getLastWrite());
            throw createRollbackFailure(update);
        }
        if (update.getCut().getTs() <= latestCut.getTs()) {
            return false;
        }
        if (update.hasGenesis()
                ? !update.getGenesis().equals(genesis)
                        || update.getManifestsList().stream().anyMatch(this::isRolledBack)
                : update.getCut().getPreviousTs() != latestCut.getTs()) {
            throw createRollbackFailure(update);
        }
        if (update.hasEpochHistory()) {
            epochHistory = update.getEpochHistory();
        }
        if (update.hasObjectStore()) {
            objectStore = update.getObjectStore();
        }
        lastWriteTs = update.getLastWriteTs();
        knowsLostWrites = false;
        rollbackReporter = update.getRollbackReporter();
        gcHorizonTs = update.getGcHorizonTs();
        logTruncatedTs = update.getLogTruncatedTs();
        isIndexingPaused = update.getIsIndexingPaused();
        diskShortages = update.getDiskShortagesList();
        isControllerMemoryLow = update.getIsControllerMemoryLow();
        Map<Integer, PartitionManifest> changedManifests = resolveManifests(update.getManifestsList());
        // A new partition's manifest precedes the count, which precedes the collections that use the partition.
        if (update.getAddedPartitionCount() > addedPartitionCount) {
            changedManifests.values().stream()
                    .filter(manifest -> manifest.getPartition() >= getPartitionCount())
                    .forEach(this::publishManifest);
            addedPartitionCount = update.getAddedPartitionCount();
        }
        updateCatalog(update);
        changedManifests.values().forEach(this::publishManifest);
        if (update.getLogShardsCount() > 0) {
            logShards = update.getLogShardsList();
        }
        if (update.hasPlacement()) {
            replaceAssignments(update.getPlacement().getAssignmentsList());
        } else if (update.hasPlacementDifference()) {
            replaceAssignments(PlacementDifferences.applyDifference(assignments, update.getPlacementDifference()));
        }
        if (update.hasErasurePlan()) {
            erasurePlan = update.getErasurePlan();
        }
        latestCut = update.getCut();
        return true;
    }

    /** Of two views of one history, one includes the other, however far a member lags. */
    private boolean hasDiverged(ViewUpdate fullView) {
        EpochHistory received = fullView.getEpochHistory();
        return Epochs.lacksPosition(received, Epochs.getPosition(epochHistory, latestCut.getTs()))
                && Epochs.lacksPosition(
                        epochHistory,
                        Epochs.getPosition(received, fullView.getCut().getTs()));
    }

    private IllegalStateException createRollbackFailure(ViewUpdate update) {
        return new IllegalStateException("Cut " + update.getCut().getTs() + " does not continue the view at "
                + latestCut.getTs() + ", so the controllers run on old copies of their disks; see"
                + " \"All controllers are lost\" in docs/runbooks.md");
    }

    /** Returns true if the controllers have sent a view that lacks the last write of this one. */
    boolean knowsLostWrites() {
        return knowsLostWrites;
    }

    /** A node that adopted an older manifest would delete the segments of the newer one. */
    private boolean isRolledBack(PartitionManifest received) {
        PartitionManifest known = manifests.get(received.getPartition());
        return known != null && ManifestOrder.isNewer(known, received);
    }

    private void replaceAssignments(List<Assignment> received) {
        if (!received.equals(assignments)) {
            assignments = received;
        }
    }

    /**
     * Returns the last manifest of each changed partition. All changes of a cut have one timestamp, so the {@code load_ts} or
     * {@code loss_ts} of an earlier manifest would claim the later changes too.
     */
    private Map<Integer, PartitionManifest> resolveManifests(List<PartitionManifest> differences) {
        Map<Integer, PartitionManifest> resolved = new HashMap<>();
        for (PartitionManifest difference : differences) {
            int partition = difference.getPartition();
            PartitionManifest previous = resolved.getOrDefault(
                    partition, manifests.getOrDefault(partition, PartitionManifest.getDefaultInstance()));
            Map<String, SegmentInfo> knownSegments = new HashMap<>();
            previous.getSegmentsList().forEach(segment -> knownSegments.put(segment.getName(), segment));
            PartitionManifest.Builder manifest = difference.toBuilder().clearSegments();
            // A name identifies an immutable segment.
            difference
                    .getSegmentsList()
                    .forEach(segment -> manifest.addSegments(knownSegments.getOrDefault(segment.getName(), segment)));
            resolved.put(partition, manifest.build());
        }
        return resolved;
    }

    private void publishManifest(PartitionManifest manifest) {
        if (manifest.getDamageCount() > 0) {
            damagedPartitions.add(manifest.getPartition());
        }
        manifests.put(manifest.getPartition(), manifest);
        if (manifest.getDamageCount() == 0) {
            damagedPartitions.remove(manifest.getPartition());
        }
    }

    private synchronized void updateCatalog(ViewUpdate update) {
        if (update.getCollectionsCount() > 0 || update.getDropsCount() > 0 || update.getIsCatalogComplete()) {
            catalogSnapshot = null;
        }
        update.getDropsList().forEach(drop -> dropsById.put(drop.getCollectionId(), drop));
        for (CollectionPublication publication : update.getPublicationsList()) {
            long collectionId = publication.getCollectionId();
            publishedTimestampsById.put(
                    collectionId,
                    Stream.concat(listPublishedTimestamps(collectionId).stream(), Stream.of(publication.getTs()))
                            .distinct()
                            .toList());
        }
        // Every name gets its new collection before any is removed, so that a replaced name is never missing.
        List<Collection> renamed = new ArrayList<>();
        for (Collection received : update.getCollectionsList()) {
            Collection collection = Partitioning.recordWrap(received, getPartitionCount());
            Collection previous = collectionsById.put(collection.getId(), collection);
            sortedCollections.put(collection.getName(), collection);
            collectionsByName.put(collection.getName(), collection);
            if (collection.getIsLoading() && collection.getCreatedTs() > loadCreatedTs) {
                loadCreatedTs = collection.getCreatedTs();
            }
            if (previous != null && !previous.getName().equals(collection.getName())) {
                renamed.add(previous);
            }
        }
        renamed.forEach(this::removeName);
        update.getDropsList().forEach(drop -> removeCollection(drop.getCollectionId()));
        if (update.getIsCatalogComplete()) {
            Set<Long> liveIds =
                    update.getCollectionsList().stream().map(Collection::getId).collect(Collectors.toSet());
            collectionsById.keySet().stream()
                    .filter(id -> !liveIds.contains(id))
                    .forEach(this::removeCollection);
        }
        nextCollectionId = update.getNextCollectionId();
        if (dropsExpiredTs != update.getDropsExpiredTs()) {
            dropsExpiredTs = update.getDropsExpiredTs();
            dropsById.values().removeIf(drop -> drop.getTs() <= dropsExpiredTs);
            publishedTimestampsById.values().removeIf(timestamps -> timestamps.getLast() <= dropsExpiredTs);
        }
    }

    private void removeCollection(long collectionId) {
        Collection collection = collectionsById.remove(collectionId);
        if (collection != null) {
            removeName(collection);
        }
    }

    private void removeName(Collection collection) {
        collectionsByName.remove(collection.getName(), collection);
        sortedCollections.remove(collection.getName(), collection);
    }

    @Override
    public List<DiskShortage> getDiskShortages() {
        return diskShortages;
    }

    @Override
    public boolean isControllerMemoryLow() {
        return isControllerMemoryLow;
    }

    @Override
    public ObjectStoreBinding getObjectStore() {
        return objectStore;
    }

    @Override
    public EpochHistory getEpochHistory() {
        return epochHistory;
    }

    @Override
    public HistoryPosition getLastWrite() {
        // Read first, so that the history has its epoch.
        long ts = lastWriteTs;
        return Epochs.getPosition(epochHistory, ts);
    }

    @Override
    public String getRollbackReporter() {
        return rollbackReporter;
    }

    @Override
    public Cut getLatestCut() {
        return latestCut;
    }

    @Override
    public int getPartitionCount() {
        return genesis.getPartitionCount() + addedPartitionCount;
    }

    @Override
    public ByteString getCursorKey() {
        return genesis.getCursorKey();
    }

    @Override
    public @Nullable Collection findCollection(String name) {
        return collectionsByName.get(name);
    }

    @Override
    public @Nullable Collection findCollectionById(long collectionId) {
        return collectionsById.get(collectionId);
    }

    @Override
    public Iterable<Collection> listCollections(String afterName) {
        return Objects.requireNonNullElseGet(catalogSnapshot, this::copyCatalog)
                .tailMap(afterName, false)
                .values();
    }

    private synchronized ImmutableSortedMap<String, Collection> copyCatalog() {
        ImmutableSortedMap<String, Collection> copy = Objects.requireNonNullElseGet(
                catalogSnapshot, () -> ImmutableSortedMap.copyOfSorted(sortedCollections));
        catalogSnapshot = copy;
        return copy;
    }

    @Override
    public long getLoadCreatedTs() {
        return loadCreatedTs;
    }

    @Override
    public boolean isCollectionDropped(long collectionId) {
        return collectionId > 0 && collectionId < nextCollectionId && !collectionsById.containsKey(collectionId);
    }

    @Override
    public long getDroppedTs(long collectionId) {
        return dropsById
                .getOrDefault(collectionId, CollectionDrop.getDefaultInstance())
                .getTs();
    }

    @Override
    public boolean isCollectionReplaced(long collectionId) {
        return dropsById
                .getOrDefault(collectionId, CollectionDrop.getDefaultInstance())
                .getIsReplaced();
    }

    @Override
    public List<Long> listPublishedTimestamps(long collectionId) {
        return publishedTimestampsById.getOrDefault(collectionId, List.of());
    }

    @Override
    public PartitionManifest getManifest(int partition) {
        return Objects.requireNonNull(
                manifests.get(partition), () -> "Partition " + partition + " is not assigned to this node");
    }

    @Override
    public boolean mayHaveDamage() {
        return !damagedPartitions.isEmpty();
    }

    @Override
    public long getGcHorizonTs() {
        return gcHorizonTs;
    }

    @Override
    public long getLogTruncatedTs() {
        return logTruncatedTs;
    }

    @Override
    public List<LogShard> getLogShards() {
        return logShards;
    }

    @Override
    public List<Assignment> getAssignments() {
        return assignments;
    }

    @Override
    public boolean isIndexingPaused() {
        return isIndexingPaused;
    }

    @Override
    public ErasurePlan getErasurePlan() {
        return erasurePlan;
    }
}
