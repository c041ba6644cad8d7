package io.tidemark.controller.catalog;

import io.tidemark.api.cluster.AcceptedLosses;
import io.tidemark.api.cluster.DamagedSegment;
import io.tidemark.api.cluster.PartialRepairs;
import io.tidemark.api.cluster.SegmentObject;
import io.tidemark.api.proto.DamagedObject;
import io.tidemark.api.proto.ManifestEdit;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.ReportDamage;
import io.tidemark.api.proto.SegmentDamage;
import io.tidemark.api.proto.SegmentFile;
import io.tidemark.api.proto.SegmentInfo;
import java.util.List;
import java.util.Optional;

/**
 * The transitions of a manifest's damage records.
 *
 * <ul>
 *   <li>None or LOST to REPAIRING: another object of the segment is reported as damaged.
 *   <li>REPAIRING to LOST: an indexer has found no source for a repair.
 *   <li>Any state to none: the last damaged object is valid again, or the segment leaves the manifest.
 * </ul>
 */
public final class DamageRecords {
    private DamageRecords() {}

    public static PartitionManifest applyReport(PartitionManifest manifest, ReportDamage report, long ts) {
        if (manifest.getPartition() != report.getPartition()) {
            return manifest;
        }
        PartitionManifest.Builder updated = manifest.toBuilder().clearDamage();
        for (SegmentInfo segment : PartialRepairs.listAllSegments(manifest)) {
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
                damage.clearState();
                updated.setDetectedDamageCount(updated.getDetectedDamageCount() + newCount);
            } else if (report.getLostSegmentsList().contains(segment.getName())) {
                damage.setState(SegmentDamage.State.LOST);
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

    /** Records the loss in an edit of release 0.4.0 or 0.5.0. No later release submits such an edit. */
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

    static PartitionManifest removeObsoleteRecords(PartitionManifest edited) {
        PartitionManifest manifest = PartialRepairs.removeEndedRepairs(edited);
        return manifest.toBuilder()
                .clearDamage()
                .addAllDamage(DamagedSegment.listSegments(manifest).stream()
                        .map(DamagedSegment::damage)
                        .toList())
                .build();
    }
}
