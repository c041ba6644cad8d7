package io.tidemark.log;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.tidemark.api.cluster.Assignments;
import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.cluster.Memberships;
import io.tidemark.api.proto.Assignment;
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
import io.tidemark.raft.CommittedEntry;
import io.tidemark.raft.RaftHost;
import io.tidemark.raft.RaftMember;
import io.tidemark.raft.ReplicatedStateMachine;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's replica of one log shard. Thread-safe. */
final class ShardMember implements ReplicatedStateMachine, AutoCloseable {
    /** With more readers and indexers than this, a leader alone would spend too long on their pages. */
    static final int MAX_LEADER_SUBSCRIBER_COUNT = 16;

    /** An entry above this size is a single large write. */
    static final int LARGE_ENTRY_BYTES = 2 * LogWriter.MAX_BATCH_BYTES;

    /** The most that one page loads into the cache, unless its first entry is larger. */
    static final int MAX_PAGE_LOAD_BYTES = 4 << 20;

    /** A lagging member sends all its subscribers to the leader, so one pause must not count as lag. */
    private static final int MAX_LAGGING_CHECK_COUNT = 10;

    private static final Logger LOGGER = LoggerFactory.getLogger(ShardMember.class);
    private static final int PAGE_BYTES = 512 << 10;
    private static final int MAX_PAGE_ENTRY_COUNT = 4096;

