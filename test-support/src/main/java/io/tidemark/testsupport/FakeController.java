package io.tidemark.testsupport;

import com.google.protobuf.ByteString;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.cluster.SegmentObject;
import io.tidemark.api.proto.Assignment;
import io.tidemark.api.proto.ClusterStatus;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.CommandResult;
import io.tidemark.api.proto.Cut;
import io.tidemark.api.proto.EpochHistory;
import io.tidemark.api.proto.ErasurePlan;
import io.tidemark.api.proto.ErasureStatus;
import io.tidemark.api.proto.Garbage;
import io.tidemark.api.proto.LogShard;
import io.tidemark.api.proto.NodeInfo;
import io.tidemark.api.proto.NodeReport;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.Pin;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.api.proto.SetPin;
import io.tidemark.api.proto.ShardReport;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An in-memory controller whose timestamps advance only when a test or a {@link FakeLog} advances them. */
public class FakeController implements ControllerClient, ClusterView {
    public final List<Command> commands = new CopyOnWriteArrayList<>();
    public final Map<String, Pin> pins = new ConcurrentHashMap<>();
    /** This many edits and revocations are applied, but their replies are lost. */
    public final AtomicInteger lostReplyCount = new AtomicInteger();

    public volatile List<Assignment> assignments = List.of();
    public volatile List<ClusterStatus.Node> nodes = List.of();
    public volatile EpochHistory epochHistory = EpochHistory.getDefaultInstance();
    public volatile long gcHorizonTs;
    public volatile boolean isIndexingPaused;
    public volatile ErasurePlan erasurePlan = ErasurePlan.getDefaultInstance();
    public volatile boolean isControllerMemoryLow;
    /** Runs inside requestFreshCut, to deliver a change that the view had not seen. */
    public volatile Runnable freshCutAction = () -> {};

    /** Runs before a command is applied; it may throw the command's failure. */
    public volatile Runnable commandAction = () -> {};

    private final int partitionCount;
    private final FakeSequencer sequencer;
    private final FakeManifests manifests;
    private final Map<String, Collection> collections = new ConcurrentHashMap<>();
    private final Set<Long> replacedIds = ConcurrentHashMap.newKeySet();
    private final Map<Long, Long> droppedTimestamps = new ConcurrentHashMap<>();
    private final Map<Long, List<Long>> publishedTimestamps = new ConcurrentHashMap<>();
    private final Map<String, Long> dropTsByName = new ConcurrentHashMap<>();
    private final List<Consumer<Cut>> listeners = new CopyOnWriteArrayList<>();
    private final List<Consumer<NodeReport.Builder>> contributors = new CopyOnWriteArrayList<>();
    private volatile boolean isReachable = true;

    /** Has one log shard without members, for use with a {@link FakeLog}. */
    public FakeController(int partitionCount, long startTs) {
        this(partitionCount, new FakeSequencer(startTs, 1, List.of()));
    }

    private FakeController(int partitionCount, FakeSequencer sequencer) {
        this.partitionCount = partitionCount;
        this.sequencer = sequencer;
        this.manifests = new FakeManifests(partitionCount);
    }

    /** Returns a controller for real log shards, whose reports {@link #commitCut} sequences. */
    public static FakeController createWithShards(int shardCount, List<String> members) {
        return new FakeController(0, new FakeSequencer(1_000_000_000, shardCount, members));
    }

    public void setReachable(boolean isReachable) {
        this.isReachable = isReachable;
    }

    /** Commits and delivers a cut without shard ranges, and returns its timestamp. */
    public synchronized long advanceTimestamp(long micros) {
        Cut cut = sequencer.advanceTimestamp(micros);
        listeners.forEach(listener -> listener.accept(cut));
        return cut.getTs();
    }

    /** Sequences the reported positions. Listeners miss the cut unless {@code isDelivered}. */
    public void commitCut(long elapsedMicros, boolean isDelivered) {
        Cut cut = sequencer.sequenceReports(elapsedMicros);
        if (isDelivered) {
            listeners.forEach(listener -> listener.accept(cut));
        }
    }

    public List<Cut> listCuts() {
        return sequencer.listCuts();
    }

    public void truncateLog(long throughTs) {
        sequencer.truncateLog(throughTs);
    }

