package io.tidemark.indexer.repair;

import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.DamagedSegment;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.LossFilter;
import io.tidemark.api.proto.MergeRecord;
import io.tidemark.api.proto.SegmentDamage;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.segment.MergeFilter;
import io.tidemark.index.segment.MergePolicy;
import io.tidemark.index.spi.IndexComponent;
import io.tidemark.indexer.store.SegmentCache;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.lucene.util.IOConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes an output of a {@link LossRewrite} again, for a store that was restored from a copy before the acceptance.
 *
 * @param mutationListener gets each mutation before it is replayed on the segments that preceded the loss
 */
record LossRepeater(
        RepairWorkspace workspace, RebuildPlanner planner, MergeRecord record, IOConsumer<Mutation> mutationListener) {
    /** Returns at most one local segment, or null if a source is missing. */
    @Nullable
    List<SegmentInfo> writeOutput(ClusterView view, int partition) throws IOException {
        LossFilter filter = record.getLossFilter();
        SegmentInfo lost = filter.getLostSegment();
        if (filter.getReplayedSourcesCount() > 0 && record.getInputs(0).equals(lost)) {
            return repeatReplay();
        }
        List<IndexComponent<?>> components = record.getInputs(0).equals(lost) ? List.of() : SegmentCache.COMPONENTS;
        List<SegmentInfo> input = restoreSegment(record.getInputs(0), components);
        if (input == null || input.isEmpty()) {
            return input;
        }
        DamagedSegment target = new DamagedSegment(partition, lost, SegmentDamage.getDefaultInstance());
        LostKeys lostKeys = new LostKeys(workspace, view, target);
        if (lostKeys.hasClientVersion(input.getFirst()) && !tryFindLostKeys(lostKeys, target)) {
            return null;
        }
        return lostKeys.filterSegment(input.getFirst(), components, filter.getRemovesRows());
    }

    /** Returns at most one local segment, or null. An intact copy of the lost segment would revive documents. */
    private @Nullable List<SegmentInfo> repeatReplay() throws IOException {
        RebuildPlanner.Step step = new RebuildPlanner.Step();
        for (SegmentInfo source : record.getLossFilter().getReplayedSourcesList()) {
            List<SegmentInfo> restored = RebuildPlanner.isLogRange(source)
                    ? findSources(source)
                    : restoreSegment(source, SegmentCache.TEXT_COMPONENTS);
            if (restored == null) {
                return null;
            }
            step.sources.addAll(restored);
        }
        step.excludedRanges.add(record.getLossFilter().getLostSegment());
        List<SegmentInfo> olderParts = new LineageRebuild(workspace, planner, List.of(), mutationListener)
                .writeOlderParts(record.getOlderSegmentsList());
        // The acceptance has resolved these mutations against the same segments.
        return new LineageRebuild(workspace, planner, List.of(), _ -> {})
                .writeOrdinarySegment(List.of(step), olderParts);
    }

    private boolean tryFindLostKeys(LostKeys lostKeys, DamagedSegment target) throws IOException {
        LossFilter filter = record.getLossFilter();
        if (filter.getReplayedSourcesCount() > 0) {
            List<SegmentInfo> replay = repeatReplay();
            if (replay == null) {
                return false;
            }
            lostKeys.retainUnresolvedPatches(filter.getReplayedSourcesList(), replay);
        }
        if (filter.getHasRowsFile()) {
            List<SegmentInfo> lost = restoreSegment(filter.getLostSegment(), List.of());
            if (lost == null) {
                return false;
            }
            lostKeys.retainKeys(lostKeys.selectLiveKeys(lost));
        } else if (filter.getReplayedSourcesCount() == 0) {
            List<SegmentInfo> olderSegments = new ArrayList<>();
            for (SegmentInfo older : record.getOlderSegmentsList()) {
                List<SegmentInfo> restored =
                        target.mayShareCollection(older) ? restoreSegment(older, List.of()) : List.of();
                if (restored == null) {
                    return false;
                }
                olderSegments.addAll(restored);
            }
            lostKeys.retainKeys(lostKeys.selectLiveKeys(olderSegments));
        }
        for (SegmentInfo newer : filter.getNewerSourcesList()) {
            boolean wasResolved = !RebuildPlanner.isLogRange(newer);
            List<SegmentInfo> sources =
                    wasResolved && workspace.tryFetchFiles(newer, List.of()) ? List.of(newer) : findSources(newer);
            if (sources == null) {
                return false;
            }
            for (SegmentInfo source : sources) {
                lostKeys.removeSupersededKeys(source, wasResolved);
            }
        }
        return true;
    }

    /** Returns the segment, or at most one local one with its live rows and client versions, or null. */
    private @Nullable List<SegmentInfo> restoreSegment(SegmentInfo segment, List<IndexComponent<?>> components)
            throws IOException {
        if (workspace.tryFetchFiles(segment, components)) {
            return List.of(segment);
        }
        List<SegmentInfo> sources = findSources(segment);
        if (sources == null) {
            return null;
        }
        List<SegmentInfo> olderSegments = Stream.concat(
                        record.getOlderSegmentsList().stream(),
                        record.getLossFilter().getReplayedSourcesList().stream())
                .filter(older -> older.getThroughTs() <= segment.getAfterTs())
                .toList();
        LineageRebuild rebuild = new LineageRebuild(workspace, planner, List.of(), mutationListener);
        List<SegmentInfo> parts = new SegmentRebuild(
                        workspace, () -> rebuild.writeOlderParts(olderSegments), mutationListener)
                .writeParts(sources);
        return workspace.mergeSegments(
                new MergePolicy.Merge(parts, false), SegmentCache.COMPONENTS, MergeFilter.KEEP_ALL, false);
    }

    private @Nullable List<SegmentInfo> findSources(SegmentInfo segment) throws IOException {
        RebuildPlanner.Step step = planner.planLiveRows(List.of(segment));
        return step == null ? null : step.sources;
    }
}
