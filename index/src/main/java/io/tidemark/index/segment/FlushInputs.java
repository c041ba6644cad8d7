package io.tidemark.index.segment;

import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.spi.IndexComponent;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;

/**
 * Indexes a flush's mutations in heads, and spills those to temporary runs when they take too much heap. Closing deletes
 * the runs. A write request may span several of them, because its keys are distinct. See journal/large-documents.md.
 */
final class FlushInputs implements AutoCloseable {
    private static final int HEAD_OPERATION_LIMIT = 16_384;

    private final Path directory;
    private final String name;
    private final List<IndexComponent<?>> components;
    private final Retention retention;
    private final long maxHeapBytes;
    private final List<SegmentInfo> spilledRuns = new ArrayList<>();
    private final List<Segment> openRuns = new ArrayList<>();
    private final List<HeadSource> heads = new ArrayList<>();
    /** The heads, the runs and the sources before the flush. */
    private final List<RowSource> newestFirst;

    /** @param olderSources newest first */
    FlushInputs(
            Path directory,
            String name,
            List<IndexComponent<?>> components,
            Retention retention,
            long maxHeapBytes,
            List<? extends RowSource> olderSources) {
        this.newestFirst = new ArrayList<>(olderSources);
        this.directory = directory;
        this.name = name;
        this.components = components;
        this.retention = retention;
        this.maxHeapBytes = maxHeapBytes;
    }

    void appendMutation(Mutation mutation) throws IOException {
        boolean isHeadFull = heads.isEmpty() || heads.getLast().isFull(HEAD_OPERATION_LIMIT);
        if (isHeadFull) {
            spillLargeHeads();
        }
        ResolvedMutation resolved = ResolvedMutation.resolveMutation(mutation, newestFirst);
        if (resolved == null) {
            return;
        }
        if (isHeadFull) {
            addHead(mutation.commitTs() - 1);
        }
        heads.getLast().appendMutation(resolved);
    }

    /**
     * Appends upserts and deletes that have all taken effect. Only those of one key must be in commit order: each batch
     * is sorted and starts a head, so the ranges of the sources overlap.
     */
    void appendDecodedMutations(Iterator<Mutation> mutations) throws IOException {
        while (mutations.hasNext()) {
            List<Mutation> batch = new ArrayList<>();
            long sizeBytes = 0;
            while (mutations.hasNext()
                    && batch.size() < HEAD_OPERATION_LIMIT
                    && sizeBytes < HeadSource.MAX_SIZE_BYTES) {
                batch.add(mutations.next());
                sizeBytes += batch.getLast().getSizeBytes();
            }
            batch.sort(Comparator.comparingLong(Mutation::commitTs));
            for (int index = 0; index < batch.size(); index++) {
                Mutation mutation = batch.get(index);
                if (index == 0 || heads.getLast().isFull(HEAD_OPERATION_LIMIT)) {
                    spillLargeHeads();
                    addHead(mutation.commitTs() - 1);
                }
                heads.getLast()
                        .appendMutation(new ResolvedMutation(ResolvedMutation.createKey(mutation), mutation, null));
            }
        }
    }

    private void addHead(long afterTs) {
        heads.add(new HeadSource(name, afterTs, components));
        newestFirst.addFirst(heads.getLast());
    }

    /** Returns the sources, oldest first. */
    List<RowSource> listSources() {
        List<RowSource> sources = new ArrayList<>(openRuns);
        sources.addAll(heads);
        return sources;
    }

    private void spillLargeHeads() throws IOException {
        if (HeadSource.estimateHeapBytes(heads) < maxHeapBytes) {
            return;
        }
        // A history run is not adjacent to the other inputs, so this writer never splits one off.
        SegmentWriter writer = new SegmentWriter(directory, components, Integer.MAX_VALUE);
        List<SegmentInfo> runs = writer.writeRun(name + "-spill-" + spilledRuns.size(), heads, 0, retention);
        spilledRuns.addAll(runs);
        newestFirst.removeAll(heads);
        heads.clear();
        for (SegmentInfo run : runs) {
            openRuns.add(Segment.openSegment(directory, run, components));
            newestFirst.addFirst(openRuns.getLast());
        }
    }

    @Override
    public void close() throws IOException {
        openRuns.forEach(Segment::close);
        for (SegmentInfo run : spilledRuns) {
            SegmentFiles.deleteFiles(directory, run);
        }
    }
}
