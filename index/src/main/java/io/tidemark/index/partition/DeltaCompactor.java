package io.tidemark.index.partition;

import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentFile;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.segment.HeadSource;
import io.tidemark.index.segment.MergePolicy;
import io.tidemark.index.segment.RowSource;
import io.tidemark.index.segment.Segment;
import io.tidemark.index.segment.SegmentWriter;
import io.tidemark.index.segment.VerifiedFiles;
import io.tidemark.platform.DiskLimits;
import io.tidemark.platform.DiskSpace;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import org.apache.lucene.util.IORunnable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Seals frozen heads into runs and merges runs. Sealing and small merges share one task, so that they continue during a
 * large merge. Its monitor serializes the seals, and is held for no longer merge, because the thread that applies the log
 * can need it. See journal/delta-store.md.
 */
final class DeltaCompactor {
    private static final Logger LOGGER = LoggerFactory.getLogger(DeltaCompactor.class);
    /** A merge that reads more entries than this many heads have is large. */
    private static final int LARGE_MERGE_HEAD_COUNT = 32;

    private static final long LARGE_MERGE_BYTES = 32 << 20;
    /** The most bytes of runs that one seal, or one merge on the thread that applies the log, rewrites. */
    private static final long MAX_SHORT_MERGE_BYTES = 2 << 20;
    /** With more small runs than this, the thread that applies the log waits for their merges. */
    private static final int MAX_SMALL_RUN_COUNT = 128;

    private final PartitionOptions options;
    private final PartitionState state;
    private final SourceInstaller installer;
    private final SegmentWriter writer;
    private final DiskSpace disk;
    private final AtomicBoolean isScheduled = new AtomicBoolean();
    /** Its holder may select runs to merge, or reserve them for a large merge. It is acquired before the monitor. */
    private final Lock mergeLock = new ReentrantLock();
    /** The inputs of the running large merge. */
    private volatile List<SegmentInfo> reservedRuns = List.of();

    DeltaCompactor(Path runDirectory, PartitionOptions options, PartitionState state, SourceInstaller installer) {
        this.options = options;
        this.state = state;
        this.installer = installer;
        this.disk = DiskLimits.getDisk(runDirectory);
        this.writer = new SegmentWriter(runDirectory, options.components(), options.headOperationLimit());
    }

    /** Ensures that a compaction starts after this call. A failed one is repeated when the next head is frozen. */
    void scheduleCompaction() {
        if (isScheduled.compareAndSet(false, true)) {
            boolean isSubmitted = submitTask(options.sealExecutor(), () -> {
                isScheduled.set(false);
                compactDelta();
            });
            if (!isSubmitted) {
                isScheduled.set(false);
            }
        }
    }

    /** Seals the heads that are frozen now, then runs the small merges and starts a large one, if any are due. */
    void compactDelta() throws IOException {
        mergeLock.lock();
        compactAndUnlock(_ -> true);
    }

    /** Requires {@link #mergeLock}. It stops at the first small merge whose inputs {@code mayMerge} refuses. */
    private void compactAndUnlock(Predicate<List<SegmentInfo>> mayMerge) throws IOException {
        List<SegmentInfo> largeMerge;
        try {
            sealIntoNewestRuns();
            largeMerge = mergeSmallRuns(mayMerge);
        } finally {
            mergeLock.unlock();
        }
        if (!largeMerge.isEmpty() && !submitTask(options.mergeExecutor(), () -> runLargeMerge(largeMerge))) {
            reservedRuns = List.of();
        }
    }

    /** Seals the heads that are frozen now, and leaves all but short merges, which delay no collection, to the background. */
    void sealHeads() throws IOException {
        List<SegmentInfo> runs = SourceInstaller.listInfos(state.peekSources().runs);
        if (listSmallNewerRuns(runs, reservedRuns).size() > MAX_SMALL_RUN_COUNT) {
            compactDelta();
        } else if (mergeLock.tryLock()) {
            compactAndUnlock(this::isShort);
        } else {
            synchronized (this) {
                writeRun(List.of(), state.listFrozenHeads());
            }
        }
        scheduleCompaction();
    }

    /**
     * Installs a manifest whose {@code flushed_ts} may fall inside a head. Only a frozen head's later rows become a run,
     * so a row that is flushed before its head is full is never written here.
     */
    synchronized void splitHeadAtManifest(PartitionManifest manifest, VerifiedFiles verifiedFiles) throws IOException {
        long flushedTs = manifest.getFlushedTs();
        List<HeadSource> straddling = state.listFrozenHeads().stream()
                .filter(head -> head.isStraddling(flushedTs))
                .toList();
        installer.installManifest(
                manifest,
                straddling,
                straddling.isEmpty()
                        ? List.of()
                        : writer.writeRun(
                                PartitionState.createSourceName(),
                                straddling,
                                flushedTs,
                                options.retention().get()),
                verifiedFiles);
    }

    /** Calls {@link SourceInstaller#appendBacklogRuns} between two seals, and takes over the files of {@code runs}. */
    void appendBacklogRuns(CollectionBacklog backlog, long firstTs, List<SegmentInfo> runs) throws IOException {
        try (VerifiedFiles verifiedFiles = new VerifiedFiles()) {
            installer.verifyRuns(runs, verifiedFiles);
            synchronized (this) {
                installer.appendBacklogRuns(backlog, firstTs, runs, verifiedFiles);
            }
        } finally {
            installer.deleteUnusedRuns(runs);
        }
        scheduleCompaction();
    }

