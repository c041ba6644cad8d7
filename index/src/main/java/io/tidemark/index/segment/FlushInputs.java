package io.tidemark.index.segment;

import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.spi.IndexComponent;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Indexes a flush's mutations in heads, and spills those to temporary runs when they take too much heap. Closing deletes
 * the runs. See journal/large-documents.md.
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

    FlushInputs(
            Path directory, String name, List<IndexComponent<?>> components, Retention retention, long maxHeapBytes) {
        this.directory = directory;
        this.name = name;
        this.components = components;
        this.retention = retention;
        this.maxHeapBytes = maxHeapBytes;
    }

    void appendMutation(Mutation mutation) throws IOException {
        long commitTs = mutation.commitTs();
        if (heads.isEmpty() || heads.getLast().isFull(commitTs, HEAD_OPERATION_LIMIT)) {
            spillLargeHeads();
            heads.add(new HeadSource(name, commitTs - 1, components));
        }
        heads.getLast()
                .appendMutation(
                        new DocumentKey(
                                mutation.collectionId(), mutation.operation().getId()),
                        mutation);
    }

    /** Returns the sources, oldest first. */
    List<RowSource> finishSources() throws IOException {
        for (SegmentInfo run : spilledRuns) {
            openRuns.add(Segment.openSegment(directory, run, components));
        }
        List<RowSource> sources = new ArrayList<>(openRuns);
        sources.addAll(heads);
        return sources;
    }

    private void spillLargeHeads() throws IOException {
        if (HeadSource.estimateHeapBytes(heads) >= maxHeapBytes) {
            // A history run is not adjacent to the other inputs, so this writer never splits one off.
            SegmentWriter writer = new SegmentWriter(directory, components, Integer.MAX_VALUE);
            spilledRuns.addAll(writer.writeRun(name + "-spill-" + spilledRuns.size(), heads, 0, retention));
            heads.clear();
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
