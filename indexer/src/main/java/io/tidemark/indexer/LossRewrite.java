package io.tidemark.indexer;

import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.DamagedSegment;
import io.tidemark.api.cluster.SegmentObject;
import io.tidemark.api.proto.LossFilter;
import io.tidemark.api.proto.MergeRecord;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.segment.MergePolicy;
import io.tidemark.index.spi.IndexComponent;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Applies the accepted loss of an ordinary segment to it and to the older segments. Not thread-safe. */
final class LossRewrite {
    private final RepairWorkspace workspace;
    private final ClusterView view;
    private final PartitionManifest manifest;
    private final DamagedSegment target;
    private final LostKeys lostKeys;
    private final LossFilter.Builder filter;
    private final List<SegmentInfo> olderSegments;
    private final List<SegmentInfo> newerSegments;
    private final List<SegmentInfo> removedSegments = new ArrayList<>();
    private final List<SegmentInfo> addedSegments = new ArrayList<>();
    private final List<MergeRecord> records = new ArrayList<>();

    LossRewrite(RepairWorkspace workspace, ClusterView view, PartitionManifest manifest, DamagedSegment target) {
        this.workspace = workspace;
        this.view = view;
        this.manifest = manifest;
        this.target = target;
        lostKeys = new LostKeys(workspace, view, target);
        filter = LossFilter.newBuilder()
                .setLostSegment(target.info())
                .setHasRowsFile(!target.isFileDamaged(SegmentObject.ROWS_EXTENSION));
        List<SegmentInfo> segments = MergePolicy.listOrdinarySegments(manifest.getSegmentsList());
        int index = segments.indexOf(target.info());
        olderSegments = segments.subList(0, index);
        newerSegments = segments.subList(index + 1, segments.size());
        removedSegments.add(target.info());
    }

    List<SegmentInfo> getRemovedSegments() {
        return removedSegments;
    }

    /** Returns local segments. */
    List<SegmentInfo> getAddedSegments() {
        return addedSegments;
    }

    /** Returns what a {@link LossRepeater} needs to write the added segments again. */
    List<MergeRecord> getRecords() {
        return records;
    }

    /** Replaces the segment with the {@code replay} of {@code sources}, in which patches may have found no document. */
    void replaceSegment(List<SegmentInfo> replay, List<SegmentInfo> sources) throws IOException {
        filter.addAllReplayedSources(sources);
        lostKeys.retainUnresolvedPatches(sources, replay);
        rewriteOlderSegments(List.of());
        addOutputs(target.info(), replay, false);
    }

    /** Leaves the segment's operations as deletes if it has its rows file, and otherwise nothing. */
    void discardSegment() throws IOException {
        if (filter.getHasRowsFile()) {
            rewriteOlderSegments(List.of());
            addFilteredCopy(target.info(), List.of(), true);
        } else if (!target.damage().getKeepsOlderDocuments()) {
            // A key that was already deleted loses no document, so it keeps its client version.
            lostKeys.retainKeys(lostKeys.selectLiveKeys(
                    olderSegments.stream().filter(target::mayShareCollection).toList()));
            rewriteOlderSegments(target.listUnresolvedSegments(manifest));
        }
    }

    /** @param unresolved the segments that lose all rows of the affected collections */
    private void rewriteOlderSegments(List<SegmentInfo> unresolved) throws IOException {
        findLostKeys();
        for (SegmentInfo segment : olderSegments) {
            boolean removesRows = unresolved.contains(segment);
            if (target.mayShareCollection(segment) && (removesRows || lostKeys.hasClientVersion(segment))) {
                removedSegments.add(segment);
                addFilteredCopy(segment, SegmentCache.COMPONENTS, removesRows);
            }
        }
    }

    private void findLostKeys() throws IOException {
        if (filter.getHasRowsFile()) {
            lostKeys.retainKeys(lostKeys.selectLiveKeys(List.of(target.info())));
        }
        for (SegmentInfo segment :
                newerSegments.stream().filter(target::mayShareCollection).toList()) {
            boolean hasRowsFile = workspace.tryFetchFiles(segment, List.of());
            if (hasRowsFile) {
                filter.addNewerSources(segment);
            }
            boolean mayBeReplayed = !hasRowsFile
                    || DamagedSegment.listSegments(manifest).stream()
                            .anyMatch(damaged -> damaged.info().equals(segment));
            if (mayBeReplayed && workspace.isInLog(segment)) {
                filter.addNewerSources(RebuildPlanner.createLogRange(segment.getAfterTs(), segment.getThroughTs()));
            }
        }
        filter.addNewerSources(RebuildPlanner.createLogRange(
                manifest.getFlushedTs(), view.getLatestCut().getTs()));
        for (SegmentInfo source : filter.getNewerSourcesList()) {
            lostKeys.removeSupersededKeys(source, false);
        }
    }

    private void addFilteredCopy(SegmentInfo segment, List<IndexComponent<?>> components, boolean removesRows)
            throws IOException {
        addOutputs(segment, lostKeys.filterSegment(segment, components, removesRows), removesRows);
    }

    private void addOutputs(SegmentInfo segment, List<SegmentInfo> outputs, boolean removesRows) {
        for (SegmentInfo output : outputs) {
            addedSegments.add(output);
            records.add(MergeRecord.newBuilder()
                    .setOutputName(output.getName())
                    .addInputs(segment)
                    .addAllOlderSegments(olderSegments)
                    .setLossFilter(filter.setRemovesRows(removesRows))
                    .build());
        }
    }
}
