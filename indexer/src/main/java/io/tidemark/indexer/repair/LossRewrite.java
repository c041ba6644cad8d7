package io.tidemark.indexer.repair;

import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.DamagedSegment;
import io.tidemark.api.cluster.SegmentObject;
import io.tidemark.api.proto.LossFilter;
import io.tidemark.api.proto.MergeRecord;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.segment.MergePolicy;
import io.tidemark.index.spi.IndexComponent;
import io.tidemark.indexer.store.SegmentCache;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.lucene.util.IOFunction;

/** Applies the accepted loss of an ordinary segment to it and to the older segments. Not thread-safe. */
final class LossRewrite {
    private final RepairWorkspace workspace;
    private final ClusterView view;
    private final PartitionManifest manifest;
    private final DamagedSegment target;
    private final IOFunction<SegmentInfo, Optional<RebuildPlanner.Step>> liveRowPlanner;
    private final LostKeys lostKeys;
    private final LossFilter.Builder filter;
    private final List<SegmentInfo> olderSegments;
    private final List<SegmentInfo> newerSegments;
    private final List<SegmentInfo> removedSegments = new ArrayList<>();
    private final List<SegmentInfo> addedSegments = new ArrayList<>();
    private final List<MergeRecord> records = new ArrayList<>();

    /** @param liveRowPlanner returns the sources of a damaged segment, if it has any */
    LossRewrite(
            RepairWorkspace workspace,
            ClusterView view,
            PartitionManifest manifest,
            DamagedSegment target,
            IOFunction<SegmentInfo, Optional<RebuildPlanner.Step>> liveRowPlanner) {
        this.workspace = workspace;
        this.view = view;
        this.manifest = manifest;
        this.target = target;
        this.liveRowPlanner = liveRowPlanner;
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
                addNewerSource(segment);
            } else if (tryAddAncestors(segment)) {
                continue;
            }
            boolean mayBeReplayed = !hasRowsFile
                    || DamagedSegment.listSegments(manifest).stream()
                            .anyMatch(damaged -> damaged.info().equals(segment));
            if (mayBeReplayed && workspace.isInLog(segment)) {
                addNewerSource(RebuildPlanner.createLogRange(segment.getAfterTs(), segment.getThroughTs()));
            }
        }
        addNewerSource(RebuildPlanner.createLogRange(
                manifest.getFlushedTs(), view.getLatestCut().getTs()));
    }

    private void addNewerSource(SegmentInfo source) throws IOException {
        filter.addNewerSources(source);
        lostKeys.removeSupersededKeys(source, false);
    }

    /** The documents in the ancestors of {@code damaged} survive, because it is rebuilt from them after this loss. */
    private boolean tryAddAncestors(SegmentInfo damaged) throws IOException {
        RebuildPlanner.Step step = liveRowPlanner.apply(damaged).orElse(null);
        if (step == null) {
            return false;
        }
        filter.addAllNewerSources(step.ancestors);
        for (SegmentInfo source : step.sources) {
            lostKeys.removeSupersededKeys(source, false);
        }
        return true;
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
