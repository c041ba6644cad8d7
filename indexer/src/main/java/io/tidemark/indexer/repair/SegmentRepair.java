package io.tidemark.indexer.repair;

import com.google.common.base.Throwables;
import io.tidemark.api.cluster.AcceptedLosses;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.DamagedSegment;
import io.tidemark.api.cluster.SegmentObject;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.AcceptedLoss;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.LostSnapshots;
import io.tidemark.api.proto.ManifestEdit;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.ReportDamage;
import io.tidemark.api.proto.SegmentDamage;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.segment.MergeFilter;
import io.tidemark.index.segment.MergePolicy;
import io.tidemark.index.segment.ResolvedMutation;
import io.tidemark.index.stored.StoredTextComponent;
import io.tidemark.indexer.store.SegmentCache;
import io.tidemark.integrity.ControllerCalls;
import io.tidemark.integrity.DamagedObjectException;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.apache.lucene.util.IOConsumer;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One attempt to replace a damaged segment, from the source that loses the least. Not thread-safe. */
final class SegmentRepair {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentRepair.class);

    private final PartitionRepairer context;
    private final RepairWorkspace workspace;
    private final ClusterView view;
    private final String outputName;
    private final PartitionManifest manifest;
    private final DamagedSegment target;
    private final SegmentInfo info;
    private final Set<Long> collectionIds;
    /** Whether a source becomes usable once another damaged segment is resolved. */
    private boolean isBlocked;

    /**
     * @param source describes where {@code added} comes from
     * @param effects the fields that describe a change of the partition's documents or snapshots
     */
    record Replacement(String source, List<SegmentInfo> removed, List<SegmentInfo> added, ManifestEdit effects) {
        Replacement(String source, List<SegmentInfo> removed, List<SegmentInfo> added) {
            this(source, removed, added, ManifestEdit.getDefaultInstance());
        }
    }

    SegmentRepair(
            PartitionRepairer context,
            RepairWorkspace workspace,
            String outputName,
            PartitionManifest manifest,
            DamagedSegment target) {
        this.context = context;
        this.view = context.controller().getView();
        this.outputName = outputName;
        this.manifest = manifest;
        this.target = target;
        this.info = target.info();
        this.workspace = workspace;
        this.collectionIds =
                target.streamCollections(view).map(Collection::getId).collect(Collectors.toSet());
    }

    /** Returns null if the segment is lost, waits for another one, or a node is about to repair it from its cache. */
    @Nullable
    Replacement buildReplacement() throws IOException {
        while (true) {
            int compactedRangeCount = workspace.getCompactedRangeCount();
            try {
                return trySources();
            } catch (IOException e) {
                if (workspace.getCompactedRangeCount() == compactedRangeCount) {
                    throw e;
                }
                // Only a read shows that a retained range is compacted. The next plans omit it.
                LOG.info(
                        "The log cannot repair segment {}: {}",
                        info.getName(),
                        Throwables.getRootCause(e).getMessage());
                isBlocked = false;
            }
        }
    }

    private @Nullable Replacement trySources() throws IOException {
        if (target.hasOnlyDroppedCollections(view)) {
            return new Replacement("nothing, because no snapshot needs it", List.of(info), List.of());
        }
        // Before the log, because log nodes that kept their disks through a return to a backup may lack the range.
        if (canDecodeWithoutLoss()) {
            return rebuildFromIntactFiles();
        }
        Replacement replacement = trySource(this::rebuildFromLog);
        if (replacement != null) {
            return replacement;
        }
        replacement = trySource(this::rebuildFromAncestors);
        if (replacement == null && target.isHistory()) {
            replacement = trySource(this::rebuildFromCheckpoint);
        }
        // A history segment never waits, so that no two segments wait for each other.
        if (replacement != null || isCached() || (isBlocked && !target.isHistory())) {
            return replacement;
        }
        long unlistedPatchTs = findUnlistedPatchTs();
        if (!target.isLost() || unlistedPatchTs != 0) {
            reportLost(unlistedPatchTs);
            return null;
        }
        return target.damage().getState() == SegmentDamage.State.LOSS_ACCEPTED ? applyLoss() : null;
    }

    /** Returns the timestamp of the last unflushed patch that the loss may discard, or 0 if the listed range has it. */
    private long findUnlistedPatchTs() throws IOException {
        if (target.isHistory()) {
            return 0;
        }
        LostKeys lostKeys = new LostKeys(workspace, view, target);
        if (canDecode()) {
            lostKeys.retainKeys(lostKeys.selectLiveKeys(List.of(info)));
        }
        return lostKeys.findLastPatchTs(
                Math.max(view.getManifest(target.partition()).getFlushedTs(), target.getLostThroughTs()),
                view.getLatestCut().getTs());
    }

    private <T> @Nullable T trySource(IOSupplier<@Nullable T> source) throws IOException {
        try {
            return source.get();
        } catch (IOException e) {
            // A read of the log wraps the failures of its consumer.
            Throwable cause = Throwables.getRootCause(e);
            if (!(cause instanceof DamagedObjectException || cause instanceof UnresolvableMutationException)) {
                throw e;
            }
            isBlocked |= cause instanceof DamagedObjectException;
            LOG.info("A source cannot repair segment {}: {}", info.getName(), cause.getMessage());
            return null;
        }
    }

    private boolean isCached() throws IOException {
        return DamagedSegment.listRepairableNames(
                        ControllerCalls.awaitResult(context.controller().getStatus()))
                .contains(info.getName());
    }

    /** A range's versions are spread over all ordinary and history segments that overlap it, so all are replaced. */
    private @Nullable Replacement rebuildFromLog() throws IOException {
        List<SegmentInfo> removed = List.of(info);
        while (true) {
            long afterTs =
                    removed.stream().mapToLong(SegmentInfo::getAfterTs).min().orElseThrow();
            long throughTs =
                    removed.stream().mapToLong(SegmentInfo::getThroughTs).max().orElseThrow();
            SegmentInfo range = RebuildPlanner.createLogRange(afterTs, throughTs);
            if (!workspace.isInLog(range) || startsBeforeEndOfLoss(range)) {
                return null;
            }
            List<SegmentInfo> overlapping = LineageRebuild.listOverlappingSegments(manifest.getSegmentsList(), range);
            if (overlapping.size() == removed.size()) {
                return new Replacement("the log", removed, replayRange(range, removed));
            }
            removed = overlapping;
        }
    }

    /** A replay of such a range would revive the documents that the loss has removed, or whose deletes it has discarded. */
    private boolean startsBeforeEndOfLoss(SegmentInfo range) {
        return AcceptedLosses.listLosses(manifest).stream().anyMatch(loss -> range.getAfterTs() < loss.getThroughTs());
    }

    private List<SegmentInfo> replayRange(SegmentInfo range, List<SegmentInfo> removed) throws IOException {
        List<SegmentInfo> olderSegments = listOlderSegments(removed);
        List<SegmentInfo> parts =
                new SegmentRebuild(workspace, () -> olderSegments, this::checkReplay).writeParts(List.of(range));
        return workspace.uploadSegments(workspace.mergeSegments(
                new MergePolicy.Merge(parts, olderSegments.isEmpty()),
                SegmentCache.COMPONENTS,
                MergeFilter.KEEP_ALL,
                removed.stream().anyMatch(segment -> segment.getExpiresTs() != 0)));
    }

    /** Throws for a mutation whose effect depended on documents that an accepted loss has changed since its flush. */
    private void checkReplay(Mutation mutation) throws UnresolvableMutationException {
        checkReplayBefore(Long.MAX_VALUE, mutation);
    }

    /** @param segmentsTs the replay reads the segments as they were before this timestamp */
    private void checkReplayBefore(long segmentsTs, Mutation mutation) throws UnresolvableMutationException {
        long collectionId = mutation.collectionId();
        for (AcceptedLoss loss : AcceptedLosses.listLosses(manifest)) {
            if (loss.getTs() < segmentsTs
                    && mutation.commitTs() <= loss.getFlushedTs()
                    && ResolvedMutation.isConditional(mutation.operation())
                    && (loss.getCollectionIdsCount() == 0
                            || loss.getCollectionIdsList().contains(collectionId))
                    && !view.isCollectionDropped(collectionId)) {
                throw new UnresolvableMutationException("it precedes the loss that was accepted at " + loss.getTs());
            }
        }
    }

    private @Nullable Replacement rebuildFromAncestors() throws IOException {
        long lossHorizonTs = manifest.getGcHorizonTs();
        boolean precedesLoss = MergePolicy.isExpired(info, lossHorizonTs);
        if (precedesLoss && areSnapshotsLostBefore(info.getExpiresTs())) {
            return new Replacement(
                    "nothing, because an accepted loss has ended its snapshots", List.of(info), List.of());
        }
        Replacement exact = trySource(() -> rebuildSnapshotsFrom(0, ManifestEdit.getDefaultInstance()));
        // A segment's readable snapshots end only if an operator accepts its loss.
        if (exact != null || isBlocked || !areSnapshotsLostBefore(lossHorizonTs)) {
            return exact;
        }
        return rebuildSnapshotsAfterLoss();
    }

    private boolean areSnapshotsLostBefore(long beforeTs) {
        return collectionIds.stream()
                .allMatch(id -> AcceptedLosses.areSnapshotsLost(manifest, id, info.getAfterTs() + 1, beforeTs - 1));
    }

    /** Omits the rows that ended before the last accepted loss. Returns null unless the segment spans that loss. */
    private @Nullable Replacement rebuildSnapshotsAfterLoss() throws IOException {
        long lossHorizonTs = manifest.getGcHorizonTs();
        if (MergePolicy.isExpired(info, lossHorizonTs) || lossHorizonTs <= info.getAfterTs()) {
            return null;
        }
        return rebuildSnapshotsFrom(
                lossHorizonTs,
                ManifestEdit.newBuilder()
                        .setGcHorizonTs(lossHorizonTs)
                        .setLostSnapshots(describeLostSnapshots(List.of(info), collectionIds))
                        .build());
    }

    private @Nullable Replacement rebuildSnapshotsFrom(long horizonTs, ManifestEdit effects) throws IOException {
        LineageRebuild rebuild = createLineageRebuild(List.of(info), horizonTs, this::checkReplay);
        List<RebuildPlanner.Step> steps = rebuild.planner().planSegment(info);
        if (steps == null) {
            return null;
        }
        if (horizonTs != 0) {
            // The snapshots of other collections stay readable, so their rows must not be duplicated.
            steps.forEach(
                    step -> step.endedRowPredicate = (key, _, _) -> collectionIds.contains(key.getCollectionId()));
        }
        List<SegmentInfo> added = target.isHistory()
                ? rebuild.writeHistorySegment(steps, List.of())
                : rebuild.writeOrdinarySegment(steps, listOlderSegments(List.of(info)));
        return new Replacement(
                "the inputs of its merges and the log", List.of(info), workspace.uploadSegments(added), effects);
    }

    /** Replaces all damaged history segments, because it is unknown which of them had a row. */
    private @Nullable Replacement rebuildFromCheckpoint() throws IOException {
        List<DamagedSegment> damaged = DamagedSegment.listSegments(manifest);
        // The rows of a damaged ordinary segment would count as missing history.
        if (!damaged.stream().allMatch(DamagedSegment::isHistory)) {
            return null;
        }
        List<RebuildPlanner.Step> steps =
                HistoryRebuild.planSteps(context.store().getObjectStore(), workspace, manifest, view);
        if (steps == null) {
            return null;
        }
        List<SegmentInfo> removed = damaged.stream().map(DamagedSegment::info).toList();
        // The replay reads only the backup's segments, and the steps omit the rows that later losses may have changed.
        List<SegmentInfo> added = createLineageRebuild(removed, 0, _ -> {}).writeHistorySegment(steps, List.of());
        return new Replacement("the segments of a checkpoint and the log", removed, workspace.uploadSegments(added));
    }

    private LineageRebuild createLineageRebuild(
            List<SegmentInfo> removed, long horizonTs, IOConsumer<Mutation> mutationListener) throws IOException {
        RebuildPlanner planner = new RebuildPlanner(
                workspace,
                ControllerCalls.awaitResult(context.controller().getGarbage(true))
                        .getDamagedLineageList(),
                Math.max(workspace.getRetention().gcHorizonTs(), horizonTs),
                (self, record) -> new LossRepeater(
                                workspace, self, record, mutation -> checkReplayBefore(record.getTs(), mutation))
                        .writeOutput(view, target.partition()));
        List<SegmentInfo> otherSegments = manifest.getSegmentsList().stream()
                .filter(segment -> !removed.contains(segment) && !MergePolicy.isExpired(segment, horizonTs))
                .toList();
        return new LineageRebuild(workspace, planner, otherSegments, mutationListener);
    }

    private boolean canDecode() {
        return !target.isFileDamaged(SegmentObject.ROWS_EXTENSION);
    }

    private boolean hasText() {
        return !target.isFileDamaged(StoredTextComponent.INSTANCE.getFileExtension());
    }

    private boolean canDecodeWithoutLoss() throws IOException {
        if (!canDecode() || hasText()) {
            return canDecode();
        }
        return workspace.openSegments(List.of(info), List.of()).stream()
                .allMatch(segment -> collectionIds.stream()
                        .allMatch(id -> segment.getRows().getRange(id).getRowCount() == 0));
    }

    private Replacement rebuildFromIntactFiles() throws IOException {
        List<SegmentInfo> removed = List.of(info);
        List<SegmentInfo> added = context.builder()
                .rebuildSegment(
                        outputName,
                        target.partition(),
                        new MergePolicy.Merge(
                                removed, listOlderSegments(removed).isEmpty()),
                        hasText() ? SegmentCache.TEXT_COMPONENTS : List.of());
        return new Replacement("its intact files", removed, added);
    }

    private @Nullable Replacement applyLoss() throws IOException {
        String source = "what remains after the accepted loss";
        if (target.isHistory()) {
            Replacement laterSnapshots = trySource(this::rebuildSnapshotsAfterLoss);
            if (laterSnapshots != null) {
                return laterSnapshots;
            }
            return new Replacement(
                    source,
                    List.of(info),
                    List.of(),
                    ManifestEdit.newBuilder()
                            .setGcHorizonTs(info.getExpiresTs())
                            .setLostSnapshots(describeLostSnapshots(List.of(info), collectionIds))
                            .build());
        }
        Set<Long> changedIds = new TreeSet<>(collectionIds);
        LineageRebuild replay = createLineageRebuild(List.of(info), manifest.getGcHorizonTs(), mutation -> {
            // An operation that had no effect may have one in the replay.
            if (ResolvedMutation.isConditional(mutation.operation())) {
                changedIds.add(mutation.collectionId());
            }
        });
        RebuildPlanner.Step step = trySource(() -> replay.planner().planLiveRows(List.of(info)));
        if (isBlocked) {
            return null;
        }
        LossRewrite rewrite = new LossRewrite(
                workspace,
                view,
                manifest,
                target,
                newer -> Optional.ofNullable(trySource(() -> replay.planner().planLiveRows(List.of(newer)))));
        if (step == null) {
            rewrite.discardSegment();
        } else {
            step.excludedRanges.add(info);
            rewrite.replaceSegment(
                    replay.writeOrdinarySegment(List.of(step), listOlderSegments(List.of(info))), step.ancestors);
        }
        ManifestEdit.Builder loss = ManifestEdit.newBuilder()
                .setIsLoss(true)
                .setLoss(AcceptedLoss.newBuilder()
                        .setThroughTs(info.getThroughTs())
                        .addAllCollectionIds(changedIds))
                .setLostSnapshots(describeLostSnapshots(rewrite.getRemovedSegments(), changedIds))
                .addAllLossRecords(rewrite.getRecords());
        return new Replacement(
                source,
                rewrite.getRemovedSegments(),
                workspace.uploadSegments(rewrite.getAddedSegments()),
                loss.build());
    }

    private static LostSnapshots describeLostSnapshots(List<SegmentInfo> changedSegments, Set<Long> changedIds) {
        return LostSnapshots.newBuilder()
                .setAfterTs(changedSegments.stream()
                        .mapToLong(SegmentInfo::getAfterTs)
                        .min()
                        .orElseThrow())
                .addAllCollectionIds(changedIds)
                .build();
    }

    private void reportLost(long lastPatchTs) throws IOException {
        LOG.error(
                "Segment {} of partition {} is lost: no running node has a copy, and the log is truncated."
                        + " Restore its objects, or run 'tidemark accept-loss'",
                info.getName(),
                target.partition());
        context.store()
                .submitReport(ReportDamage.newBuilder()
                        .setPartition(target.partition())
                        .addLostSegments(info.getName())
                        .setLastPatchTs(lastPatchTs));
    }

    private List<SegmentInfo> listOlderSegments(List<SegmentInfo> segments) {
        return MergePolicy.listOrdinarySegments(manifest.getSegmentsList()).stream()
                .filter(older -> segments.stream().allMatch(segment -> older.getThroughTs() <= segment.getAfterTs()))
                .toList();
    }
}
