package io.tidemark.index.partition;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentFile;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.io.DamagedBlockException;
import io.tidemark.index.io.ResidentFile;
import io.tidemark.index.segment.HeadSource;
import io.tidemark.index.segment.ResolvedMutation;
import io.tidemark.index.segment.RowSource;
import io.tidemark.index.segment.Segment;
import io.tidemark.index.segment.VerifiedFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;

/**
 * One partition on one reader. It starts empty at timestamp 0. Install the current manifest, subscribe to the log after
 * {@link #getAppliedTs()}, and install later manifests from another thread as their files arrive. Thread-safe.
 */
public final class PartitionIndex implements AutoCloseable {
    /** Bounds the heap of a partition whose background sealing falls behind. */
    private static final int MAX_FROZEN_HEAD_COUNT = 8;
    /** Lets a head fill its heap limit while the previous one is sealed in the background. */
    private static final int MAX_FULL_HEAD_COUNT = 2;
    /** A delta of this many heads is read in milliseconds. */
    private static final int SMALL_DELTA_HEAD_COUNT = 64;

    private final PartitionOptions options;
    private final PartitionState state;
    private final SourceInstaller installer;
    private final DeltaCompactor compactor;
    private final BacklogApplier backlogApplier;
    private final Object applyLock = new Object();
    private final Object manifestLock = new Object();
    private final LongAdder snapshotCount = new LongAdder();
    /** The operations in runs that a deferred manifest covers. */
    private volatile long deferredOperationCount;

    private volatile SnapshotCheck snapshotCheck = (_, _) -> {};
    private volatile LongUnaryOperator appliedTsLimit = _ -> Long.MAX_VALUE;
    private volatile long maxHeadHeapBytes = HeadSource.MAX_HEAP_BYTES;

    /**
     * @param segmentDirectory where the caller downloads segment files; never modified here, and may be shared
     * @param runDirectory private to this partition; emptied now and on close, and created on first use
     */
    public PartitionIndex(Path segmentDirectory, Path runDirectory, PartitionOptions options) throws IOException {
        this(segmentDirectory, runDirectory, options, (_, _) -> {});
    }

