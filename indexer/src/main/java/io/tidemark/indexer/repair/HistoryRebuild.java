package io.tidemark.indexer.repair;

import io.tidemark.api.cluster.AcceptedLosses;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.DamagedSegment;
import io.tidemark.api.proto.AcceptedLoss;
import io.tidemark.api.proto.Checkpoint;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.segment.MergeFilter;
import io.tidemark.index.segment.MergePolicy;
import io.tidemark.indexer.checkpoint.Checkpoints;
import io.tidemark.indexer.repair.RebuildPlanner.Step;
import io.tidemark.indexer.store.ObjectKeys;
import io.tidemark.storage.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Plans the rebuild of history segments whose merges release 0.4.0 did not record. The segments of a checkpoint and the
 * log after it have every ended row, so the damaged segments had those that no other segment has.
 */
public final class HistoryRebuild {
    private HistoryRebuild() {}

    /** Returns null unless the store has all segments of a checkpoint that the log continues. */
    static @Nullable List<Step> planSteps(
            ObjectStore store, RepairWorkspace workspace, PartitionManifest manifest, ClusterView view)
            throws IOException {
        Set<String> storedKeys = Set.copyOf(store.listKeys(ObjectKeys.PREFIX));
        List<SegmentInfo> damaged = DamagedSegment.listSegments(manifest).stream()
                .map(DamagedSegment::info)
                .toList();
        long lastEndTs =
                damaged.stream().mapToLong(SegmentInfo::getExpiresTs).max().orElseThrow();
        for (String key : Checkpoints.listKeys(store).reversed()) {
            Checkpoint checkpoint = Checkpoints.readCheckpoint(store, key);
            if (checkpoint == null || checkpoint.getManifestsCount() != view.getPartitionCount()) {
                continue;
            }
            PartitionManifest earlier = checkpoint.getManifests(manifest.getPartition());
            List<SegmentInfo> segments = earlier.getSegmentsList().stream()
                    .filter(segment -> !MergePolicy.isExpired(segment, view.getGcHorizonTs()))
                    .toList();
            // The log does not have the changes of an accepted loss.
            List<AcceptedLoss> laterLosses = AcceptedLosses.listLosses(manifest).stream()
                    .filter(loss -> loss.getTs() > earlier.getLossTs())
                    .toList();
            long throughTs = Math.max(earlier.getFlushedTs(), lastEndTs);
            if (workspace.isInLog(RebuildPlanner.createLogRange(earlier.getFlushedTs(), throughTs))
                    && laterLosses.stream().noneMatch(loss -> mayChangeDamagedRows(loss, manifest, view))
                    && earlier.getVersion() < manifest.getVersion()
                    && segments.stream().noneMatch(damaged::contains)
                    && storedKeys.containsAll(ObjectKeys.listKeys(segments))) {
                List<Step> steps = createSteps(segments, earlier.getFlushedTs(), throughTs);
                steps.forEach(step -> step.endedRowPredicate = createDamagedRowPredicate(manifest, view));
                return steps;
            }
        }
        return null;
    }

    /** Other rows may be in no segment because a loss has removed them. */
    private static MergeFilter.RowPredicate createDamagedRowPredicate(PartitionManifest manifest, ClusterView view) {
        List<DamagedSegment> damaged = DamagedSegment.listSegments(manifest);
        return (key, _, endTs) -> damaged.stream()
                .anyMatch(segment -> endTs <= segment.info().getExpiresTs()
                        && segment.mayHaveCollection(view, key.getCollectionId()));
    }

    /** Returns false if a row of {@code collectionId} that ends by {@code endTs} is the same with and without {@code loss}. */
    private static boolean mayChangeRow(AcceptedLoss loss, long collectionId, long endTs) {
        return endTs > loss.getFlushedTs()
                && (loss.getCollectionIdsCount() == 0
                        || loss.getCollectionIdsList().contains(collectionId));
    }

    private static boolean mayChangeDamagedRows(AcceptedLoss loss, PartitionManifest manifest, ClusterView view) {
        return DamagedSegment.listSegments(manifest).stream()
                .anyMatch(segment -> segment.streamCollections(view)
                        .anyMatch(collection -> mayChangeRow(
                                loss, collection.getId(), segment.info().getExpiresTs())));
    }

    private static List<Step> createSteps(List<SegmentInfo> segments, long checkpointFlushedTs, long throughTs) {
        List<SegmentInfo> ordinary = new ArrayList<>(MergePolicy.listOrdinarySegments(segments));
        ordinary.add(RebuildPlanner.createLogRange(checkpointFlushedTs, throughTs));
        List<Step> steps = new ArrayList<>(List.of(createStep(ordinary, throughTs)));
        segments.stream()
                .filter(segment -> segment.getExpiresTs() != 0)
                .forEach(history -> steps.add(createStep(List.of(history), throughTs)));
        return steps;
    }

    private static Step createStep(List<SegmentInfo> sources, long throughTs) {
        Step step = new Step();
        step.sources.addAll(sources);
        step.unrecordedRanges.add(RebuildPlanner.createLogRange(0, throughTs));
        step.olderSegments = List.of();
        return step;
    }
}
