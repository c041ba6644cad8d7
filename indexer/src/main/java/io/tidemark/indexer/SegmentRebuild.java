package io.tidemark.indexer;

import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.segment.Segment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.IOConsumer;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/** Turns the sources of one range into parts: adjacent local segments that can be merged. Not thread-safe. */
final class SegmentRebuild {
    private final RepairWorkspace workspace;
    private final IOSupplier<List<SegmentInfo>> olderSegments;
    private final IOConsumer<Mutation> mutationListener;
    private final List<SegmentInfo> parts = new ArrayList<>();
    /** The older segments and the first {@link #openPartCount} parts, opened when a conditional mutation needs them. */
    private @Nullable List<Segment> openSources;

    private int openPartCount;

    /**
     * @param olderSegments returns the ordinary segments before the range, oldest first
     * @param mutationListener gets each mutation before it is replayed
     */
    SegmentRebuild(
            RepairWorkspace workspace,
            IOSupplier<List<SegmentInfo>> olderSegments,
            IOConsumer<Mutation> mutationListener) {
        this.workspace = workspace;
        this.olderSegments = olderSegments;
        this.mutationListener = mutationListener;
    }

    /** @param sources ordinary segments and {@linkplain RebuildPlanner#createLogRange log ranges}, oldest first */
    List<SegmentInfo> writeParts(List<SegmentInfo> sources) throws IOException {
        for (SegmentInfo source : sources) {
            if (RebuildPlanner.isLogRange(source)) {
                workspace.readLog(source.getAfterTs(), source.getThroughTs(), this::writePart);
            } else {
                parts.addAll(workspace.loadSegment(source, SegmentCache.COMPONENTS));
            }
        }
        return parts;
    }

    private void writePart(LogBuffer.Slice slice) throws IOException {
        for (Mutation mutation : slice.mutations()) {
            mutationListener.accept(mutation);
        }
        parts.addAll(workspace.flushSlice(
                slice,
                slice.hasConditionalMutations(workspace.getRetention())
                        ? openSources().reversed()
                        : List.of()));
    }

    private List<Segment> openSources() throws IOException {
        if (openSources == null) {
            openSources = new ArrayList<>(workspace.openSegments(olderSegments.get(), SegmentCache.COMPONENTS));
        }
        openSources.addAll(workspace.openSegments(parts.subList(openPartCount, parts.size()), SegmentCache.COMPONENTS));
        openPartCount = parts.size();
        return openSources;
    }
}
