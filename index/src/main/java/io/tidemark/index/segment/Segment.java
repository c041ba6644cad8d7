package io.tidemark.index.segment;

import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.io.ResidentFile;
import io.tidemark.index.spi.IndexComponent;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * An open segment. It starts with one reference, and its memory is unmapped when the last one is closed. Hold a
 * reference during every access: not all reads are checked, so a later one can crash the process.
 */
public final class Segment extends RowSource implements AutoCloseable {
    private final SegmentInfo info;
    private final Arena arena;
    private final List<ResidentFile> openFiles;
    private final SegmentRows rows;
    private final long hiddenThroughTs;
    private final long operationCount;
    private final AtomicInteger referenceCount = new AtomicInteger(1);

    private Segment(
            SegmentInfo info, Arena arena, List<ResidentFile> openFiles, SegmentRows rows, long hiddenThroughTs) {
        this.info = info;
        this.arena = arena;
        this.openFiles = openFiles;
        this.rows = rows;
        this.hiddenThroughTs = hiddenThroughTs;
        this.operationCount = rows.countOperations(hiddenThroughTs);
    }

    /** Verifies and opens a segment; throws {@link CorruptSegmentException} for a missing or damaged file. */
    public static Segment openSegment(Path directory, SegmentInfo info, List<IndexComponent<?>> components)
            throws IOException {
        try (VerifiedFiles verifiedFiles = new VerifiedFiles(/* isPreloading= */ false)) {
            return mapSegment(directory, info, components, verifiedFiles, 0, List.of());
        }
    }

    /** As {@link #openSegment}, for a caller that reads all of it. Loading a file whole costs less than loading each block. */
    static Segment preloadSegment(Path directory, SegmentInfo info, List<IndexComponent<?>> components)
            throws IOException {
        try (VerifiedFiles verifiedFiles = new VerifiedFiles()) {
            return mapSegment(directory, info, components, verifiedFiles, 0, List.of());
        }
    }

    /**
     * As {@link #openSegment}, but does not read the files again that {@code verifiedFiles} has.
     *
     * @param hiddenThroughTs rows that committed at or below it are in no snapshot, because another segment has them
     * @param newerSources passed to {@link #resolveEnds} before the components open, so that no query has to catch up
     */
    public static Segment mapSegment(
            Path directory,
            SegmentInfo info,
            List<IndexComponent<?>> components,
            VerifiedFiles verifiedFiles,
            long hiddenThroughTs,
            List<? extends RowSource> newerSources)
            throws IOException {
        VerifiedFiles.OpenFiles files = verifiedFiles.takeFiles(directory, info, components);
        Arena arena = files.arena();
        List<ResidentFile> openFiles = List.copyOf(files.filesByPath().values());
        SegmentFiles.ContentOpener opener = (path, _) ->
                Objects.requireNonNull(files.filesByPath().get(path)).getContent();
        String extension = SegmentFiles.ROWS_EXTENSION;
        try {
            MemorySegment rowsBody =
                    SegmentFiles.openBody(directory, info, extension, RowsSection.FORMAT_VERSION, opener);
            Segment segment = new Segment(
                    info, arena, openFiles, new SegmentRows(rowsBody, hiddenThroughTs, arena), hiddenThroughTs);
            if (segment.rows.getRowCount() != info.getRowCount()) {
                throw new IllegalArgumentException(
                        "It has " + segment.rows.getRowCount() + " rows, expected " + info.getRowCount());
            }
            segment.resolveEnds(newerSources, 0);
            // A segment of tombstones has only a rows file.
            if (info.getRowCount() > 0) {
                for (IndexComponent<?> component : components) {
                    extension = component.getFileExtension();
                    MemorySegment body =
                            SegmentFiles.openBody(directory, info, extension, component.getFormatVersion(), opener);

                    segment.indexes.put(component, component.openSegment(segment.rows, body));
                }
            }
            return segment;
        } catch (IndexOutOfBoundsException
                | IllegalArgumentException
                | ArithmeticException
                | NegativeArraySizeException failure) {
            arena.close();
            throw new CorruptSegmentException(
                    directory.resolve(SegmentFiles.getFileName(info.getName(), extension)), failure);
        } catch (IOException | RuntimeException | Error failure) {
            arena.close();
            throw failure;
        }
    }

    /**
     * Ends each live row at the first later operation on its key. With those of earlier calls, {@code newerSources} have
     * every operation after this segment. They are oldest first, and do not change meanwhile.
     *
     * @param resolvedTs every operation through this timestamp has already ended its row here
     */
    public void resolveEnds(List<? extends RowSource> newerSources, long resolvedTs) {
        for (RowSource source : newerSources) {
            if (!source.isHistory()
                    && source.getThroughTs() > resolvedTs
                    && rows.getLastEndTs() == RowTable.NOT_ENDED) {
                applyOperations(source.getRowTable(), Math.max(resolvedTs, source.getHiddenThroughTs()));
            }
        }
    }

    private void applyOperations(RowTable newerRows, long resolvedTs) {
        try (Arena scratch = Arena.ofConfined()) {
            PendingEnds pendingEnds = new PendingEnds(scratch);
            for (Iterator<KeyEntry> entries = newerRows.iterateKeys(); entries.hasNext(); ) {
                KeyEntry entry = entries.next();
                int operation = entry.findOperationAfter(resolvedTs);
                int row = operation < entry.getOperationCount() ? rows.findLiveRow(entry.getKey()) : -1;
                if (row >= 0) {
                    pendingEnds.addEnd(row, entry.getOperationTs(operation));
                }
            }
            pendingEnds.applyEnds(rows);
        }
    }

    /** Estimates how many of {@link #getOperationCount()} are at or below {@code throughTs}. */
    public long estimateOperationCount(long throughTs) {
        long totalCount = rows.countOperations(0);
        return Math.max(0, Math.round(rows.sampleOperations(throughTs) * totalCount) - (totalCount - operationCount));
    }

    /** Returns one for each open file. They can be used without a reference. */
    public List<ResidentFile> getOpenFiles() {
        return openFiles;
    }

    public SegmentInfo getInfo() {
        return info;
    }

    @Override
    public long getHiddenThroughTs() {
        return hiddenThroughTs;
    }

    /** Adds a reference. The caller must hold one already. */
    public void retain() {
        referenceCount.incrementAndGet();
    }

    /** Closes a reference. The last one unmaps the files on {@code unmapExecutor}, in a task that retains no index. */
    public void release(Executor unmapExecutor) {
        if (referenceCount.decrementAndGet() == 0) {
            unmapExecutor.execute(arena::close);
        }
    }

    @Override
    public void close() {
        release(Runnable::run);
    }

    @Override
    RowTable getRowTable() {
        return rows;
    }

    @Override
    public String getName() {
        return info.getName();
    }

    @Override
    public long getAfterTs() {
        return info.getAfterTs();
    }

    @Override
    public long getThroughTs() {
        return info.getThroughTs();
    }

    @Override
    public boolean isHistory() {
        return info.getExpiresTs() != 0;
    }

    @Override
    public long getOperationCount() {
        return operationCount;
    }
}