    public synchronized Collection createCollection(String name, int partitionCount) {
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
                        .setPredecessorDroppedTs(dropTsByName.getOrDefault(key, 0L))
                        .build());
    }

    public void putCollection(Collection collection) {
        collections.put(collection.getName(), collection);
    }

    public synchronized void setVectorDimensionCount(String name, int dimensionCount) {
        collections.computeIfPresent(
                name,
                (_, collection) -> collection.toBuilder()
                        .setVectorDimensionCount(dimensionCount)
                        .build());
    }

    /** Drops the collection in a new cut. */
    public synchronized void dropCollection(long collectionId) {
        collections.values().stream()
                .filter(collection -> collection.getId() == collectionId)
                .findAny()
                .ifPresent(collection -> {
                    collections.remove(collection.getName());
                    dropTsByName.put(collection.getName(), getLatestCut().getTs() + 1);
                });
        droppedTimestamps.put(collectionId, advanceTimestamp(1));
    }

    /** Renames a collection, and drops the one that had {@code name}, in a new cut. */
    public synchronized Collection publishCollection(String sourceName, String name) {
        long ts = getLatestCut().getTs() + 1;
        Collection published = Objects.requireNonNull(collections.remove(sourceName)).toBuilder()
                .setName(name)
                .setSourceName(sourceName)
                .setPublishedTs(ts)
                .build();
        publishedTimestamps
                .computeIfAbsent(published.getId(), _ -> new CopyOnWriteArrayList<>())
                .add(ts);
        dropTsByName.put(sourceName, ts);
        Collection predecessor = collections.put(name, published);
        if (predecessor != null) {
            replacedIds.add(predecessor.getId());
            droppedTimestamps.put(predecessor.getId(), ts);
        }
        advanceTimestamp(1);
        return published;
    }

    /** Records a publication at the latest cut, for an id that {@link #createCollection} did not assign. */
    public long markCollectionPublished(long collectionId) {
        synchronized (sequencer) {
            long ts = getLatestCut().getTs();
            publishedTimestamps
                    .computeIfAbsent(collectionId, _ -> new CopyOnWriteArrayList<>())
                    .add(ts);
            return ts;
        }
    }

    /** Forgets the timestamps of all drops, as a view does once the log is truncated far above them. */
    public void expireDrops() {
        droppedTimestamps.replaceAll((_, _) -> 0L);
    }

    /** Records a drop at the latest cut, for an id that {@link #createCollection} did not assign. */
    public void markCollectionDropped(long collectionId) {
        synchronized (sequencer) {
            droppedTimestamps.put(collectionId, getLatestCut().getTs());
        }
    }

    /** Replaces the assignments of {@code role}. */
    public synchronized void assignPartitions(Role role, String nodeName, List<Integer> partitions) {
        List<Assignment> updated = new ArrayList<>(assignments);
        updated.removeIf(assignment -> assignment.getRole().equals(role.getWireName()));
        updated.add(Assignment.newBuilder()
                .setNode(NodeInfo.newBuilder().setName(nodeName))
                .setRole(role.getWireName())
                .addAllPartitions(partitions)
                .build());
        assignments = List.copyOf(updated);
    }

    /** A log shard counts the assignments to estimate its subscribers. */
    public void setSubscriberCount(int subscriberCount) {
        assignments = Collections.nCopies(subscriberCount, Assignment.getDefaultInstance());
    }

    public void setManifest(PartitionManifest.Builder manifest) {
        manifests.setManifest(manifest.build());
    }

    public void abortAttempts() {
        manifests.abortAttempts();
    }

    public List<SegmentInfo> listSegments() {
        return IntStream.range(0, getPartitionCount())
                .mapToObj(this::getManifest)
                .flatMap(manifest -> manifest.getSegmentsList().stream())
                .toList();
    }

    public static List<String> listKeys(List<SegmentInfo> segments) {
        return segments.stream()
                .flatMap(segment -> segment.getFilesList().stream()
                        .map(file -> SegmentObject.formatKey(segment.getName(), file.getExtension())))
                .sorted()
                .toList();
    }

    public NodeReport buildReport() {
        NodeReport.Builder report = NodeReport.newBuilder();
        contributors.forEach(contributor -> contributor.accept(report));
        return report.build();
    }

    @Override
    public synchronized CompletableFuture<CommandResult> submitCommand(Command command) {
        commands.add(command);
        CompletableFuture<CommandResult> reply =
                CompletableFuture.supplyAsync(() -> applyCommand(command), Runnable::run);
        if ((command.hasEditManifests() || command.hasRevokeBatches())
                && lostReplyCount.getAndUpdate(count -> Math.max(0, count - 1)) > 0) {
            return CompletableFuture.failedFuture(new TidemarkException(ErrorCode.UNAVAILABLE, "The reply was lost"));
        }
        return reply;
    }

    private CommandResult applyCommand(Command command) {
        commandAction.run();
        CommandResult.Builder result = CommandResult.newBuilder();
        switch (command.getKindCase()) {
            case CREATE_COLLECTION -> {
                int count = command.getCreateCollection().getPartitionCount();
                result.setCollection(
                        createCollection(command.getCreateCollection().getName(), count == 0 ? partitionCount : count));
            }
            case DROP_COLLECTION -> dropCollection(command.getDropCollection().getCollectionId());
            case PUBLISH_COLLECTION ->
                result.setCollection(publishCollection(
                        command.getPublishCollection().getSourceName(),
                        command.getPublishCollection().getName()));
            case FENCE_COPY -> result.setCollection(publishCollection(command.getFenceCopy(), command.getFenceCopy()));
            case HOLD_WRITES -> {}
            case SET_INDEXING_PAUSED -> isIndexingPaused = command.getSetIndexingPaused();
            case REVOKE_BATCHES -> sequencer.revokeBatches(command.getRevokeBatches());
            case SET_PIN -> {
                SetPin setPin = command.getSetPin();
                result.setPin(Pin.newBuilder()
                        .setPinId(setPin.getPinId())
                        .setSnapshotTs(setPin.getSnapshotTs())
                        .setExpiresTs(getLatestCut().getTs() + 1_000 * setPin.getTtlMs()));
                pins.compute(setPin.getPinId(), (id, old) -> setPin.getTtlMs() == 0 ? null : result.getPin());
            }
            default -> manifests.applyCommand(command, result);
        }
        return result.setTs(getLatestCut().getTs()).build();
    }

    @Override
    public CompletableFuture<Long> requestFreshCut() {
        freshCutAction.run();
        return awaitFreshCut();
    }

    @Override
    public CompletableFuture<Long> awaitFreshCut() {
        return isReachable ? CompletableFuture.completedFuture(getLatestCut().getTs()) : new CompletableFuture<>();
    }

    @Override
    public CompletableFuture<ClusterStatus> getStatus() {
        return CompletableFuture.completedFuture(ClusterStatus.newBuilder()
                .setLatestTs(getLatestCut().getTs())
                .addAllPins(pins.values())
                .addAllNodes(nodes)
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
    public int getPartitionCount() {
        return partitionCount;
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
    public @Nullable Collection findCollection(String name) {
        return collections.get(name);
    }

    @Override
    public boolean isCollectionDropped(long collectionId) {
        return droppedTimestamps.containsKey(collectionId);
    }

    @Override
    public boolean isCollectionReplaced(long collectionId) {
        return replacedIds.contains(collectionId);
    }

    @Override
    public long getDroppedTs(long collectionId) {
        return droppedTimestamps.getOrDefault(collectionId, 0L);
    }

    @Override
    public List<Long> listPublishedTimestamps(long collectionId) {
        return publishedTimestamps.getOrDefault(collectionId, List.of());
    }

    @Override
    public EpochHistory getEpochHistory() {
        return epochHistory;
    }

    @Override
    public long getGcHorizonTs() {
        return gcHorizonTs;
    }

    @Override
    public List<Assignment> getAssignments() {
        return assignments;
    }

    @Override
    public ErasurePlan getErasurePlan() {
        return erasurePlan;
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
    public boolean isControllerMemoryLow() {
        return isControllerMemoryLow;
    }

    @Override
    public void addReportContributor(Consumer<NodeReport.Builder> contributor) {
        contributors.add(contributor);
    }

    @Override
    public PartitionManifest getManifest(int partition) {
        return manifests.getManifest(partition);
    }

    @Override
    public boolean mayHaveDamage() {
        return IntStream.range(0, getPartitionCount())
                .anyMatch(partition -> getManifest(partition).getDamageCount() > 0);
    }

    @Override
    public CompletableFuture<Garbage> getGarbage(boolean includeReferences) {
        return CompletableFuture.completedFuture(manifests.getGarbage(includeReferences));
    }

    /** Advances the timestamps without any running time. */
    public void skipTimestamps(long micros) {
        sequencer.skipTimestamps(micros);
        advanceTimestamp(1);
    }

    @Override
    public Cut getLatestCut() {
        return sequencer.getLatestCut();
    }

    @Override
    public long getLogTruncatedTs() {
        return sequencer.getLogTruncatedTs();
    }

    @Override
    public List<LogShard> getLogShards() {
        return sequencer.getLogShards();
    }

    @Override
    public CompletableFuture<CutPage> readCuts(long afterTs) {
        return sequencer.readCuts(afterTs);
    }

    @Override
    public void reportShard(ShardReport report) {
        sequencer.reportShard(report);
    }
}
