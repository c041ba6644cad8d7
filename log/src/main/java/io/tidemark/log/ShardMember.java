package io.tidemark.log;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.proto.LogShard;
import io.tidemark.api.proto.ShardReport;
import io.tidemark.log.ShardState.Checkpoint;
import io.tidemark.log.ShardState.EntrySummary;
import io.tidemark.log.proto.AppendReply;
import io.tidemark.log.proto.AppendRequest;
import io.tidemark.log.proto.Batch;
import io.tidemark.log.proto.BatchId;
import io.tidemark.log.proto.Entry;
import io.tidemark.log.proto.EntryPage;
import io.tidemark.raft.RaftHost;
import io.tidemark.raft.RaftMember;
import io.tidemark.raft.ReplicatedStateMachine;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** This node's replica of one log shard. Thread-safe. */
final class ShardMember implements ReplicatedStateMachine, AutoCloseable {
    private static final int CACHE_BYTES = 16 << 20;
    private static final int CACHE_ENTRY_OVERHEAD_BYTES = 256;
    private static final int PAGE_BYTES = 512 << 10;
    private static final int MAX_PAGE_READ_BYTES = 4 << 20;
    private static final int MAX_PAGE_ENTRY_COUNT = 4096;
    private static final int PROPOSAL_TIMEOUT_SECONDS = 5;

    private final int shardId;
    private final ControllerClient controller;
    private final ShardState state = new ShardState();
    private final Cache<Long, ByteString> recordsByIndex = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(CACHE_BYTES)
            .<Long, ByteString>weigher((index, records) -> records.size() + CACHE_ENTRY_OVERHEAD_BYTES)
            .build();
    private final Map<BatchId, CompletableFuture<AppendReply>> proposals = new ConcurrentHashMap<>();
    private final Set<Runnable> applyListeners = ConcurrentHashMap.newKeySet();
    private final ExecutorService proposer;
    // Null while Raft replays the log inside startMember.
    private volatile @Nullable RaftMember raftMember;

    private ShardMember(int shardId, ControllerClient controller) {
        this.shardId = shardId;
        this.controller = controller;
        this.proposer = Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name("log-proposer-" + shardId).daemon().factory());
    }

    static ShardMember start(LogShard shard, RaftHost raftHost, ControllerClient controller) throws IOException {
        ShardMember member = new ShardMember(shard.getId(), controller);
        member.raftMember = raftHost.startMember("log-" + shard.getId(), shard.getMembersList(), member);
        return member;
    }

    @Override
    public ByteString applyEntry(long term, long index, ByteString command) {
        Batch batch = LogFormat.parseAliased(Batch.parser(), command);
        recordsByIndex.put(index, batch.getRecords());
        AppendReply reply = state.applyBatch(term, index, batch);
        if (isLeader()) {
            reportPosition();
        }
        applyListeners.forEach(Runnable::run);
        return reply.toByteString();
    }

    @Override
    public void restoreState(long term, long index, ByteString snapshot) {
        state.restoreSnapshot(term, index, snapshot);
        applyListeners.forEach(Runnable::run);
    }

    /** Does not block. A batch that is already applied or being proposed adds no Raft entry. */
    CompletableFuture<AppendReply> appendBatch(AppendRequest request) {
        BatchId id = request.hasBatch() ? request.getBatch().getId() : request.getProbe();
        AppendReply known = state.findBatch(id);
        boolean isLeader = isLeader();
        if (!request.hasBatch() || !isLeader || known.getOutcome() == AppendReply.Outcome.APPLIED) {
            return CompletableFuture.completedFuture(
                    known.toBuilder().setIsLeader(isLeader).build());
        }
        // Checked before the proposal, because an entry that cannot be applied would stop every member.
        LogFormat.checkVersion(request.getBatch().getFormatVersion());
        CompletableFuture<AppendReply> proposal = proposals.computeIfAbsent(id, _ -> proposeBatch(request.getBatch()));
        return proposal.whenComplete((_, _) -> proposals.remove(id, proposal));
    }

    private CompletableFuture<AppendReply> proposeBatch(Batch batch) {
        return CompletableFuture.completedFuture(batch)
                .thenComposeAsync(_ -> getRaftMember().proposeEntry(batch.toByteString()), proposer)
                .thenApply(result -> LogFormat.parseAliased(AppendReply.parser(), result).toBuilder()
                        .setIsLeader(true)
                        .build())
                .orTimeout(PROPOSAL_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    /** Returns a bounded page of the applied entries above {@code afterIndex}. May block on the disk. */
    EntryPage readPage(long afterIndex, RecordFilter filter) throws IOException {
        List<EntrySummary> entries = state.listEntries(afterIndex, MAX_PAGE_ENTRY_COUNT);
        if (entries == null) {
            throw Status.OUT_OF_RANGE
                    .withDescription("Log shard " + shardId + " has compacted entries above index " + afterIndex)
                    .asRuntimeException();
        }
        EntryPage.Builder page = EntryPage.newBuilder()
                .setThroughIndex(afterIndex)
                .setLeader(Objects.requireNonNullElse(getRaftMember().findLeader(), ""));
        long readBytes = 0;
        long pageBytes = 0;
        for (EntrySummary entry : entries) {
            page.setThroughIndex(entry.index());
            if (!filter.matchesEntry(entry)) {
                continue;
            }
            ByteString records = readRecords(entry.index());
            ByteString selected = filter.selectRecords(entry, records);
            page.addEntries(Entry.newBuilder()
                    .setIndex(entry.index())
                    .setFirstSequence(entry.firstSequence())
                    .setCommitDeadlineTs(entry.commitDeadlineTs())
                    .setRecords(selected));
            readBytes += records.size();
            pageBytes += selected.size();
            if (pageBytes >= PAGE_BYTES || readBytes >= MAX_PAGE_READ_BYTES) {
                break;
            }
        }
        return page.build();
    }

    // A miss is not cached, so that a consumer that catches up does not evict the entries of live ones.
    private ByteString readRecords(long index) throws IOException {
        ByteString records = recordsByIndex.getIfPresent(index);
        return records != null
                ? records
                : LogFormat.parseAliased(Batch.parser(), getRaftMember().readCommand(index))
                        .getRecords();
    }

    /** {@code listener} runs on Raft's apply thread and must not block. */
    void addApplyListener(Runnable listener) {
        applyListeners.add(listener);
    }

    void removeApplyListener(Runnable listener) {
        applyListeners.remove(listener);
    }

    /** Reports the applied position to the sequencer, unless a cut already covers it. */
    void reportPosition() {
        ShardReport report = state.buildReport(
                shardId, LogFormat.getShard(controller.getView(), shardId).getSequencedIndex());
        if (report != null) {
            controller.reportShard(report);
        }
    }

    /** Deletes the entries that the controller has released. Blocks. */
    void compactLog(long truncatedIndex) throws IOException {
        Checkpoint checkpoint = state.buildCheckpoint(truncatedIndex);
        if (checkpoint != null) {
            getRaftMember()
                    .compactLog(
                            checkpoint.term(),
                            checkpoint.index(),
                            checkpoint.snapshot().toByteString());
            state.discardEntries(checkpoint);
        }
    }

    private boolean isLeader() {
        RaftMember member = raftMember;
        return member != null && member.isLeader();
    }

    private RaftMember getRaftMember() {
        return Objects.requireNonNull(raftMember);
    }

    @Override
    public void close() throws IOException {
        proposer.shutdown();
        getRaftMember().close();
    }
}
