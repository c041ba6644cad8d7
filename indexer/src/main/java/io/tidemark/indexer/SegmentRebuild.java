package io.tidemark.indexer;

import io.tidemark.api.cluster.SegmentObject;
import io.tidemark.api.log.LogClient;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.migration.LegacySegments;
import io.tidemark.index.segment.MergePolicy;
import io.tidemark.index.segment.Segment;
import io.tidemark.index.segment.SegmentWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Writes one range of a partition again. Its content is added in ascending order as parts, which are existing segments or
 * local ones of a bounded size, and then merged. Not thread-safe.
 */
final class SegmentRebuild implements AutoCloseable {
    private final String name;
    private final int partition;
    private final List<SegmentInfo> olderSegments;
    private final SegmentPublisher builder;
    private final long maxPartBytes;
    private final List<SegmentInfo> parts = new ArrayList<>();
    /** A prefix of the older segments and the parts, opened when a conditional mutation needs them. */
    private final List<Segment> openSources = new ArrayList<>();

    private boolean hasConditionalMutations;

    /** @param olderSegments the ordinary segments before the range, oldest first */
    SegmentRebuild(
            String name, int partition, List<SegmentInfo> olderSegments, SegmentPublisher builder, long maxPartBytes) {
        this.name = name;
        this.partition = partition;
        this.olderSegments = olderSegments;
        this.builder = builder;
        this.maxPartBytes = maxPartBytes;
    }

    /** @param segment may be a legacy segment, if the store was restored from a copy that precedes the migration */
    void addSegment(SegmentInfo segment) throws IOException {
        if (LegacySegments.isLegacy(segment)) {
            parts.addAll(builder.rebuildLocally(
                    createPartName(),
                    partition,
                    new MergePolicy.Merge(List.of(segment), false),
                    SegmentCache.TEXT_COMPONENTS));
        } else {
            parts.add(segment);
        }
    }

    private String createPartName() {
        return name + "-part-" + parts.size();
    }

    void addLogRange(LogClient log, long afterTs, long throughTs) throws IOException {
        new LogRangeReader(
                        partition,
                        afterTs,
                        throughTs,
                        maxPartBytes,
                        slice -> writePart(
                                slice.mutations(),
                                slice.afterTs(),
                                slice.throughTs(),
                                slice.hasConditionalMutations(builder.getRetention())
                                        ? openSources().reversed()
                                        : List.of()))
                .readRange(log);
    }

    /** Returns true if the result depends on the documents before the range. */
    boolean hasConditionalMutations() {
        return hasConditionalMutations;
    }

    /** Merges the parts, and returns the uploaded result. */
    List<SegmentInfo> uploadSegments() throws IOException {
        builder.getCache()
                .verifyCopies(SegmentObject.listObjects(
                        partition, openSources.stream().map(Segment::getInfo).toList()));
        return parts.isEmpty()
                ? List.of()
                : builder.mergeSegments(name, partition, new MergePolicy.Merge(parts, olderSegments.isEmpty()));
    }

    private List<Segment> openSources() throws IOException {
        hasConditionalMutations = true;
        for (SegmentInfo info : Stream.concat(olderSegments.stream(), parts.stream())
                .skip(openSources.size())
                .toList()) {
            openSources.add(builder.getCache().openSegment(partition, info, SegmentCache.COMPONENTS));
        }
        return openSources;
    }

    private void writePart(List<Mutation> mutations, long afterTs, long throughTs, List<Segment> newestFirst)
            throws IOException {
        // A history segment is not adjacent to the other parts, so this writer never splits one off.
        SegmentWriter writer = new SegmentWriter(
                builder.getCache().getDirectory(partition), SegmentCache.COMPONENTS, Integer.MAX_VALUE);
        parts.addAll(writer.flushMutations(
                createPartName(), mutations, afterTs, throughTs, builder.getRetention(), newestFirst));
    }

    @Override
    public void close() {
        openSources.forEach(Segment::close);
    }
}