    /** Seals the frozen heads together with the runs of the small merge that would follow, which saves one write. */
    private synchronized void sealIntoNewestRuns() throws IOException {
        List<HeadSource> heads = state.listFrozenHeads();
        if (heads.isEmpty()) {
            return;
        }
        SegmentInfo sealed = SegmentInfo.newBuilder()
                .setThroughTs(heads.getLast().getThroughTs())
                .setKeyCount(Math.toIntExact(
                        heads.stream().mapToLong(HeadSource::getOperationCount).sum()))
                .build();
        List<SegmentInfo> runs = new ArrayList<>(listMergeableRuns(reservedRuns));
        runs.add(sealed);
        List<SegmentInfo> inputs = selectMerge(runs);
        writeRun(inputs.contains(sealed) && isShort(inputs) ? inputs.subList(0, inputs.size() - 1) : List.of(), heads);
    }

    private boolean isShort(List<SegmentInfo> runs) {
        return !isLarge(runs) && sumFileBytes(runs) <= MAX_SHORT_MERGE_BYTES;
    }

    /** Returns the inputs of a large merge that it has reserved, or an empty list. */
    private List<SegmentInfo> mergeSmallRuns(Predicate<List<SegmentInfo>> mayMerge) throws IOException {
        while (true) {
            List<SegmentInfo> reserved = reservedRuns;
            List<SegmentInfo> inputs = selectMerge(listMergeableRuns(reserved));
            if (inputs.isEmpty()) {
                return inputs;
            }
            if (reserved.isEmpty() && isLarge(inputs)) {
                reservedRuns = inputs;
                return inputs;
            }
            if (!mayMerge.test(inputs)) {
                return List.of();
            }
            writeRun(inputs, List.of());
        }
    }

    private List<SegmentInfo> listMergeableRuns(List<SegmentInfo> reserved) {
        List<SegmentInfo> runs = SourceInstaller.listInfos(state.peekSources().runs);
        return reserved.isEmpty() ? runs : listSmallNewerRuns(runs, reserved);
    }

    /** Returns the small history runs and the newest adjacent small runs, none of them reserved. */
    private List<SegmentInfo> listSmallNewerRuns(List<SegmentInfo> runs, List<SegmentInfo> reserved) {
        List<SegmentInfo> candidates = new ArrayList<>();
        boolean isAdjacent = true;
        for (SegmentInfo run : runs.reversed()) {
            boolean isHistory = run.getExpiresTs() != 0;
            if (reserved.contains(run) || isLarge(List.of(run))) {
                isAdjacent &= isHistory;
            } else if (isHistory || isAdjacent) {
                candidates.add(run);
            }
        }
        return candidates.reversed();
    }

    private List<SegmentInfo> selectMerge(List<SegmentInfo> runs) {
        List<SegmentInfo> inputs =
                MergePolicy.selectRunMerge(runs, options.retention().get().gcHorizonTs(), state.isBulkLoading());
        long sizeBytes = sumFileBytes(inputs);
        // The last free space is for seals, without which the partition goes stale.
        return sizeBytes > 0 && disk.isLowAfter(sizeBytes) ? selectMerge(inputs.subList(1, inputs.size())) : inputs;
    }

    private boolean isLarge(List<SegmentInfo> runs) {
        long entryCount = runs.stream().mapToLong(MergePolicy::getSize).sum();
        return entryCount > (long) LARGE_MERGE_HEAD_COUNT * options.headOperationLimit()
                || sumFileBytes(runs) > LARGE_MERGE_BYTES;
    }

    private static long sumFileBytes(List<SegmentInfo> runs) {
        return runs.stream()
                .flatMap(run -> run.getFilesList().stream())
                .mapToLong(SegmentFile::getSizeBytes)
                .sum();
    }

    private void runLargeMerge(List<SegmentInfo> inputs) throws IOException {
        try {
            writeRun(inputs, List.of());
        } finally {
            reservedRuns = List.of();
        }
        scheduleCompaction();
    }

    /** Replaces the runs of {@code infos} and the frozen {@code heads}, which follow them, with one run. */
    private void writeRun(List<SegmentInfo> infos, List<HeadSource> heads) throws IOException {
        try (SourceList sources = state.acquireSources()) {
            Map<String, Segment> runs = SourceInstaller.indexByName(sources.runs);
            // An input is gone if it has expired or a manifest has covered it since it was selected.
            List<RowSource> inputs = new ArrayList<>();
            infos.stream()
                    .map(SegmentInfo::getName)
                    .filter(runs::containsKey)
                    .map(runs::get)
                    .forEach(inputs::add);
            boolean hasHeads =
                    inputs.addAll(sources.heads.stream().filter(heads::contains).toList());
            if (hasHeads || inputs.size() > 1) {
                installer.replaceRuns(
                        inputs,
                        writer.writeRun(
                                PartitionState.createSourceName(),
                                inputs,
                                sources.flushedTs,
                                options.retention().get()));
            }
        }
    }

    /** Returns false if the executor has shut down. */
    private boolean submitTask(Executor executor, IORunnable task) {
        try {
            executor.execute(() -> {
                try {
                    task.run();
                } catch (IOException | RuntimeException exception) {
                    if (!state.isClosed()) {
                        LOGGER.error("Delta compaction failed; its inputs stay in use", exception);
                    }
                }
            });
            return true;
        } catch (RejectedExecutionException _) {
            return false;
        }
    }
}
