package io.tidemark.index.segment;

import com.google.common.collect.Iterables;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.io.ResidentFile;
import io.tidemark.index.spi.IndexComponent;
import io.tidemark.index.work.TaskRunner;
import io.tidemark.platform.BackgroundBudget;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Writes segments into one local directory. Thread-safe. An indexer passes all components: keyword, vector and {@code
 * StoredTextComponent}.
 *
 * <p>Each method returns the segments to add to the manifest: at most one named {@code name} and at most one history
 * segment named {@code name + "-history"}; none if nothing is left. Their files are {@link SegmentFiles#getFileName} in
 * the directory, and the caller uploads and deletes them. A failed call leaves no file.
 */
public final class SegmentWriter {
    private static final int DEFAULT_MIN_HISTORY_ROW_COUNT = 1024;
    /** Ended rows move to a history segment if they are at least one in this many of the retained rows. */
    private static final int HISTORY_FRACTION_DIVISOR = 8;

    private static final int HISTORY_SAMPLE_COUNT = 256;

    /** A spill writes its rows twice, so a flush may take a good part of the heap first. */
    private static final int FLUSH_HEAP_DIVISOR = 12;

    /** A reader writes several runs from mutations at a time, and an indexer rebuilds several segments. */
    private static final long MAX_RUN_HEAP_BYTES = 96 << 20;

    /** A flush writes no file while it indexes, so nothing else would pause it. */
    private static final int MUTATIONS_PER_CHARGE = 256;

    private static final int ALL_OPERATIONS = Integer.MAX_VALUE;

    private final Path directory;
    private final List<IndexComponent<?>> components;
    private final int minHistoryRowCount;
    private final long maxFlushHeapBytes;

    public SegmentWriter(Path directory, List<IndexComponent<?>> components) {
        this(directory, components, DEFAULT_MIN_HISTORY_ROW_COUNT);
    }

    /** @param minHistoryRowCount fewer ended rows than this stay in the ordinary segment */
    public SegmentWriter(Path directory, List<IndexComponent<?>> components, int minHistoryRowCount) {
        this(directory, components, minHistoryRowCount, Runtime.getRuntime().maxMemory() / FLUSH_HEAP_DIVISOR);
    }

    SegmentWriter(Path directory, List<IndexComponent<?>> components, int minHistoryRowCount, long maxFlushHeapBytes) {
        this.maxFlushHeapBytes = maxFlushHeapBytes;
        this.directory = directory;
        this.components = List.copyOf(components);
        this.minHistoryRowCount = minHistoryRowCount;
    }

    /** Returns a writer whose flushes spill at {@code heapBytes}, if that is below this writer's limit. */
    public SegmentWriter limitFlushHeap(long heapBytes) {
        return new SegmentWriter(directory, components, minHistoryRowCount, Math.min(maxFlushHeapBytes, heapBytes));
    }

    /** As the overload with older sources, for a partition's first mutations or for ones that are not conditional. */
    public List<SegmentInfo> flushMutations(
            String name, List<Mutation> mutations, long afterTs, long throughTs, Retention retention)
            throws IOException {
        return flushMutations(name, mutations, afterTs, throughTs, retention, List.of());
    }

    /**
     * Writes one partition's {@code mutations}, which are all of those in (afterTs, throughTs], in commit order.
     *
     * @param olderSources the partition through {@code afterTs} without history segments, newest first; only read, and only for mutations that are
     *     {@linkplain ResolvedMutation#isConditional conditional}
     */
    public List<SegmentInfo> flushMutations(
            String name,
            List<Mutation> mutations,
            long afterTs,
            long throughTs,
            Retention retention,
            List<? extends RowSource> olderSources)
            throws IOException {
        return flushMutations(name, mutations, afterTs, throughTs, retention, olderSources, MergePolicy.Merge.NONE);
    }

    /** @param merge the partition's newest segments, whose files are in the directory; the result replaces them */
    public List<SegmentInfo> flushMutations(
            String name,
            List<Mutation> mutations,
            long afterTs,
            long throughTs,
            Retention retention,
            List<? extends RowSource> olderSources,
            MergePolicy.Merge merge)
            throws IOException {
        List<Segment> mergedSegments = new ArrayList<>();
        try (FlushInputs inputs =
                new FlushInputs(directory, name, components, retention, maxFlushHeapBytes, olderSources)) {
            openInputs(merge, mergedSegments);
            long previousTs = afterTs + 1;
            int appendedCount = 0;
            for (Mutation mutation : mutations) {
                long commitTs = mutation.commitTs();
                if (commitTs < previousTs || commitTs > throughTs) {
                    throw new IllegalArgumentException(
                            "commitTs " + commitTs + " is outside [" + previousTs + ", " + throughTs + "]");
                }
                previousTs = commitTs;
                inputs.appendMutation(mutation);
                if (++appendedCount % MUTATIONS_PER_CHARGE == 0) {
                    BackgroundBudget.chargeCurrentTask();
                }
            }
            List<RowSource> sources = new ArrayList<>(mergedSegments);
            sources.addAll(inputs.listSources());
            long mergedAfterTs = mergedSegments.isEmpty()
                    ? afterTs
                    : mergedSegments.getFirst().getAfterTs();
            Job job = new Job(name, sources, mergedAfterTs, throughTs, merge.includesOldest() ? 0 : 1, retention);
            return sources.isEmpty() ? List.of() : writeSegments(job, TaskRunner.SERIAL);
        } finally {
            mergedSegments.forEach(Segment::close);
        }
    }

    private void openInputs(MergePolicy.Merge merge, List<Segment> opened) throws IOException {
        for (SegmentInfo info : merge.inputs()) {
            opened.add(Segment.preloadSegment(directory, info, components));
        }
    }

    /** Merges segments whose files are in the directory; throws {@link CorruptSegmentException} for a damaged input. */
    public List<SegmentInfo> mergeSegments(String name, MergePolicy.Merge merge, Retention retention)
            throws IOException {
        return mergeSegments(name, merge, retention, TaskRunner.SERIAL);
    }

    /** @param runner writes the files after the rows file at once; its tasks call it again */
    public List<SegmentInfo> mergeSegments(String name, MergePolicy.Merge merge, Retention retention, TaskRunner runner)
            throws IOException {
        List<Segment> inputs = new ArrayList<>();
        try {
            openInputs(merge, inputs);
            return writeSegments(Job.coverInputs(name, inputs, 0, merge.includesOldest() ? 0 : 1, retention), runner);
        } finally {
            inputs.forEach(Segment::close);
        }
    }

    /**
     * Indexes the content of {@code original} again, and writes at most one segment, of the same kind and range.
     *
     * @param original a merge with one input, whose files are not read
     * @param mutations the input's {@linkplain KeyHistory decoded} mutations, with their collections' settings
     */
    public List<SegmentInfo> rebuildSegment(
            String name, MergePolicy.Merge original, Iterator<Mutation> mutations, Retention retention)
            throws IOException {
        SegmentInfo info = Iterables.getOnlyElement(original.inputs());
        boolean isHistory = info.getExpiresTs() != 0;
        int operationsPerKey = isHistory || original.includesOldest() ? 0 : 1;
        long maxHeapBytes = Math.min(maxFlushHeapBytes, MAX_RUN_HEAP_BYTES);
        try (FlushInputs inputs = new FlushInputs(directory, name, components, retention, maxHeapBytes, List.of())) {
            inputs.appendDecodedMutations(mutations);
            Job job = new Job(
                    name, inputs.listSources(), info.getAfterTs(), info.getThroughTs(), operationsPerKey, retention);
            return job.inputs().isEmpty() ? List.of() : writeSegments(job, isHistory, TaskRunner.SERIAL);
        }
    }

    /**
     * Writes a reader's run from adjacent heads and runs, or from history runs, without their rows through {@code
     * flushedTs}. A run keeps every operation timestamp, because a later {@code flushed_ts} can fall inside its range.
     */
    public List<SegmentInfo> writeRun(
            String name, List<? extends RowSource> inputs, long flushedTs, Retention retention) throws IOException {
        return writeSegments(Job.coverInputs(name, inputs, flushedTs, ALL_OPERATIONS, retention), TaskRunner.SERIAL);
    }

    /**
     * As {@link #flushMutations}, but writes a reader's run, whose range is that of the mutations that take effect.
     *
     * @param isCancelled polled between mutations; once it returns true, nothing is written
     */
    public List<SegmentInfo> flushRun(
            String name,
            List<Mutation> mutations,
            Retention retention,
            List<? extends RowSource> olderSources,
            BooleanSupplier isCancelled)
            throws IOException {
        long maxHeapBytes = Math.min(maxFlushHeapBytes, MAX_RUN_HEAP_BYTES);
        try (FlushInputs inputs = new FlushInputs(directory, name, components, retention, maxHeapBytes, olderSources)) {
            for (Mutation mutation : mutations) {
                if (isCancelled.getAsBoolean()) {
                    return List.of();
                }
                inputs.appendMutation(mutation);
            }
            List<RowSource> sources = inputs.listSources();
            return sources.isEmpty() ? List.of() : writeRun(name, sources, 0, retention);
        }
    }

    private List<SegmentInfo> writeSegments(Job job, TaskRunner runner) throws IOException {
        return writeSegments(job, job.inputs().getFirst().isHistory() || hasSignificantHistory(job), runner);
    }

    private List<SegmentInfo> writeSegments(Job job, boolean hasHistory, TaskRunner runner) throws IOException {
        Files.createDirectories(directory);
        try (SegmentBuilder ordinary =
                        new SegmentBuilder(directory, job.name(), job.inputs(), components, job.isRun(), runner);
                SegmentBuilder history = hasHistory
                        ? new SegmentBuilder(
                                directory, job.name() + "-history", job.inputs(), components, job.isRun(), runner)
                        : null) {
            RowsFileWriter liveRows = ordinary.getRowsWriter();
            RowsFileWriter endedRows = history == null ? liveRows : history.getRowsWriter();
            distributeVersions(job, liveRows, endedRows);
            List<SegmentInfo> segments = new ArrayList<>();
            long gcHorizonTs = job.retention().gcHorizonTs();
            if (liveRows.getKeyCount() > 0) {
                segments.add(ordinary.finishSegment(job.afterTs(), job.throughTs(), 0, gcHorizonTs));
            }
            if (history != null && endedRows.getRowCount() > 0) {
                segments.add(
                        history.finishSegment(job.afterTs(), job.throughTs(), endedRows.getMaxEndTs(), gcHorizonTs));
            }
            if (history != null && endedRows.getRowCount() > 0) {
                history.keepFiles();
            }
            if (liveRows.getKeyCount() > 0) {
                ordinary.keepFiles();
            }
            return segments;
        } catch (RuntimeException | InternalError failure) {
            job.checkInputsIntact();
            throw failure;
        }
    }

    /** The two writers may be one; finishing a key twice has no effect. */
    private static void distributeVersions(Job job, RowsFileWriter liveRows, RowsFileWriter endedRows)
            throws IOException {
        VersionMerger merger = job.createMerger();
        VersionMerger.VersionConsumer distributor = (input, row, commitTs, endTs) ->
                (endTs == RowTable.NOT_ENDED ? liveRows : endedRows).appendRow(input, row, commitTs, endTs);
        while (merger.advanceKey()) {
            merger.visitVersions(job.getOmittedThroughTs(), distributor);
            merger.visitOperations(job.getOmittedThroughTs(), job.operationsPerKey(), liveRows::appendOperation);
            merger.visitClientVersions(job.getOmittedThroughTs(), liveRows::appendClientVersion);
            liveRows.finishKey(merger.getKey());
            endedRows.finishKey(merger.getKey());
        }
    }

    /** Decides from evenly spaced rows, because an exact count would be another pass over all keys. */
    private boolean hasSignificantHistory(Job job) {
        long rowCount = job.inputs().stream()
                .mapToLong(input -> input.getRows().getRowCount())
                .sum();
        if (rowCount <= minHistoryRowCount) {
            return false;
        }
        int step = (int) Math.ceilDiv(rowCount, HISTORY_SAMPLE_COUNT);
        long retainedCount = 0;
        long endedCount = 0;
        for (int input = 0; input < job.inputs().size(); input++) {
            RowTable rows = job.inputs().get(input).getRowTable();
            for (int row = step / 2; row < rows.getRowCount(); row += step) {
                long endTs = job.findEndTs(input, row);
                if (rows.getCommitTs(row) > job.getOmittedThroughTs()
                        && endTs > job.retention().gcHorizonTs()) {
                    retainedCount += step;
                    endedCount += endTs == RowTable.NOT_ENDED ? 0 : step;
                }
            }
        }
        return endedCount >= Math.max(minHistoryRowCount, retainedCount / HISTORY_FRACTION_DIVISOR);
    }

    /** @param operationsPerKey how many of each key's operation timestamps above {@code afterTs} are recorded */
    private record Job(
            String name,
            List<? extends RowSource> inputs,
            long afterTs,
            long throughTs,
            int operationsPerKey,
            Retention retention) {
        static Job coverInputs(
                String name,
                List<? extends RowSource> inputs,
                long flushedTs,
                int operationsPerKey,
                Retention retention) {
            long afterTs =
                    inputs.stream().mapToLong(RowSource::getAfterTs).min().orElseThrow();
            long throughTs =
                    inputs.stream().mapToLong(RowSource::getThroughTs).max().orElseThrow();
            return new Job(name, inputs, Math.max(afterTs, flushedTs), throughTs, operationsPerKey, retention);
        }

        /** Returns the row's end timestamp within the job's range, or a later one of the input that has it. */
        long findEndTs(int input, int row) {
            RowTable rows = inputs.get(input).getRowTable();
            if (rows.getEndTs(row) <= throughTs) {
                return rows.getEndTs(row);
            }
            DocumentKey key = new DocumentKey(rows.getCollectionId(row), rows.getId(row));
            return inputs.stream()
                    .skip(input + 1L)
                    .filter(newer -> newer.getRowTable().hasOperationAfter(key, 0))
                    .mapToLong(RowSource::getThroughTs)
                    .findFirst()
                    .orElse(RowTable.NOT_ENDED);
        }

        /** Names the input file in which a read has found damage, so that the caller can replace it. */
        void checkInputsIntact() throws CorruptSegmentException {
            for (Segment input : Iterables.filter(inputs, Segment.class)) {
                for (ResidentFile file : input.getOpenFiles()) {
                    if (file.findDamage() != null) {
                        throw new CorruptSegmentException(file.getPath(), "it has changed since it was opened");
                    }
                }
            }
        }

        VersionMerger createMerger() {
            return new VersionMerger(inputs, throughTs, isRun(), retention);
        }

        /** A run omits what the manifest has. A segment omits nothing, because a bulk-loaded row can precede its range. */
        long getOmittedThroughTs() {
            return isRun() ? afterTs : 0;
        }

        boolean isRun() {
            return operationsPerKey == ALL_OPERATIONS;
        }
    }
}
