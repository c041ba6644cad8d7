package io.tidemark.cli.bulk;

import com.google.common.collect.Iterables;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.cli.bulk.ChunkReader.Row;
import io.tidemark.index.segment.MergePolicy;
import io.tidemark.index.segment.ResolvedMutation;
import io.tidemark.index.segment.Retention;
import io.tidemark.index.segment.RowSource;
import io.tidemark.index.segment.SegmentFiles;
import io.tidemark.index.segment.SegmentWriter;
import io.tidemark.indexer.store.SegmentCache;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the segment of one partition. It splits the ids into ranges, so that each range has all rows of its ids and is
 * indexed by itself, and the final merge reads one input after the other.
 */
final class LoadedSegmentBuilder {
    private static final long MIN_RANGE_BYTES = 4 << 20;
    private static final long MAX_RANGE_BYTES = 64 << 20;

    /** A range's operations and index take about five times its size in the heap. */
    private static final int HEAP_DIVISOR = 12;

    private static final int SAMPLES_PER_RANGE = 256;
    private static final MergePolicy.Merge FIRST_FLUSH = new MergePolicy.Merge(List.of(), true);
    private static final Comparator<Row> WRITE_ORDER =
            Comparator.comparingInt(Row::inputIndex).thenComparingLong(Row::sequence);

    private final Collection collection;
    private final Path directory;
    private final TaskPool pool;
    private final TaskProgress progress;
    private final SegmentWriter writer;

    LoadedSegmentBuilder(Collection collection, Path directory, TaskPool pool, TaskProgress progress) {
        this.collection = collection;
        this.directory = directory;
        this.pool = pool;
        this.progress = progress;
        writer = new SegmentWriter(directory, SegmentCache.COMPONENTS);
    }

    /** Returns the size of a range for a worker that builds about {@code workerBytes} of chunks. */
    static long computeRangeBytes(long workerBytes, int threadCount) {
        return Math.min(
                Math.clamp(workerBytes / threadCount, MIN_RANGE_BYTES, MAX_RANGE_BYTES),
                Runtime.getRuntime().maxMemory() / HEAP_DIVISOR / threadCount);
    }

    /** Deletes {@code file}, and returns at most one segment, whose files are in the directory. */
    List<SegmentInfo> buildSegment(String name, ChunkFile file, long rangeBytes)
            throws IOException, InterruptedException {
        SortedMap<Integer, SegmentInfo> parts = new ConcurrentSkipListMap<>();
        try (Arena arena = Arena.ofShared()) {
            List<ChunkReader> chunks = file.mapChunks(arena);
            List<byte[]> startIds = selectStartIds(chunks, rangeBytes);
            pool.runTasks(startIds.size(), range -> {
                List<Mutation> mutations =
                        readRange(chunks, startIds.get(range), Iterables.get(startIds, range + 1, null));
                writer.flushMutations(
                                startIds.size() == 1 ? name : name + "-" + range,
                                mutations,
                                0,
                                collection.getCreatedTs(),
                                Retention.KEEP_ALL,
                                List.of(),
                                FIRST_FLUSH)
                        .forEach(part -> parts.put(range, part));
            });
        }
        file.deleteFile();
        List<SegmentInfo> inputs = List.copyOf(parts.values());
        if (inputs.stream().allMatch(part -> part.getName().equals(name))) {
            return inputs;
        }
        List<SegmentInfo> merged = writer.mergeSegments(
                name, new MergePolicy.Merge(inputs, true), Retention.KEEP_ALL, new MergeThreads(pool.getThreadCount()));
        for (SegmentInfo part : inputs) {
            SegmentFiles.deleteFiles(directory, part);
        }
        return merged;
    }

    /** Returns the ascending first ids of ranges of at most about {@code rangeBytes}, from a sample that is weighted by size. */
    private static List<byte[]> selectStartIds(List<ChunkReader> chunks, long rangeBytes) {
        SplittableRandom random = new SplittableRandom(1);
        List<byte[]> samples = new ArrayList<>();
        double gapBytes = 0;
        for (ChunkReader chunk : chunks) {
            for (int row = 0; row < chunk.getRowCount(); row++) {
                for (gapBytes -= chunk.getRowBytes(row);
                        gapBytes < 0;
                        gapBytes += random.nextDouble(2.0 * rangeBytes / SAMPLES_PER_RANGE)) {
                    samples.add(chunk.readId(row));
                }
            }
        }
        samples.sort(Arrays::compareUnsigned);
        int rangeCount = Math.ceilDiv(samples.size(), SAMPLES_PER_RANGE);
        return IntStream.range(0, rangeCount)
                .mapToObj(range ->
                        range == 0 ? new byte[0] : samples.get((int) ((long) range * samples.size() / rangeCount)))
                .toList();
    }

    /** Returns at most one mutation for each id, in commit order. */
    private List<Mutation> readRange(List<ChunkReader> chunks, byte[] startId, byte @Nullable [] endId)
            throws IOException {
        PriorityQueue<Cursor> cursors =
                new PriorityQueue<>((first, second) -> Arrays.compareUnsigned(first.id, second.id));
        for (ChunkReader chunk : chunks) {
            new Cursor(
                            chunk,
                            chunk.findFirstRow(startId),
                            endId == null ? chunk.getRowCount() : chunk.findFirstRow(endId))
                    .enqueueUnlessEnded(cursors);
        }
        List<Mutation> mutations = new ArrayList<>();
        List<Row> rows = new ArrayList<>();
        while (!cursors.isEmpty()) {
            byte[] id = cursors.element().id;
            rows.clear();
            do {
                Cursor cursor = cursors.remove();
                rows.add(cursor.chunk.readRow(cursor.row++));
                cursor.enqueueUnlessEnded(cursors);
            } while (!cursors.isEmpty() && Arrays.equals(cursors.element().id, id));
            progress.rowCount().add(rows.size());
            Mutation result = resolveRows(rows);
            if (!result.operation().getIsDelete() || result.operation().hasVersion()) {
                mutations.add(result);
            }
        }
        mutations.sort(Comparator.comparingLong(Mutation::commitTs));
        return mutations;
    }

    /** Returns the last row of one id that applies. It has the id's highest version, which a row without one leaves in effect. */
    private Mutation resolveRows(List<Row> rows) throws IOException {
        rows.sort(WRITE_ORDER);
        Row last = rows.getFirst();
        Operation operation = Operation.getDefaultInstance();
        long version = RowSource.NO_VERSION;
        for (Row row : rows) {
            Operation candidate = row.readOperation();
            if (!candidate.hasVersion() || ResolvedMutation.supersedesVersion(candidate, version)) {
                last = row;
                operation = candidate;
                version = candidate.hasVersion() ? candidate.getVersion() : version;
            }
        }
        return new Mutation(
                last.commitTs(),
                collection.getId(),
                version == RowSource.NO_VERSION || operation.hasVersion()
                        ? operation
                        : operation.toBuilder().setVersion(version).build());
    }

    private static final class Cursor {
        final ChunkReader chunk;
        final int endRow;
        int row;
        byte[] id = {};

        Cursor(ChunkReader chunk, int row, int endRow) {
            this.chunk = chunk;
            this.row = row;
            this.endRow = endRow;
        }

        void enqueueUnlessEnded(PriorityQueue<Cursor> cursors) {
            if (row < endRow) {
                id = chunk.readId(row);
                cursors.add(this);
            }
        }
    }
}
