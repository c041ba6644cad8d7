package io.tidemark.indexer.fake;

import com.google.protobuf.ByteString;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.cluster.ControllerClient.CutPage;
import io.tidemark.api.cluster.Role;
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
import io.tidemark.api.proto.ManifestEdit;
import io.tidemark.api.proto.NodeInfo;
import io.tidemark.api.proto.NodeReport;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.api.proto.ShardReport;
import io.tidemark.index.segment.SegmentFiles;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Keeps manifests and attempts in memory. A segment that leaves a manifest is garbage at once. */
public class FakeController implements ControllerClient, ClusterView {
    public final List<Command> commands = new CopyOnWriteArrayList<>();
    /** This many edit commands are applied, but their replies are lost. */
    public final AtomicInteger lostReplyCount = new AtomicInteger();

    public volatile long gcHorizonTs;
    public volatile boolean isIndexingPaused;
    public volatile ErasurePlan erasurePlan = ErasurePlan.getDefaultInstance();
    public final Set<Long> droppedCollectionIds = ConcurrentHashMap.newKeySet();

    private final FakeLog log;
    private final List<PartitionManifest> manifests = new CopyOnWriteArrayList<>();
    private final Map<Role, Assignment> assignments = new ConcurrentHashMap<>();
    private final List<Consumer<NodeReport.Builder>> contributors = new CopyOnWriteArrayList<>();
    private final Map<String, Long> attemptIdByNode = new HashMap<>();
    private final Set<String> garbageKeys = new HashSet<>();
    private long nextAttemptId = 1;
    private long manifestVersion;

    protected FakeController(FakeLog log, int partitionCount) {
        this.log = log;
        for (int partition = 0; partition < partitionCount; partition++) {
            manifests.add(PartitionManifest.newBuilder().setPartition(partition).build());
        }
    }

    public void assignPartitions(Role role, String nodeName, List<Integer> partitions) {
        assignments.put(
                role,
                Assignment.newBuilder()
                        .setNode(NodeInfo.newBuilder().setName(nodeName))
                        .setRole(role.getWireName())
                        .addAllPartitions(partitions)
                        .build());
    }

    public synchronized void abortAttempts() {
        attemptIdByNode.clear();
    }

    public List<SegmentInfo> listSegments() {
        return IntStream.range(0, getPartitionCount())
                .mapToObj(this::getManifest)
                .flatMap(manifest -> manifest.getSegmentsList().stream())
                .toList();
    }

    public static List<String> listKeys(List<SegmentInfo> segments) {
        return segments.stream()
                .flatMap(
                        segment -> segment.getFilesList().stream().map(file -> SegmentFiles.getFileName(segment, file)))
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
        CommandResult.Builder result = CommandResult.newBuilder();
        if (command.hasBeginAttempt()) {
            attemptIdByNode.put(command.getBeginAttempt().getNodeName(), nextAttemptId);
            result.setAttemptId(nextAttemptId++);
        }
        command.getConfirmDeletion().getObjectKeysList().forEach(garbageKeys::remove);
        command.getEditManifests().getEditsList().forEach(edit -> result.addEditApplied(applyEdit(edit)));
        if (command.hasEditManifests() && lostReplyCount.getAndUpdate(count -> Math.max(0, count - 1)) > 0) {
            return CompletableFuture.failedFuture(new TidemarkException(ErrorCode.UNAVAILABLE, "The reply was lost"));
        }
        return CompletableFuture.completedFuture(result.build());
    }

    private boolean applyEdit(ManifestEdit edit) {
        PartitionManifest manifest = manifests.get(edit.getPartition());
        Map<Boolean, List<SegmentInfo>> segmentsByRemoval = manifest.getSegmentsList().stream()
                .collect(Collectors.partitioningBy(
                        segment -> edit.getRemovedSegmentsList().contains(segment.getName())));
        if (!attemptIdByNode.containsValue(edit.getAttemptId())
                || segmentsByRemoval.get(true).size() != edit.getRemovedSegmentsCount()
                || (edit.getFlushedTs() != 0 && edit.getExpectedFlushedTs() != manifest.getFlushedTs())) {
            garbageKeys.addAll(listKeys(edit.getAddedSegmentsList()));
            return false;
        }
        garbageKeys.addAll(listKeys(segmentsByRemoval.get(true)));
        List<SegmentInfo> segments = new ArrayList<>(segmentsByRemoval.get(false));
        segments.addAll(edit.getAddedSegmentsList());
        segments.sort(Comparator.comparingLong(SegmentInfo::getAfterTs));
        manifests.set(
                edit.getPartition(),
                manifest.toBuilder()
                        .setVersion(
                                segments.equals(manifest.getSegmentsList()) ? manifest.getVersion() : ++manifestVersion)
                        .setFlushedTs(Math.max(manifest.getFlushedTs(), edit.getFlushedTs()))
                        .clearSegments()
                        .addAllSegments(segments)
                        .build());
        return true;
    }

    @Override
    public synchronized CompletableFuture<Garbage> getGarbage(boolean includeReferences) {
        Garbage.Builder garbage = Garbage.newBuilder().addAllObjectKeys(garbageKeys);
        if (includeReferences) {
            garbage.setNextAttemptId(nextAttemptId).addAllActiveAttemptIds(attemptIdByNode.values());
            listSegments().forEach(segment -> garbage.addReferencedSegments(segment.getName()));
        }
        return CompletableFuture.completedFuture(garbage.build());
    }

    @Override
    public ClusterView getView() {
        return this;
    }

    @Override
    public void addReportContributor(Consumer<NodeReport.Builder> contributor) {
        contributors.add(contributor);
    }

    @Override
    public Cut getLatestCut() {
        return Cut.newBuilder().setTs(log.getLatestTs()).build();
    }

    @Override
    public int getPartitionCount() {
        return manifests.size();
    }

    @Override
    public boolean isCollectionDropped(long collectionId) {
        return droppedCollectionIds.contains(collectionId);
    }

    @Override
    public PartitionManifest getManifest(int partition) {
        return manifests.get(partition);
    }

    @Override
    public long getGcHorizonTs() {
        return gcHorizonTs;
    }

    @Override
    public long getLogTruncatedTs() {
        return log.truncatedTs;
    }

    @Override
    public List<Assignment> getAssignments() {
        return List.copyOf(assignments.values());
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
    public void addCutListener(Consumer<Cut> listener) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<CutPage> readCuts(long afterTs) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Long> requestFreshCut() {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Long> awaitFreshCut() {
        throw new UnsupportedOperationException();
    }

    @Override
    public void reportShard(ShardReport report) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<ClusterStatus> getStatus() {
        throw new UnsupportedOperationException();
    }

    @Override
    public ByteString getCursorKey() {
        return ByteString.copyFromUtf8("the cursor key of the test cluster");
    }

    @Override
    public Iterable<Collection> listCollections(String afterName) {
        return List.of();
    }

    @Override
    public Collection findCollection(String name) {
        throw new UnsupportedOperationException();
    }

    @Override
    public long getDroppedTs(long collectionId) {
        throw new UnsupportedOperationException();
    }

    @Override
    public List<LogShard> getLogShards() {
        throw new UnsupportedOperationException();
    }
}
