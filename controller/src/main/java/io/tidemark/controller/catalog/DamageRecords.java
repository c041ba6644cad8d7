package io.tidemark.controller.catalog;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.cluster.AcceptedLosses;
import io.tidemark.api.cluster.DamagedSegment;
import io.tidemark.api.cluster.SegmentObject;
import io.tidemark.api.proto.AcceptLoss;
import io.tidemark.api.proto.DamagedObject;
import io.tidemark.api.proto.ManifestEdit;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.ReportDamage;
import io.tidemark.api.proto.SegmentDamage;
import io.tidemark.api.proto.SegmentFile;
import io.tidemark.api.proto.SegmentInfo;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The transitions of a manifest's damage records: REPAIRING to LOST by an indexer's report, LOST to LOSS_ACCEPTED by an
 * operator, and back to REPAIRING when another object is damaged, because an acceptance covers only what was listed. A
 * later patch returns it to LOST for the same reason. A record is removed with its last damaged object or with its segment.
 */
public final class DamageRecords {
    private DamageRecords() {}

    public static PartitionManifest applyReport(PartitionManifest manifest, ReportDamage report, long ts) {
        if (manifest.getPartition() != report.getPartition()) {
            return manifest;
        }
        PartitionManifest.Builder updated = manifest.toBuilder().clearDamage();
        for (SegmentInfo segment : manifest.getSegmentsList()) {
            SegmentDamage previous = manifest.getDamageList().stream()
                    .filter(damage -> damage.getSegmentName().equals(segment.getName()))
                    .findFirst()
                    .orElseGet(() -> SegmentDamage.newBuilder()
                            .setSegmentName(segment.getName())
                            .setDetectedTs(ts)
                            .build());
            List<DamagedObject> objects = mergeObjects(segment, previous, report);
            long newCount = objects.stream()
                    .filter(object -> !previous.getObjectsList().contains(object))
                    .count();
            SegmentDamage.Builder damage = previous.toBuilder().clearObjects().addAllObjects(objects);
            if (newCount > 0) {
                damage.clearState().clearKeepsOlderDocuments();
                updated.setDetectedDamageCount(updated.getDetectedDamageCount() + newCount);
            } else if ((previous.getState() == SegmentDamage.State.REPAIRING
                            || report.getLastPatchTs() > previous.getLastPatchTs())
                    && report.getLostSegmentsList().contains(segment.getName())) {
                damage.setState(SegmentDamage.State.LOST)
                        .setLastPatchTs(Math.max(previous.getLastPatchTs(), report.getLastPatchTs()));
            }
            if (!objects.isEmpty()) {
                updated.addDamage(damage);
            }
        }
        return updated.build();
    }

    private static List<DamagedObject> mergeObjects(SegmentInfo segment, SegmentDamage previous, ReportDamage report) {
        return segment.getFilesList().stream()
                .map(SegmentFile::getExtension)
                .map(extension -> SegmentObject.formatKey(segment.getName(), extension))
                .filter(key -> !report.getValidKeysList().contains(key))
                .flatMap(
                        key -> findObject(previous.getObjectsList(), key)
                                .or(() -> findObject(report.getDamagedObjectsList(), key))
                                .stream())
                .toList();
    }

    private static Optional<DamagedObject> findObject(List<DamagedObject> objects, String key) {
        return objects.stream().filter(object -> object.getKey().equals(key)).findFirst();
    }

    public static void checkLost(List<PartitionManifest> manifests, AcceptLoss command) {
        Set<String> lostNames = manifests.stream()
                .flatMap(manifest -> DamagedSegment.listSegments(manifest).stream())
                .filter(DamagedSegment::isLost)
                .map(segment -> segment.info().getName())
                .collect(Collectors.toSet());
        for (String name : command.getSegmentNamesList()) {
            if (!lostNames.contains(name)) {
                throw new TidemarkException(
                        ErrorCode.INVALID_REQUEST,
                        "Segment '" + name + "' is not lost, so no loss was accepted; list the lost segments again");
            }
        }
    }

    /** Refuses a choice for the older documents that {@link #acceptLoss} would ignore. */
    public static void checkChoice(PartitionManifest manifest, AcceptLoss command) {
        for (DamagedSegment segment : DamagedSegment.listSegments(manifest)) {
            SegmentDamage damage = segment.damage();
            if (command.getRejectsConflictingChoice()
                    && command.getSegmentNamesList().contains(damage.getSegmentName())
                    && damage.getState() == SegmentDamage.State.LOSS_ACCEPTED
                    && damage.getKeepsOlderDocuments() != command.getKeepsOlderDocuments()
                    && !segment.listUnresolvedSegments(manifest).isEmpty()) {
                throw new TidemarkException(
                        ErrorCode.INVALID_REQUEST,
                        "The loss of segment '" + damage.getSegmentName()
                                + "' was already accepted with older_documents="
                                + (damage.getKeepsOlderDocuments() ? "keep" : "delete")
                                + ", which is final. This request changed nothing; name only the other segments to accept them");
            }
        }
    }

    /** The first acceptance decides, because an indexer may already be applying it. */
    public static PartitionManifest acceptLoss(PartitionManifest manifest, AcceptLoss command) {
        PartitionManifest.Builder updated = manifest.toBuilder();
        for (SegmentDamage.Builder damage : updated.getDamageBuilderList()) {
            if (damage.getState() == SegmentDamage.State.LOST
                    && command.getSegmentNamesList().contains(damage.getSegmentName())) {
                damage.setState(SegmentDamage.State.LOSS_ACCEPTED)
                        .setKeepsOlderDocuments(command.getKeepsOlderDocuments());
            }
        }
        return updated.build();
    }

    static PartitionManifest applyHorizons(PartitionManifest manifest, ManifestEdit edit, long ts) {
        PartitionManifest.Builder updated = manifest.toBuilder();
        if (edit.hasLoss()) {
            updated.clearLosses()
                    .addAllLosses(AcceptedLosses.listLosses(manifest))
                    .addLosses(edit.getLoss().toBuilder().setTs(ts).setFlushedTs(manifest.getFlushedTs()));
        }
        long horizonTs = edit.getIsLoss() ? ts : edit.getGcHorizonTs();
        if (horizonTs != 0) {
            updated.clearLostSnapshots();
            if (edit.hasLostSnapshots()) {
                updated.addAllLostSnapshots(AcceptedLosses.listLostSnapshots(manifest))
                        .addLostSnapshots(edit.getLostSnapshots().toBuilder().setBeforeTs(horizonTs));
            }
        }
        return updated.setGcHorizonTs(Math.max(manifest.getGcHorizonTs(), horizonTs))
                .setLossTs(edit.getIsLoss() ? ts : manifest.getLossTs())
                .build();
    }

    static PartitionManifest removeObsoleteRecords(PartitionManifest manifest) {
        return manifest.toBuilder()
                .clearDamage()
                .addAllDamage(DamagedSegment.listSegments(manifest).stream()
                        .map(DamagedSegment::damage)
                        .toList())
                .build();
    }
}
