package io.tidemark.broker;

import com.google.protobuf.ByteString;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.proto.Assignment;
import io.tidemark.api.proto.ClusterStatus;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.CommandResult;
import io.tidemark.api.proto.Cut;
import io.tidemark.api.proto.ErasurePlan;
import io.tidemark.api.proto.ErasureStatus;
import io.tidemark.api.proto.Garbage;
import io.tidemark.api.proto.LogShard;
import io.tidemark.api.proto.NodeReport;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.Pin;
import io.tidemark.api.proto.SetPin;
import io.tidemark.api.proto.ShardReport;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/** An in-memory controller whose timestamps advance only when a test or a write advances them. */
public final class FakeController implements ControllerClient, ClusterView {
    static final int PARTITION_COUNT = 8;

    final Map<String, Collection> collections = new ConcurrentHashMap<>();
    final Map<Long, Long> droppedTimestamps = new ConcurrentHashMap<>();
    final Map<String, Pin> pins = new ConcurrentHashMap<>();
    volatile List<Assignment> assignments = List.of();
    volatile long gcHorizonTs;
    /** Runs inside requestFreshCut, to deliver a change that the view had not seen. */
    volatile Runnable freshCutAction = () -> {};

    private final List<Consumer<Cut>> listeners = new CopyOnWriteArrayList<>();
    private volatile Cut latestCut = Cut.newBuilder().setTs(1_000_000_000_000L).build();
    private volatile boolean isReachable = true;
    private volatile boolean isIndexingPaused;

    public void setReachable(boolean isReachable) {
        this.isReachable = isReachable;
    }

    public synchronized long advanceTimestamp(long micros) {
        latestCut = Cut.newBuilder()
                .setTs(latestCut.getTs() + micros)
                .setManifestVersion(latestCut.getManifestVersion() + 1)
                .build();
        listeners.forEach(listener -> listener.accept(latestCut));
        return latestCut.getTs();
    }

    synchronized Collection createCollection(String name, int partitionCount) {
        Collection existing = collections.get(name);
        if (existing != null && existing.getPartitionCount() != partitionCount) {
            throw new TidemarkException(ErrorCode.COLLECTION_EXISTS, "The collection has other settings");
        }
        long ts = advanceTimestamp(1);
        return collections.computeIfAbsent(
                name,
                key -> Collection.newBuilder()
                        .setId(ts)
                        .setName(key)
                        .setPartitionCount(partitionCount)
                        .setCreatedTs(ts)
                        .build());
    }

    synchronized void setVectorDimensionCount(String name, int dimensionCount) {
        collections.computeIfPresent(
                name,
                (_, collection) -> collection.toBuilder()
                        .setVectorDimensionCount(dimensionCount)
                        .build());
    }

    synchronized void dropCollection(long collectionId) {
        collections.values().removeIf(collection -> collection.getId() == collectionId);
        droppedTimestamps.put(collectionId, advanceTimestamp(1));
    }

    @Override
    public CompletableFuture<CommandResult> submitCommand(Command command) {
        return CompletableFuture.supplyAsync(() -> applyCommand(command), Runnable::run);
    }

    private CommandResult applyCommand(Command command) {
        CommandResult.Builder result = CommandResult.newBuilder();
        switch (command.getKindCase()) {
            case CREATE_COLLECTION -> {
                int count = command.getCreateCollection().getPartitionCount();
                result.setCollection(createCollection(
                        command.getCreateCollection().getName(), count == 0 ? PARTITION_COUNT : count));
            }
            case DROP_COLLECTION -> dropCollection(command.getDropCollection().getCollectionId());
            case SET_INDEXING_PAUSED -> isIndexingPaused = command.getSetIndexingPaused();
            case SET_PIN -> {
                SetPin setPin = command.getSetPin();
                result.setPin(Pin.newBuilder()
                        .setPinId(setPin.getPinId())
                        .setSnapshotTs(setPin.getSnapshotTs())
                        .setExpiresTs(latestCut.getTs() + 1_000 * setPin.getTtlMs()));
                pins.compute(setPin.getPinId(), (id, old) -> setPin.getTtlMs() == 0 ? null : result.getPin());
            }
            default -> throw new IllegalArgumentException("A broker never sends " + command);
        }
        return result.setTs(latestCut.getTs()).build();
    }

    @Override
    public CompletableFuture<Long> requestFreshCut() {
        freshCutAction.run();
        return awaitFreshCut();
    }

    @Override
    public CompletableFuture<Long> awaitFreshCut() {
        return isReachable ? CompletableFuture.completedFuture(latestCut.getTs()) : new CompletableFuture<>();
    }

    @Override
    public CompletableFuture<ClusterStatus> getStatus() {
        return CompletableFuture.completedFuture(ClusterStatus.newBuilder()
                .setLatestTs(latestCut.getTs())
                .addAllPins(pins.values())
                .build());
    }

    @Override
    public ClusterView getView() {
        return this;
    }

    @Override
    public void addCutListener(Consumer<Cut> listener) {
        listeners.add(listener);
    }

    @Override
    public Cut getLatestCut() {
        return latestCut;
    }

    @Override
    public int getPartitionCount() {
        return PARTITION_COUNT;
    }

    @Override
    public ByteString getCursorKey() {
        return ByteString.copyFromUtf8("the cursor key of the test cluster");
    }

    @Override
    public Iterable<Collection> listCollections(String afterName) {
        return new TreeMap<>(collections).tailMap(afterName, false).values();
    }

    @Override
    public Collection findCollection(String name) {
        return collections.get(name);
    }

    @Override
    public boolean isCollectionDropped(long collectionId) {
        return droppedTimestamps.containsKey(collectionId);
    }

    @Override
    public long getDroppedTs(long collectionId) {
        return droppedTimestamps.getOrDefault(collectionId, 0L);
    }

    @Override
    public PartitionManifest getManifest(int partition) {
        return PartitionManifest.getDefaultInstance();
    }

    @Override
    public long getGcHorizonTs() {
        return gcHorizonTs;
    }

    @Override
    public long getLogTruncatedTs() {
        return 0;
    }

    @Override
    public List<LogShard> getLogShards() {
        return List.of(LogShard.getDefaultInstance());
    }

    @Override
    public List<Assignment> getAssignments() {
        return assignments;
    }

    @Override
    public ErasurePlan getErasurePlan() {
        return ErasurePlan.getDefaultInstance();
    }

    @Override
    public CompletableFuture<ErasureStatus> getPurge(long purgeTs) {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean isIndexingPaused() {
        return isIndexingPaused;
    }

    @Override
    public CompletableFuture<CutPage> readCuts(long afterTs) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void reportShard(ShardReport report) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void addReportContributor(Consumer<NodeReport.Builder> contributor) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Garbage> getGarbage(boolean includeReferences) {
        throw new UnsupportedOperationException();
    }
}
