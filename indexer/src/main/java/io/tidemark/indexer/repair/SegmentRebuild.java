package io.tidemark.indexer.repair;

import com.google.common.collect.Iterables;
import io.tidemark.api.cluster.SegmentCollections;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.segment.Segment;
import io.tidemark.indexer.flush.LogBuffer;
import io.tidemark.indexer.store.SegmentCache;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import org.apache.lucene.util.IOConsumer;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/** Turns the sources of one range into parts: adjacent local segments that can be merged. Not thread-safe. */
final class SegmentRebuild {
    private final RepairWorkspace workspace;
    private final IOSupplier<List<SegmentInfo>> olderSegments;
    private final IOConsumer<Mutation> mutationListener;
    private final List<SegmentInfo> parts = new ArrayList<>();
    private final Map<String, List<Segment>> openSourcesByName = new HashMap<>();
    private @Nullable List<SegmentInfo> suppliedSegments;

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
                        ? openSources(slice).reversed()
                        : List.of()));
    }

    /** Opens only what the slice's conditional mutations can read, so that another collection's damage blocks nothing. */
    private List<Segment> openSources(LogBuffer.Slice slice) throws IOException {
        if (suppliedSegments == null) {
            suppliedSegments = olderSegments.get();
        }
        LongPredicate isLive = workspace.getRetention().isCollectionDropped().negate();
        List<Segment> sources = new ArrayList<>();
        for (SegmentInfo segment : Iterables.concat(suppliedSegments, parts)) {
            if (!SegmentCollections.hasIds(segment)
                    || slice.hasConditionalMutations(isLive.and(id -> SegmentCollections.containsId(segment, id)))) {
                List<Segment> opened = openSourcesByName.get(segment.getName());
                if (opened == null) {
                    opened = workspace.openSegments(List.of(segment), SegmentCache.COMPONENTS);
                    openSourcesByName.put(segment.getName(), opened);
                }
                sources.addAll(opened);
            }
        }
        return sources;
    }
}