    private final int shardId;
    private final ControllerClient controller;
    private final ShardState state = new ShardState();
    private final ShardEraser eraser = new ShardEraser();
    private final EntryCache cache = new EntryCache(this::loadRecords);
    private final Map<BatchId, CompletableFuture<AppendReply>> proposals = new ConcurrentHashMap<>();
    private final ExecutorService proposer;
    private volatile Runnable applyListener = () -> {};
    private volatile BooleanSupplier reportCondition = () -> true;
    private volatile int laggingCheckCount;
    /** Entries through this index are published even if this node has not seen their cut. */
    private volatile long overdueIndex = -1;
    // Confined to the caller of checkProgress.
    private long checkedAppliedIndex = -1;
    private long checkedSequencedIndex = -1;
    // Confined to the caller of eraseRecords.
    private CompletableFuture<?> floorProposal = CompletableFuture.completedFuture(null);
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
        member.raftMember = raftHost.startMember(Memberships.getMembership(shard), member);
        return member;
    }

    @Override
    public ByteString applyEntry(long term, long index, ByteString command) {
        Batch batch = LogFormat.parseAliased(Batch.parser(), command);
        adoptNumbering();
        AppendReply reply = state.applyBatch(term, index, batch);
        state.discardGrowths(getSequencedIndex());
        eraser.recordEntry(index, batch);
        if (isLeader()) {
            reportPosition();
            if (hasManySubscribers()) {
                getRaftMember().announceCommitIndex();
            }
        }
        applyListener.run();
        return reply.toByteString();
    }

    @Override
    public CommittedEntry findKnownCommittedEntry() {
        LogShard shard = LogFormat.getShard(controller.getView(), shardId);
        return new CommittedEntry(shard.getSequencedTerm(), shard.getSequencedIndex());
    }

    @Override
    public void restoreState(long term, long index, ByteString snapshot) {
        state.restoreSnapshot(term, index, snapshot);
        eraser.recordSnapshot(index);
        applyListener.run();
    }

    /** Does not block. A batch that is already applied, being proposed or late adds no Raft entry. */
    CompletableFuture<AppendReply> appendBatch(AppendRequest request) {
        BatchId id = request.hasBatch() ? request.getBatch().getId() : request.getProbe();
        AppendReply known = answerProbe(id);
        if (!request.hasBatch() || !known.getIsLeader() || known.getOutcome() == AppendReply.Outcome.APPLIED) {
            return CompletableFuture.completedFuture(known);
        }
        // Checked before the proposal, because an entry that cannot be applied would stop every member.
        LogFormat.checkVersion(request.getBatch().getFormatVersion());
        CompletableFuture<AppendReply> proposal = proposals.computeIfAbsent(id, _ -> proposeBatch(request.getBatch()));
        return proposal.whenComplete((_, _) -> proposals.remove(id, proposal));
    }

    private AppendReply answerProbe(BatchId id) {
        return state.findBatch(id).toBuilder().setIsLeader(isLeader()).build();
    }

    private CompletableFuture<AppendReply> proposeBatch(Batch batch) {
        long windowMicros = batch.getCommitDeadlineTs()
                - controller.getView().getLatestCut().getTs();
        return CompletableFuture.completedFuture(batch)
                .thenComposeAsync(this::proposeUnlessLate, proposer)
                .orTimeout(PendingBatch.computeCallTimeout(windowMicros).toNanos(), TimeUnit.NANOSECONDS);
    }

    /** Runs on {@link #proposer}, so that no batch that has passed this check is appended after {@link #proposeBatchFloor}. */
    private CompletableFuture<AppendReply> proposeUnlessLate(Batch batch) {
        // A leader has applied the floors of all earlier terms.
        if (!isLeader() || isLate(batch)) {
            return CompletableFuture.completedFuture(answerProbe(batch.getId()));
        }
        return getRaftMember()
                .proposeEntry(batch.toByteString())
                .thenApply(result -> LogFormat.parseAliased(AppendReply.parser(), result).toBuilder()
                        .setIsLeader(true)
                        .build());
    }

    /** The text of a batch past its deadline or below the floor would enter the log files after an erasure that covers it. */
    private boolean isLate(Batch batch) {
        return batch.getCommitDeadlineTs()
                        <= controller.getView().getLatestCut().getTs()
                || batch.getBuiltTs() < Math.max(getPlannedBatchFloorTs(), state.findBatchFloorTs(Long.MAX_VALUE));
    }

    private long getPlannedBatchFloorTs() {
        return controller.getView().getErasurePlan().getBatchFloorTs();
    }

    /** Stores the planned floor in the log, for later leaders that receive no cuts. The next call repeats a failed proposal. */
    private void proposeBatchFloor() {
        long floorTs = getPlannedBatchFloorTs();
        if (isLeader() && floorProposal.isDone() && state.findBatchFloorTs(Long.MAX_VALUE) < floorTs) {
            Batch batch = Batch.newBuilder()
                    .setFormatVersion(LogFormat.VERSION)
                    .setBatchFloorTs(floorTs)
                    .build();
            floorProposal = CompletableFuture.completedFuture(batch.toByteString())
                    .thenComposeAsync(getRaftMember()::proposeEntry, proposer);
        }
    }

    /** Returns a timestamp such that every batch that was built before it, and is or will be in this log, has been sequenced. */
    long getSequencedBatchFloorTs() {
        return state.findBatchFloorTs(getSequencedIndex());
    }

    /** Returns a bounded page of the applied entries above {@code afterIndex}. May block on the disk. */
    EntryPage readPage(long afterIndex, RecordFilter filter) throws IOException {
        return readPage(afterIndex, filter, /* isPrefetch= */ false, MAX_PAGE_LOAD_BYTES, _ -> true);
    }

    /**
     * Fails with {@code RESOURCE_EXHAUSTED} if {@code memoryCheck} rejects the size in bytes of an entry.
     *
     * <p>A consumer must not hold a large entry of each shard, so one is only ever the first entry of a page. With
     * {@code isPrefetch}, that page has {@code required_bytes} instead of entries.
     *
     * @param maxLoadBytes the page ends once the entries that were not cached have this size
     */
    EntryPage readPage(
            long afterIndex, RecordFilter filter, boolean isPrefetch, int maxLoadBytes, IntPredicate memoryCheck)
            throws IOException {
        List<EntrySummary> entries = state.listEntries(afterIndex, MAX_PAGE_ENTRY_COUNT);
        if (entries == null) {
            throw Status.OUT_OF_RANGE
                    .withDescription("Log shard " + shardId + " has compacted entries above index " + afterIndex)
                    .asRuntimeException();
        }
        EntryPage.Builder page = EntryPage.newBuilder()
                .setThroughIndex(afterIndex)
                .setAppliedIndex(getAppliedIndex())
                .setPreferredMember(findPreferredMember());
        long loadedBytes = 0;
        long pageBytes = 0;
        for (EntrySummary entry : entries) {
            if (entry.sizeBytes() > LARGE_ENTRY_BYTES && filter.matchesEntry(entry)) {
                if (page.getEntriesCount() > 0) {
                    break;
                } else if (isPrefetch) {
                    return page.setRequiredBytes(entry.sizeBytes()).build();
                }
            }
            page.setThroughIndex(entry.index());
            Entry.Builder pageEntry = page.addEntriesBuilder()
                    .setIndex(entry.index())
                    .setTerm(entry.term())
                    .setFirstSequence(entry.firstSequence())
                    .setRecordCount(entry.recordCount());
            if (!filter.matchesEntry(entry)) {
                continue;
            }
            if (!memoryCheck.test(entry.sizeBytes())) {
                throw Status.RESOURCE_EXHAUSTED
                        .withDescription("This member of log shard " + shardId + " is sending too many large writes")
                        .asRuntimeException();
            }
            IndexedRecords records = cache.findRecords(entry.index());
            if (records == null) {
                records = cache.getRecords(entry.index());
                loadedBytes += entry.sizeBytes();
            }
            ByteString selected = filter.selectRecords(entry, records);
            pageEntry.setCommitDeadlineTs(entry.commitDeadlineTs()).setRecords(selected);
            pageBytes += selected.size();
            if (pageBytes >= PAGE_BYTES || loadedBytes >= maxLoadBytes) {
                break;
            }
        }
        return page.build();
    }

    private IndexedRecords loadRecords(long index) throws IOException {
        return new IndexedRecords(
                LogFormat.parseAliased(Batch.parser(), getRaftMember().readCommand(index))
                        .getRecords());
    }

    /** A few subscribers follow the leader, which applies entries first. Many stay spread over all members. */
    private String findPreferredMember() {
        return hasManySubscribers() && laggingCheckCount < MAX_LAGGING_CHECK_COUNT
                ? ""
                : Objects.requireNonNullElse(getRaftMember().findLeader(), "");
    }

    private boolean hasManySubscribers() {
        int subscriberCount = 0;
        for (Assignment assignment : controller.getView().getAssignments()) {
            if (!Assignments.isBroker(assignment) && ++subscriberCount > MAX_LEADER_SUBSCRIBER_COUNT) {
                return true;
            }
        }
        return false;
    }

    int getShardId() {
        return shardId;
    }

    long getAppliedIndex() {
        return state.getAppliedIndex();
    }

    /**
     * A subscriber below this index is due a page. Many subscribers get one after each cut. A few also get one ahead of
     * the cut, so that a lone write is visible as soon as it is sequenced.
     */
    long getDueIndex() {
        long sequencedIndex = getSequencedIndex() + (hasManySubscribers() ? 0 : 1);
        return Math.min(getAppliedIndex(), Math.max(sequencedIndex, overdueIndex));
    }

    private long getSequencedIndex() {
        return LogFormat.getShard(controller.getView(), shardId).getSequencedIndex();
    }

    /** Called periodically, to detect a member that falls behind the cuts or does not receive them. */
    void checkProgress() {
        laggingCheckCount = getAppliedIndex() < checkedSequencedIndex
                ? Math.min(MAX_LAGGING_CHECK_COUNT, laggingCheckCount + 1)
                : 0;
        overdueIndex = checkedAppliedIndex;
        checkedSequencedIndex = getSequencedIndex();
        checkedAppliedIndex = getAppliedIndex();
    }

    void setSubscriberCount(int subscriberCount) {
        cache.setSubscriberCount(subscriberCount);
    }

    /** {@code listener} runs on Raft's apply thread and must not block. */
    void setApplyListener(Runnable listener) {
        applyListener = listener;
    }

    /** {@link #reportPosition} does nothing while {@code condition} is false. */
    void setReportCondition(BooleanSupplier condition) {
        reportCondition = condition;
    }

    /** Reports the applied position to the sequencer, unless a cut already covers it. */
    void reportPosition() {
        adoptNumbering();
        ShardReport report = state.buildReport(shardId, getSequencedIndex());
        if (report != null && reportCondition.getAsBoolean()) {
            controller.reportShard(report);
        }
    }

    /** A report or an acknowledgment with another numbering than that of the cuts would give records wrong timestamps. */
    private void adoptNumbering() {
        long offset = state.adoptNumbering(LogFormat.getShard(controller.getView(), shardId));
        if (offset != 0) {
            LOGGER.error(
                    "This member of log shard {} had diverged, and its record count is now corrected by {}."
                            + " Writes that were acknowledged while it was diverged may be missing",
                    shardId,
                    offset);
        }
    }

    /** Deletes the entries that the controller has released. Blocks. */
    void compactLog(LogShard shard) throws IOException {
        Checkpoint checkpoint = state.buildCheckpoint(state.findTruncatedIndex(shard));
        if (checkpoint != null) {
            getRaftMember()
                    .compactLog(
                            checkpoint.term(),
                            checkpoint.index(),
                            checkpoint.snapshot().toByteString());
            state.discardEntries(checkpoint);
        }
    }

    /** Removes the records that the erasure plan covers from the files, as far as they are truncated. Blocks. */
    void eraseRecords(LogShard shard) throws IOException {
        proposeBatchFloor();
        long targetIndex = controller.getView().getErasurePlan().getLogIndexesOrDefault(shardId, -1);
        if (getErasedIndex() < targetIndex && targetIndex <= shard.getTruncatedIndex()) {
            compactLog(shard);
        }
        eraser.eraseRecords(getRaftMember(), shard, targetIndex);
    }

    long getErasedIndex() {
        return eraser.getErasedIndex();
    }

    private boolean isLeader() {
        RaftMember member = raftMember;
        return member != null && member.isLeader();
    }

    RaftMember getRaftMember() {
        return Objects.requireNonNull(raftMember);
    }

    @Override
    public void close() throws IOException {
        proposer.shutdown();
        getRaftMember().close();
    }
}
