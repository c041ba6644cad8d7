package io.tidemark.indexer.repair;

import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.cluster.DamagedSegment;
import io.tidemark.api.log.LogClient;
import io.tidemark.api.proto.ManifestEdit;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.segment.MergePolicy;
import io.tidemark.indexer.merge.SegmentPublisher;
import io.tidemark.integrity.VerifiedStore;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The work of a repair task. Thread-safe.
 *
 * @param maxPartBytes bounds the mutations that a repair holds in the heap
 */
public record PartitionRepairer(
        ControllerClient controller, LogClient log, VerifiedStore store, SegmentPublisher builder, long maxPartBytes) {
    private static final Logger LOG = LoggerFactory.getLogger(PartitionRepairer.class);

    /** Returns the edit that replaces the segment, or an empty edit if it is valid, lost or left to a cache. */
    public ManifestEdit repairSegment(String outputName, DamagedSegment target) throws IOException {
        // The report may be wrong or incomplete, and an operator may have restored the objects.
        store.checkObjects(target.listObjects(), _ -> {});
        ClusterView view = controller.getView();
        PartitionManifest manifest = view.getManifest(target.partition());
        SegmentRepair.Replacement replacement;
        try (RepairWorkspace workspace = new RepairWorkspace(this, outputName, target.partition())) {
            replacement = isCurrent(target, manifest)
                    ? new SegmentRepair(this, workspace, outputName, manifest, target).buildReplacement()
                    : null;
        }
        if (replacement == null) {
            return ManifestEdit.getDefaultInstance();
        }
        if (!isCurrent(target, view.getManifest(target.partition()))) {
            // A cache has repaired objects meanwhile, so less may be lost than the replacement assumes.
            builder.discardSegments(replacement.added());
            return ManifestEdit.getDefaultInstance();
        }
        LOG.info("Replacing damaged segment {} from {}", target.info().getName(), replacement.source());
        return replacement.effects().toBuilder()
                .addAllRemovedSegments(replacement.removed().stream()
                        .filter(segment -> !MergePolicy.isExpired(segment, view.getGcHorizonTs()))
                        .map(SegmentInfo::getName)
                        .toList())
                .addAllAddedSegments(replacement.added())
                .build();
    }

    private static boolean isCurrent(DamagedSegment target, PartitionManifest manifest) {
        return manifest.getDamageList().contains(target.damage());
    }
}
