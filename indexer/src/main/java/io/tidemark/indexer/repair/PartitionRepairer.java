package io.tidemark.indexer.repair;

import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.cluster.DamagedSegment;
import io.tidemark.api.cluster.SegmentObject;
import io.tidemark.api.log.LogClient;
import io.tidemark.api.proto.ManifestEdit;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.ReportDamage;
import io.tidemark.indexer.merge.SegmentPublisher;
import io.tidemark.integrity.ControllerCalls;
import io.tidemark.integrity.VerifiedStore;
import java.io.IOException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The work of a repair task. Thread-safe.
 *
 * @param backupLocation empty if there is no backup
 * @param maxPartBytes bounds the mutations that a repair holds in the heap
 */
public record PartitionRepairer(
        ControllerClient controller,
        LogClient log,
        VerifiedStore store,
        SegmentPublisher builder,
        String backupLocation,
        long maxPartBytes) {
    private static final Logger LOG = LoggerFactory.getLogger(PartitionRepairer.class);

    /**
     * Returns the edit that replaces the segment, or an empty edit if it is valid again or has no source.
     *
     * @param hasFailedBefore whether an earlier attempt for the same damage has failed
     */
    public ManifestEdit repairSegment(String outputName, DamagedSegment target, boolean hasFailedBefore)
            throws IOException {
        // The report may be wrong or incomplete, and an operator may have restored the objects.
        store.checkObjects(target.listObjects(), _ -> {});
        try (BackupSource backup = new BackupSource(backupLocation);
                RepairWorkspace workspace = new RepairWorkspace(this, backup, outputName, target.partition())) {
            restoreObjects(target, backup);
            PartitionManifest manifest = getManifest(target);
            if (!isCurrent(target, manifest)) {
                return ManifestEdit.getDefaultInstance();
            }
            SegmentRepair repair = new SegmentRepair(this, workspace, backup, manifest, target);
            Replacement replacement = repair.buildReplacement();
            if (replacement == null) {
                if (!target.isLost() && isSourcePending(target)) {
                    return ManifestEdit.getDefaultInstance();
                }
                // Operators replace the collections of a lost segment, so this precedes the report.
                try {
                    replacement = repair.buildPartialRepair();
                } catch (IOException | RuntimeException e) {
                    // The failure may persist, and until the report, no reader that lacks the segment loads the
                    // partition.
                    if (hasFailedBefore && !target.isLost()) {
                        LOG.error(
                                "The partial repair of segment {} failed: {}. Its collections count as lost until a retry"
                                        + " succeeds. Remove the cause before you replace any of them",
                                target.info().getName(),
                                e.toString());
                        reportLostUnlessPending(target);
                    }
                    throw e;
                }
            }
            if (replacement != null) {
                return createEdit(target, replacement);
            }
        }
        reportLostUnlessPending(target);
        return ManifestEdit.getDefaultInstance();
    }

    /** Returns true if the log has every change of the partition after {@code afterTs}, though none through {@code truncatedTs}. */
    boolean isContinuedByLog(int partition, long afterTs, long truncatedTs) throws IOException {
        // Earlier releases changed documents at loss_ts, without a log record.
        return afterTs >= controller.getView().getManifest(partition).getLossTs()
                && ControllerCalls.awaitResult(controller.findPartitionIdleThroughTs(partition, afterTs))
                        >= truncatedTs;
    }

    private void restoreObjects(DamagedSegment target, BackupSource backup) throws IOException {
        Path directory = builder.getCache().getDirectory(target.partition());
        for (SegmentObject object : target.listObjects()) {
            if (object.isDamaged(controller.getView()) && backup.fetchObject(object, directory)) {
                LOG.info("Copied the damaged object {} from backup_location {}", object.getKey(), backupLocation);
                store.repairObject(object, directory);
            }
        }
    }

    private ManifestEdit createEdit(DamagedSegment target, Replacement replacement) {
        if (!isCurrent(target, getManifest(target))) {
            // A cache may have repaired the segment, and then no reader needs to download a replacement.
            builder.discardSegments(replacement.added());
            return ManifestEdit.getDefaultInstance();
        }
        return replacement.createEdit(controller.getView().getGcHorizonTs());
    }

    /** Returns true if a node has a cached copy to upload, or an older segment, which a replay may read, awaits its repair. */
    private boolean isSourcePending(DamagedSegment target) throws IOException {
        return DamagedSegment.listSegments(getManifest(target)).stream()
                        .takeWhile(segment -> !segment.info().equals(target.info()))
                        .anyMatch(older -> !older.isLost())
                || DamagedSegment.listRepairableNames(ControllerCalls.awaitResult(controller.getStatus()))
                        .contains(target.info().getName());
    }

    private void reportLostUnlessPending(DamagedSegment target) throws IOException {
        if (target.isLost() || isSourcePending(target)) {
            return;
        }
        LOG.error(
                "Segment {} of partition {} is lost: no running node has a copy, and the log continues no complete"
                        + " checkpoint. Restore its objects, set backup_location, or run 'tidemark recover'",
                target.info().getName(),
                target.partition());
        store.submitReport(ReportDamage.newBuilder()
                .setPartition(target.partition())
                .addLostSegments(target.info().getName()));
    }

    private PartitionManifest getManifest(DamagedSegment target) {
        return controller.getView().getManifest(target.partition());
    }

    private static boolean isCurrent(DamagedSegment target, PartitionManifest manifest) {
        return manifest.getDamageList().contains(target.damage());
    }
}
