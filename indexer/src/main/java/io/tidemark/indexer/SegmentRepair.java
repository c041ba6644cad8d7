package io.tidemark.indexer;

import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.DamagedSegment;
import io.tidemark.api.cluster.SegmentObject;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.MergeRecord;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.ReportDamage;
import io.tidemark.api.proto.SegmentDamage;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.migration.LegacySegments;
import io.tidemark.index.segment.MergePolicy;
import io.tidemark.index.segment.Retention;
import io.tidemark.index.segment.Segment;
import io.tidemark.index.stored.StoredTextComponent;
import io.tidemark.integrity.ControllerCalls;
import io.tidemark.integrity.DamagedObjectException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.util.IOConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One attempt to replace a damaged segment, from the source that loses the least. Not thread-safe. */
final class SegmentRepair {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentRepair.class);

    private final PartitionRepairer context;
    private final ClusterView view;
    private final String outputName;
    private final PartitionManifest manifest;
    private final DamagedSegment target;
    private final SegmentInfo info;
    private final Map<Long, Collection> collectionsById;

    /**
     * @param source describes where {@code added} comes from
     * @param gcHorizonTs snapshots below it are incomplete afterwards
     * @param isLoss whether the partition's current documents change
     */
    record Replacement(
            String source, List<SegmentInfo> removed, List<SegmentInfo> added, long gcHorizonTs, boolean isLoss) {}

    SegmentRepair(PartitionRepairer context, String outputName, PartitionManifest manifest, DamagedSegment target) {
        this.context = context;
        this.view = context.controller().getView();
        this.outputName = outputName;
        this.manifest = manifest;
        this.target = target;
        this.info = target.info();
        this.collectionsById =
                target.streamCollections(view).collect(Collectors.toMap(Collection::getId, collection -> collection));
    }

    /** Returns null if the segment is lost, or a node is about to repair it from its cache. */
    @Nullable
    Replacement buildReplacement() throws IOException {
        if (target.hasOnlyDroppedCollections(view) || MergePolicy.isExpired(info, manifest.getGcHorizonTs())) {
            return new Replacement("nothing, because no snapshot needs it", List.of(info), List.of(), 0, false);
        }
        Replacement replacement = rebuildFromLog();
        if (replacement != null || isCached()) {
            return replacement;
        }
        if (!target.isHistory()) {
            replacement = canDecodeWithoutLoss() ? rebuildFromIntactFiles() : rebuildFromAncestors();
        }
        if (replacement != null) {
            return replacement;
        }
        if (target.damage().getState() == SegmentDamage.State.LOSS_ACCEPTED) {
            return applyLoss();
        }
        reportLost();
        return null;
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
            if (afterTs < view.getLogTruncatedTs()) {
                return null;
            }
            List<SegmentInfo> overlapping = listOverlappingSegments(afterTs, throughTs);
            if (overlapping.size() == removed.size()) {
                return rebuildRange(
                        "the log", removed, 0, rebuild -> rebuild.addLogRange(context.log(), afterTs, throughTs));
            }
            removed = overlapping;
        }
    }

    /**
     * Repeats the merges that led to the segment. It is unknown which ended versions the ancestors still have, so the
     * range's history segments expire early.
     */
    private @Nullable Replacement rebuildFromAncestors() throws IOException {
        Map<String, List<SegmentInfo>> inputsByOutput =
                ControllerCalls.awaitResult(context.controller().getGarbage(true)).getDamagedLineageList().stream()
                        .collect(Collectors.toMap(MergeRecord::getOutputName, MergeRecord::getInputsList));
        List<IOConsumer<SegmentRebuild>> steps = new ArrayList<>();
        List<SegmentInfo> pending = new ArrayList<>(List.of(info));
        while (!pending.isEmpty()) {
            SegmentInfo segment = pending.removeFirst();
            if (segment.getAfterTs() >= view.getLogTruncatedTs()) {
                steps.add(rebuild -> rebuild.addLogRange(context.log(), segment.getAfterTs(), segment.getThroughTs()));
            } else if (!segment.equals(info) && segment.getFilesCount() > 0 && tryFetchSegment(segment)) {
                steps.add(rebuild -> rebuild.addSegment(segment));
            } else if (!pending.addAll(0, inputsByOutput.getOrDefault(segment.getName(), List.of()))) {
                return null;
            }
        }
        List<SegmentInfo> removed = listOverlappingSegments(info.getAfterTs(), info.getThroughTs());
        long gcHorizonTs =
                removed.stream().mapToLong(SegmentInfo::getExpiresTs).max().orElseThrow();
        return rebuildRange("the inputs of its merges and the log", removed, gcHorizonTs, rebuild -> {
            for (IOConsumer<SegmentRebuild> step : steps) {
                step.accept(rebuild);
            }
        });
    }

    private boolean tryFetchSegment(SegmentInfo segment) throws IOException {
        try {
            return getCache().readSegments(target.partition(), List.of(segment), SegmentCache.COMPONENTS, () -> true);
        } catch (DamagedObjectException _) {
            return false;
        }
    }

    private boolean canDecode() {
        return !target.isHistory() && !target.isFileDamaged(SegmentObject.ROWS_EXTENSION);
    }

    private boolean hasText() {
        return !target.isFileDamaged(StoredTextComponent.INSTANCE.getFileExtension());
    }

    private boolean canDecodeWithoutLoss() throws IOException {
        if (!canDecode() || hasText()) {
            return canDecode();
        }
        if (LegacySegments.isLegacy(info)) {
            return false;
        }
        try (Segment segment = getCache().openSegment(target.partition(), info, List.of())) {
            return collectionsById.keySet().stream()
                    .allMatch(id -> segment.getRows().getRange(id).getRowCount() == 0);
        }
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
        return new Replacement("its intact files", removed, added, 0, false);
    }

    private Replacement applyLoss() throws IOException {
        List<SegmentInfo> unresolved =
                target.damage().getKeepsOlderDocuments() ? List.of() : target.listUnresolvedSegments(manifest);
        List<SegmentInfo> added = List.of();
        if (canDecode()) {
            added = rebuildFromIntactFiles().added();
        } else if (!unresolved.isEmpty()) {
            added = context.builder()
                    .mergeSegments(
                            outputName,
                            target.partition(),
                            new MergePolicy.Merge(
                                    unresolved, listOlderSegments(unresolved).isEmpty()),
                            new Retention(
                                    view.getGcHorizonTs(),
                                    id -> collectionsById.containsKey(id) || view.isCollectionDropped(id)));
        }
        List<SegmentInfo> removed =
                Stream.concat(unresolved.stream(), Stream.of(info)).toList();
        return new Replacement("what remains after the accepted loss", removed, added, 0, true);
    }

    private void reportLost() throws IOException {
        if (!target.isLost()) {
            LOG.error(
                    "Segment {} of partition {} is lost: no running node has a copy, and the log is truncated."
                            + " Restore its objects, or run 'tidemark accept-loss'",
                    info.getName(),
                    target.partition());
            context.store()
                    .submitReport(ReportDamage.newBuilder()
                            .setPartition(target.partition())
                            .addLostSegments(info.getName()));
        }
    }

    private Replacement rebuildRange(
            String source, List<SegmentInfo> removed, long gcHorizonTs, IOConsumer<SegmentRebuild> contentWriter)
            throws IOException {
        try (SegmentRebuild rebuild = new SegmentRebuild(
                outputName,
                target.partition(),
                listOlderSegments(removed),
                context.builder(),
                context.maxPartBytes())) {
            contentWriter.accept(rebuild);
            // A patch that preceded an accepted loss may no longer find its document.
            boolean isLoss = rebuild.hasConditionalMutations()
                    && removed.stream().anyMatch(segment -> segment.getAfterTs() < manifest.getLossTs());
            return new Replacement(source, removed, rebuild.uploadSegments(), gcHorizonTs, isLoss);
        }
    }

    private List<SegmentInfo> listOverlappingSegments(long afterTs, long throughTs) {
        return manifest.getSegmentsList().stream()
                .filter(segment -> segment.getAfterTs() < throughTs && segment.getThroughTs() > afterTs)
                .toList();
    }

    private List<SegmentInfo> listOlderSegments(List<SegmentInfo> segments) {
        return MergePolicy.listOrdinarySegments(manifest.getSegmentsList()).stream()
                .filter(older -> segments.stream().allMatch(segment -> older.getThroughTs() <= segment.getAfterTs()))
                .toList();
    }

    private SegmentCache getCache() {
        return context.builder().getCache();
    }
}
