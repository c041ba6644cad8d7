package io.tidemark.log;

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
import io.tidemark.api.proto.ShardRange;
import io.tidemark.api.proto.ShardReport;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A sequencer that commits a cut when the test asks for one. */
final class FakeController implements ControllerClient, ClusterView {
    private static final int PAGE_CUT_COUNT = 16;

    private final List<LogShard> shards = new ArrayList<>();
    private final Map<Integer, ShardReport> reports = new TreeMap<>();
    private final Map<Integer, Long> nextSequences = new HashMap<>();
    private final Map<Long, Long> droppedTimestamps = new HashMap<>();
    private final List<Cut> cuts = new ArrayList<>();
    private final List<Consumer<Cut>> listeners = new ArrayList<>();
    private Cut latestCut = Cut.newBuilder().setTs(1_000_000_000).build();
    private long truncatedTs;
    private volatile List<Assignment> assignments = List.of();

    FakeController(int shardCount, List<String> members) {
        for (int id = 0; id < shardCount; id++) {
            shards.add(LogShard.newBuilder()
                    .setId(id)
                    .addAllMembers(members)
                    .setSequencedIndex(-1)
                    .setTruncatedIndex(-1)
                    .build());
        }
    }

    /** Sequences the reported positions. Listeners miss the cut unless {@code isDelivered}. */
    void commitCut(long elapsedMicros, boolean isDelivered) {
        Cut cut = buildCut(elapsedMicros);
        if (isDelivered) {
            listListeners().forEach(listener -> listener.accept(cut));
        }
    }

    private synchronized List<Consumer<Cut>> listListeners() {
        return List.copyOf(listeners);
    }

    private synchronized Cut buildCut(long elapsedMicros) {
        Cut.Builder cut = Cut.newBuilder().setPreviousTs(latestCut.getTs());
        long nextTs = latestCut.getTs() + elapsedMicros;
        for (ShardReport report : reports.values()) {
            LogShard shard = shards.get(report.getShardId());
            if (report.getLastIndex() > shard.getSequencedIndex()) {
                long firstSequence = nextSequences.getOrDefault(shard.getId(), 0L);
                cut.addRanges(ShardRange.newBuilder()
                        .setShardId(shard.getId())
                        .setAfterIndex(shard.getSequencedIndex())
                        .setLastIndex(report.getLastIndex())
                        .setLastTerm(report.getLastTerm())
                        .setFirstSequence(firstSequence)
                        .setRecordCount(report.getNextSequence() - firstSequence)
                        .setFirstCommitTs(nextTs)
                        .setPartitions(report.getPartitions()));
                nextTs += report.getNextSequence() - firstSequence;
                nextSequences.put(shard.getId(), report.getNextSequence());
                shards.set(
                        shard.getId(),
                        shard.toBuilder()
                                .setSequencedIndex(report.getLastIndex())
                                .build());
            }
        }
        reports.clear();
        latestCut = cut.setTs(nextTs).build();
        if (latestCut.getRangesCount() > 0) {
            cuts.add(latestCut);
        }
        return latestCut;
    }

    void setSubscriberCount(int subscriberCount) {
        assignments = Collections.nCopies(subscriberCount, Assignment.getDefaultInstance());
    }

    synchronized List<Cut> listCuts() {
        return List.copyOf(cuts);
    }

    synchronized void truncateLog(long throughTs) {
        truncatedTs = throughTs;
        while (!cuts.isEmpty() && cuts.getFirst().getTs() <= throughTs) {
            for (ShardRange range : cuts.removeFirst().getRangesList()) {
                LogShard.Builder shard = shards.get(range.getShardId()).toBuilder();
                shards.set(
                        shard.getId(),
                        shard.setTruncatedIndex(range.getLastIndex()).build());
            }
        }
    }

    synchronized void dropCollection(long collectionId) {
        droppedTimestamps.put(collectionId, latestCut.getTs());
    }

    @Override
    public synchronized void reportShard(ShardReport report) {
        reports.merge(
                report.getShardId(),
                report,
                (left, right) -> left.getLastIndex() > right.getLastIndex() ? left : right);
    }

    @Override
    public synchronized CompletableFuture<CutPage> readCuts(long afterTs) {
        if (afterTs < truncatedTs) {
            return CompletableFuture.failedFuture(new TidemarkException(ErrorCode.SNAPSHOT_EXPIRED, "truncated"));
        }
        List<Cut> page = cuts.stream()
                .filter(cut -> cut.getTs() > afterTs)
                .limit(PAGE_CUT_COUNT)
                .toList();
        Cut last = page.size() == PAGE_CUT_COUNT ? page.getLast() : latestCut;
        return CompletableFuture.completedFuture(new CutPage(page, last.getTs()));
    }

    @Override
    public synchronized void addCutListener(Consumer<Cut> listener) {
        listeners.add(listener);
    }

    @Override
    public ClusterView getView() {
        return this;
    }

    @Override
    public synchronized Cut getLatestCut() {
        return latestCut;
    }

    @Override
    public synchronized long getDroppedTs(long collectionId) {
        return droppedTimestamps.getOrDefault(collectionId, 0L);
    }

    @Override
    public synchronized long getLogTruncatedTs() {
        return truncatedTs;
    }

    @Override
    public synchronized List<LogShard> getLogShards() {
        return List.copyOf(shards);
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
    public CompletableFuture<CommandResult> submitCommand(Command command) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void addReportContributor(Consumer<NodeReport.Builder> contributor) {}

    @Override
    public CompletableFuture<ClusterStatus> getStatus() {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Garbage> getGarbage(boolean includeReferences) {
        throw new UnsupportedOperationException();
    }

    @Override
    public int getPartitionCount() {
        throw new UnsupportedOperationException();
    }

    @Override
    public ByteString getCursorKey() {
        throw new UnsupportedOperationException();
    }

    @Override
    public Iterable<Collection> listCollections(String afterName) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Collection findCollection(String name) {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean isCollectionDropped(long collectionId) {
        throw new UnsupportedOperationException();
    }

    @Override
    public PartitionManifest getManifest(int partition) {
        throw new UnsupportedOperationException();
    }

    @Override
    public long getGcHorizonTs() {
        throw new UnsupportedOperationException();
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
        throw new UnsupportedOperationException();
    }
}
