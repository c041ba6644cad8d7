package io.tidemark.indexer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.CommandResult;
import io.tidemark.api.proto.Cut;
import io.tidemark.api.proto.ErasurePlan;
import io.tidemark.api.proto.Garbage;
import io.tidemark.api.proto.LogShard;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.ShardReport;
import io.tidemark.api.proto.WriteRecord;
import io.tidemark.controller.proto.CollectionDrop;
import io.tidemark.controller.proto.CommandId;
import io.tidemark.controller.proto.Entry;
import io.tidemark.controller.proto.Genesis;
import io.tidemark.controller.proto.IdentifiedCommand;
import io.tidemark.controller.proto.Reply;
import io.tidemark.controller.proto.Request;
import io.tidemark.controller.proto.ViewUpdate;
import io.tidemark.controller.sequencer.StoredFormat;
import io.tidemark.controller.state.ControllerState;
import io.tidemark.node.Settings;
import io.tidemark.testsupport.FakeController;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The real controller state under a manual clock. It alone decides about snapshots, the log and garbage. */
final class SimulatedController extends FakeController {
    /** Small, because the fake log delivers a replay from timestamp 0 in steps of a fixed duration. */
    private static final long START_TS = TimeUnit.HOURS.toMicros(2);

    private final Settings settings;
    private ControllerState state;
    private volatile ViewUpdate view = ViewUpdate.getDefaultInstance();
    private long requestCount;
    private long recordCount;

    SimulatedController(int partitionCount, Settings settings) {
        super(partitionCount, START_TS);
        this.settings = settings;
        state = ControllerState.createCluster(
                Genesis.newBuilder().setPartitionCount(partitionCount).build());
        applyEntry(Entry.newBuilder()
                .setClockTs(START_TS)
                .addNewLogShards(LogShard.newBuilder().setSequencedIndex(-1)));
    }

    void advanceClock(Duration duration) {
        applyEntry(Entry.newBuilder().setClockTs(getLatestCut().getTs() + TimeUnit.MICROSECONDS.convert(duration)));
    }

    /** Returns the commit timestamp. */
    long sequenceRecord(WriteRecord record) {
        BitSet partitions = new BitSet();
        record.getOperationsList().forEach(operation -> partitions.set(operation.getPartition()));
        applyEntry(Entry.newBuilder()
                .addShardReports(ShardReport.newBuilder()
                        .setAfterIndex(recordCount - 1)
                        .setLastIndex(recordCount)
                        .setNextSequence(recordCount + 1)
                        .setPartitions(ByteString.copyFrom(partitions.toByteArray()))));
        recordCount++;
        return getLatestCut().getRanges(0).getFirstCommitTs();
    }

    synchronized void restartFromSnapshot() {
        state = new ControllerState(state.buildSnapshot());
    }

    /** Returns true if the purge waits only for the nodes' reports. */
    synchronized boolean isPurgeUnblocked(long purgeTs) {
        return state.assessErasures(List.of(), settings).getPurge(purgeTs).getBlockersCount() == 0;
    }

    List<PartitionManifest> listManifests() {
        return view.getManifestsList();
    }

    @CanIgnoreReturnValue
    private synchronized List<Reply> applyEntry(Entry.Builder entry) {
        entry.setFormatVersion(StoredFormat.VERSION)
                .setSnapshotRetentionMicros(TimeUnit.MICROSECONDS.convert(settings.snapshotRetention()))
                .setLogRetentionMicros(TimeUnit.MICROSECONDS.convert(settings.logRetention()))
                .setMaxPinnedLogBytes(settings.maxPinnedLogBytes());
        List<Reply> replies = state.applyEntry(1, entry.build()).replies();
        view = state.buildFullView(0);
        return replies;
    }

    @Override
    public synchronized CompletableFuture<CommandResult> submitCommand(Command command) {
        Reply reply = applyEntry(Entry.newBuilder()
                        .addCommands(IdentifiedCommand.newBuilder()
                                .setId(CommandId.newBuilder().setRequestId(requestCount++))
                                .setIssuedTs(getLatestCut().getTs())
                                .setCommand(command)))
                .getFirst();
        assertThat(reply.hasFailure()).as("%s", reply).isFalse();
        return CompletableFuture.completedFuture(reply.getCommandResult());
    }

    @Override
    public synchronized CompletableFuture<Garbage> getGarbage(boolean includeReferences) {
        return CompletableFuture.completedFuture(state.listGarbage(Request.GetGarbage.newBuilder()
                .setIncludeReferences(includeReferences)
                .build()));
    }

    @Override
    public synchronized CompletableFuture<Long> findPartitionIdleThroughTs(int partition, long afterTs) {
        return CompletableFuture.completedFuture(state.findIdleThroughTs(Request.FindIdleThroughTs.newBuilder()
                .setPartition(partition)
                .setAfterTs(afterTs)
                .build()));
    }

    @Override
    public Cut getLatestCut() {
        return view.getCut();
    }

    @Override
    public PartitionManifest getManifest(int partition) {
        return view.getManifests(partition);
    }

    @Override
    public ErasurePlan getErasurePlan() {
        return view.getErasurePlan();
    }

    @Override
    public long getGcHorizonTs() {
        return view.getGcHorizonTs();
    }

    @Override
    public long getLogTruncatedTs() {
        return view.getLogTruncatedTs();
    }

    @Override
    public List<Collection> listCollections(String afterName) {
        return view.getCollectionsList();
    }

    @Override
    public boolean isCollectionDropped(long collectionId) {
        return collectionId < view.getNextCollectionId() && findCollectionById(collectionId) == null;
    }

    @Override
    public long getDroppedTs(long collectionId) {
        return view.getDropsList().stream()
                .filter(drop -> drop.getCollectionId() == collectionId)
                .mapToLong(CollectionDrop::getTs)
                .findAny()
                .orElse(0);
    }
}