    /** @param runListener can store the list of runs for {@link #restoreRuns} */
    public PartitionIndex(Path segmentDirectory, Path runDirectory, PartitionOptions options, RunListener runListener)
            throws IOException {
        if (Files.exists(runDirectory)) {
            MoreFiles.deleteDirectoryContents(runDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
        this.options = options;
        state = new PartitionState(runDirectory, options);
        installer = new SourceInstaller(segmentDirectory, runDirectory, options, state, runListener);
        compactor = new DeltaCompactor(runDirectory, options, state, installer);
        backlogApplier = new BacklogApplier(runDirectory, options, state, compactor);
    }

    /**
     * Takes over the runs that an earlier process left in {@code directory}, and advances {@link #getAppliedTs()} to
     * their end. Call it first, and then install a manifest before any other call, even if this one fails.
     *
     * @param flushedTs that of the manifest; not below the value that the listener got with {@code runs}
     */
    public void restoreRuns(Path directory, List<SegmentInfo> runs, long flushedTs) throws IOException {
        installer.restoreRuns(directory, runs, flushedTs);
    }

    /**
     * Applies whole write requests of this partition in commit order, skipping those at or below {@link
     * #getAppliedTs()}, then advances it to {@code throughTs}. An empty list is cheap. If sealing falls behind, the
     * calling thread seals, which is the backpressure. After an {@link IOException}, the call can be repeated. After
     * any other exception, replace this index.
     *
     * <p>A large request starts a {@link CollectionBacklog}, which holds back only its own collection.
     */
    public void applyMutations(List<Mutation> mutations, long throughTs) throws IOException {
        applyMutations(mutations, throughTs, Set.of());
    }

    /** @param deferredCollectionIds the collections whose requests count as large */
    public void applyMutations(List<Mutation> mutations, long throughTs, Set<Long> deferredCollectionIds)
            throws IOException {
        // A failed task is repeated even if the next append fails, because its run frees the files of its backlog.
        backlogApplier.scheduleTasks();
        synchronized (applyLock) {
            // After a failed seal, a repeated call must not add another head.
            if (!mutations.isEmpty() && isSealOverdue()) {
                compactor.sealHeads();
            }
            int index = state.applyMutations(mutations, 0, throughTs, deferredCollectionIds);
            while (index < mutations.size()) {
                if (isSealOverdue()) {
                    compactor.sealHeads();
                } else {
                    compactor.scheduleCompaction();
                }
                index = state.applyMutations(mutations, index, throughTs, deferredCollectionIds);
            }
            if (!mutations.isEmpty() && exceedsHeapLimit()) {
                state.freezeHead();
                compactor.sealHeads();
            }
        }
        backlogApplier.scheduleTasks();
    }

    /** Adds each mutation's {@linkplain ResolvedMutation#estimateWorkBytes work} to the total of its collection id. */
    public void addWorkBytes(List<Mutation> mutations, Map<Long, Long> totals) {
        try {
            state.addWorkBytes(mutations, totals);
        } catch (DamagedBlockException _) {
            // The file stays marked as damaged. A missing estimate must not stop the caller's other partitions.
        }
    }

    private boolean isSealOverdue() {
        return state.listFrozenHeads().size() >= MAX_FROZEN_HEAD_COUNT || exceedsHeapLimit();
    }

    private boolean exceedsHeapLimit() {
        return HeadSource.estimateHeapBytes(state.peekSources().heads) >= maxHeadHeapBytes;
    }

    /**
     * Replaces the segments and drops the delta through the manifest's {@code flushed_ts}, while mutations and queries
     * continue. The manifest may be ahead of {@link #getAppliedTs()}, which then advances to it. One with a lower
     * {@code flushed_ts} than the installed one is ignored. Download {@code SegmentFiles.listRequiredFiles} first.
     * Afterwards, the files of segments that it does not list may be deleted, even while snapshots are open.
     *
     * @throws io.tidemark.index.segment.CorruptSegmentException if a new file is damaged; nothing was installed
     */
    public void installManifest(PartitionManifest manifest) throws IOException {
        synchronized (manifestLock) {
            if (manifest.getFlushedTs() < getFlushedTs()) {
                return;
            }
            try (VerifiedFiles verifiedFiles = new VerifiedFiles()) {
                installer.verifyManifest(manifest, verifiedFiles);
                if (state.freezeHeadAt(manifest.getFlushedTs())) {
                    compactor.splitHeadAtManifest(manifest, verifiedFiles);
                } else {
                    installer.installManifest(manifest, List.of(), List.of(), verifiedFiles);
                }
            }
            deferredOperationCount = 0;
        }
    }

    /**
     * Returns true if a manifest with {@code flushedTs} should wait for a later one. Installing it reads every run that
     * remains, so that is done only if they are small, or smaller than those that it removes. The installations while a
     * backlog drains then take linear time in total.
     */
    public boolean deferManifest(long flushedTs) {
        try (SourceList sources = state.acquireSources()) {
            long removedCount = 0;
            long remainingCount = 0;
            long coveredCount = 0;
            for (Segment run : sources.runs) {
                if (run.getThroughTs() <= flushedTs) {
                    removedCount += run.getOperationCount();
                } else {
                    remainingCount += run.getOperationCount();
                    coveredCount += run.getAfterTs() < flushedTs ? run.estimateOperationCount(flushedTs) : 0;
                }
            }
            boolean isDeferred = remainingCount
                    > Math.max(removedCount, (long) SMALL_DELTA_HEAD_COUNT * options.headOperationLimit());
            if (isDeferred || deferredOperationCount > 0) {
                deferredOperationCount = removedCount + coveredCount;
            }
            return isDeferred;
        }
    }

    /** Throws {@link TidemarkException} if the installed segments may lack a part of the collection's snapshot. */
    public interface SnapshotCheck {
        void checkSnapshot(long collectionId, long snapshotTs);
    }

    public void setSnapshotCheck(SnapshotCheck check) {
        snapshotCheck = check;
    }

    /** Runs the {@link SnapshotCheck}. Call it after {@link #acquireSnapshot}, so that it covers the acquired segments. */
    public void checkSnapshot(long collectionId, long snapshotTs) {
        snapshotCheck.checkSnapshot(collectionId, snapshotTs);
    }

    /** Lets a head exceed the options' limit, up to {@code operationLimit}, where that saves CPU time. */
    public void allowLargeHeads(int operationLimit) {
        state.setLargeHeadOperationLimit(operationLimit);
    }

    /** Sets this partition's share of the heap. Heads that exceed it are sealed at once. */
    public void limitHeadHeap(long heapBytes) {
        maxHeadHeapBytes = Math.min(heapBytes, MAX_FULL_HEAD_COUNT * HeadSource.MAX_HEAP_BYTES);
    }

    /** Makes writes cheaper and queries slower: runs are merged lazily. */
    public void startBulkLoad() {
        state.setBulkLoading(true);
    }

    /** Starts the merges that a bulk load has postponed, if there was one. */
    public void endBulkLoad() {
        if (state.isBulkLoading()) {
            state.setBulkLoading(false);
            compactor.scheduleCompaction();
        }
    }

    /** Returns the number of snapshots that were ever acquired. */
    public long countSnapshots() {
        return snapshotCount.sum();
    }

    /** Returns one for each open file, even a deleted one. Once any has found damage, replace this index with a new one. */
    public List<ResidentFile> listOpenFiles() {
        SourceList sources = state.peekSources();
        return Stream.concat(sources.segments.stream(), sources.runs.stream())
                .flatMap(segment -> segment.getOpenFiles().stream())
                .toList();
    }

    /** Returns the local files of the installed segments and runs, by path. Any of them can be deleted at any time. */
    public Map<Path, SegmentFile> listFiles() {
        return installer.listFiles();
    }

    /**
     * Returns the partition at {@code snapshotTs}, without blocking. The caller closes it, on any thread. It is valid for
     * the collections whose {@link #getAppliedTs(long)} had reached {@code snapshotTs} before this call.
     *
     * @throws TidemarkException {@code snapshot_expired} below the GC horizon; {@code unavailable}
     *     above {@link #getAppliedTs()} or after {@link #close()}
     */
    public PartitionSnapshot acquireSnapshot(long snapshotTs) {
        // In this order: a list has what was applied before it was acquired, and no merge in it used a later horizon.
        long appliedTs = state.getAppliedTs();
        if (snapshotTs > appliedTs) {
            throw new TidemarkException(
                    ErrorCode.UNAVAILABLE,
                    "Cannot serve snapshot_ts " + snapshotTs + ": the partition has applied only " + appliedTs);
        }
        SourceList sources = state.acquireSources();
        long gcHorizonTs = options.retention().get().gcHorizonTs();
        if (snapshotTs < gcHorizonTs) {
            sources.close();
            throw new TidemarkException(
                    ErrorCode.SNAPSHOT_EXPIRED,
                    "snapshot_ts " + snapshotTs + " is below the oldest retained snapshot, " + gcHorizonTs);
        }
        snapshotCount.increment();
        return new PartitionSnapshot(sources, snapshotTs);
    }

    /** Returns the position in the log, which is the newest snapshot of every collection without a backlog. */
    public long getAppliedTs() {
        return state.getAppliedTs();
    }

    /** Returns the newest snapshot of one collection. */
    public long getAppliedTs(long collectionId) {
        // In this order: the limit covers every timestamp that was applied before it is read.
        long appliedTs = state.getAppliedTs(collectionId);
        return Math.min(appliedTs, appliedTsLimit.applyAsLong(collectionId));
    }

    /** @param limit maps a collection id to the newest snapshot that the installed manifest can serve */
    public void setAppliedTsLimit(LongUnaryOperator limit) {
        appliedTsLimit = limit;
    }

    /** Returns the newest snapshot that every collection has. */
    public long getMinAppliedTs() {
        long partitionTs = state.getAppliedTs();
        return state.getBacklogs().stream()
                .mapToLong(CollectionBacklog::getAppliedTs)
                .reduce(partitionTs, Math::min);
    }

    /** Returns a live view. Read after {@link #getAppliedTs()}, it has every collection that is behind that value. */
    public Collection<CollectionBacklog> getBacklogs() {
        return Collections.unmodifiableCollection(state.getBacklogs());
    }

    /** Returns the installed manifest's {@code flushed_ts}. */
    public long getFlushedTs() {
        return state.peekSources().flushedTs;
    }

    /** Returns the number of operations above {@link #getFlushedTs()}, or about those above a deferred manifest. */
    public long countDeltaOperations() {
        SourceList sources = state.peekSources();
        long operationCount = Stream.concat(sources.runs.stream(), sources.heads.stream())
                .mapToLong(RowSource::getOperationCount)
                .sum();
        return Math.max(0, operationCount - deferredOperationCount)
                + state.getBacklogs().stream()
                        .mapToLong(CollectionBacklog::getMutationCount)
                        .sum();
    }

    /** As {@link #close()}, but leaves the runs' files for {@link #restoreRuns}. */
    public void closeKeepingRuns() {
        installer.closeKeepingRuns();
    }

    /** Open snapshots stay valid until they are closed. */
    @Override
    public void close() {
        try {
            installer.closeSources();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
