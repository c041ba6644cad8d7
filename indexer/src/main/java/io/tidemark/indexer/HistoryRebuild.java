package io.tidemark.indexer;

import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.DamagedSegment;
import io.tidemark.api.proto.CatalogBackup;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.segment.MergePolicy;
import io.tidemark.indexer.RebuildPlanner.Step;
import io.tidemark.storage.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Plans the rebuild of history segments whose merges release 0.4.0 did not record. The segments of a catalog backup and the
 * log after it have every ended row, so the damaged segments had those that no other segment has.
 */
final class HistoryRebuild {
    private HistoryRebuild() {}

    /** Returns the timestamp before which a running repair may need the catalog backups and their segments, or 0. */
    static long findBackupHoldTs(ClusterView view) {
        return DamagedSegment.listSegments(view).stream()
                .filter(segment -> segment.isHistory() && !segment.isLost())
                .mapToLong(segment -> segment.damage().getDetectedTs())
                .max()
                .orElse(0);
    }

    /** Returns null unless the store has all segments of a backup that the log continues. */
    static @Nullable List<Step> planSteps(ObjectStore store, PartitionManifest manifest, ClusterView view)
            throws IOException {
        Set<String> storedKeys = Set.copyOf(store.listKeys(ObjectKeys.PREFIX));
        List<SegmentInfo> damaged = DamagedSegment.listSegments(manifest).stream()
                .map(DamagedSegment::info)
                .toList();
        for (String key : CatalogBackups.listKeys(store).reversed()) {
            CatalogBackup backup = CatalogBackups.readBackup(store, key);
            if (backup == null || backup.getManifestsCount() != view.getPartitionCount()) {
                continue;
            }
            PartitionManifest earlier = backup.getManifests(manifest.getPartition());
            List<SegmentInfo> segments = earlier.getSegmentsList().stream()
                    .filter(segment -> !MergePolicy.isExpired(segment, view.getGcHorizonTs()))
                    .toList();
            if (earlier.getFlushedTs() >= view.getLogTruncatedTs()
                    // The log does not have the changes of an accepted loss.
                    && earlier.getLossTs() == manifest.getLossTs()
                    && earlier.getVersion() < manifest.getVersion()
                    && segments.stream().noneMatch(damaged::contains)
                    && storedKeys.containsAll(ObjectKeys.listKeys(segments))) {
                return createSteps(segments, earlier.getFlushedTs(), manifest.getFlushedTs());
            }
        }
        return null;
    }

    private static List<Step> createSteps(List<SegmentInfo> segments, long backupFlushedTs, long flushedTs) {
        List<SegmentInfo> ordinary = new ArrayList<>(MergePolicy.listOrdinarySegments(segments));
        ordinary.add(RebuildPlanner.createLogRange(backupFlushedTs, flushedTs));
        List<Step> steps = new ArrayList<>(List.of(createStep(ordinary, flushedTs)));
        segments.stream()
                .filter(segment -> segment.getExpiresTs() != 0)
                .forEach(history -> steps.add(createStep(List.of(history), flushedTs)));
        return steps;
    }

    private static Step createStep(List<SegmentInfo> sources, long flushedTs) {
        Step step = new Step();
        step.sources.addAll(sources);
        step.unrecordedRanges.add(RebuildPlanner.createLogRange(0, flushedTs));
        step.olderSegments = List.of();
        return step;
    }
}
