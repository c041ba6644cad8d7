package io.tidemark.api.cluster;

import io.tidemark.api.proto.ManifestEdit;
import io.tidemark.api.proto.PartialRepair;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentInfo;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The rules of a manifest's {@link PartialRepair}. The manifest's own segments stay valid for every collection, so code that
 * ignores the substitutes can only refuse.
 */
public final class PartialRepairs {
    /** By range, with history segments last. */
    public static final Comparator<SegmentInfo> SEGMENT_ORDER = Comparator.comparing(
                    (SegmentInfo segment) -> segment.getExpiresTs() != 0)
            .thenComparingLong(SegmentInfo::getAfterTs)
            .thenComparingLong(SegmentInfo::getThroughTs);

    private PartialRepairs() {}

    /** Returns the segments whose objects the manifest references: its own, and then the substitutes. */
    public static List<SegmentInfo> listAllSegments(PartitionManifest manifest) {
        return manifest.hasPartialRepair()
                ? Stream.concat(
                                manifest.getSegmentsList().stream(),
                                manifest.getPartialRepair().getSubstitutesList().stream())
                        .toList()
                : manifest.getSegmentsList();
    }

    public static boolean isExcluded(PartitionManifest manifest, long collectionId) {
        return manifest.getPartialRepair().getExcludedCollectionIdsList().contains(collectionId);
    }

    public static boolean isReplaced(PartitionManifest manifest, String segmentName) {
        return manifest.getPartialRepair().getReplacedSegmentsList().contains(segmentName);
    }

    /** Returns the most complete manifest that is valid for the collection. */
    public static PartitionManifest selectManifest(PartitionManifest manifest, long collectionId) {
        return isExcluded(manifest, collectionId) ? manifest : applySubstitutes(manifest);
    }

    /** Returns a manifest without a partial repair, which is valid for all collections but the excluded ones. */
    public static PartitionManifest applySubstitutes(PartitionManifest manifest) {
        if (!manifest.hasPartialRepair()) {
            return manifest;
        }
        return manifest.toBuilder()
                .clearPartialRepair()
                .clearSegments()
                .addAllSegments(listAllSegments(manifest).stream()
                        .filter(segment -> !isReplaced(manifest, segment.getName()))
                        .sorted(SEGMENT_ORDER)
                        .toList())
                .clearDamage()
                .addAllDamage(manifest.getDamageList().stream()
                        .filter(damage -> !isReplaced(manifest, damage.getSegmentName()))
                        .toList())
                .build();
    }

    /** Returns the damaged ordinary segments for which the substitutes stand in. The partial repair ends with the last one. */
    public static List<String> listCoveredDamage(PartitionManifest manifest) {
        return DamagedSegment.listSegments(manifest).stream()
                .filter(segment -> !segment.isHistory())
                .map(segment -> segment.info().getName())
                .filter(name -> isReplaced(manifest, name))
                .toList();
    }

    /** Returns false if the edit would invalidate or discard substitutes, which may be the only copy of their rows. */
    public static boolean permitsEdit(PartitionManifest manifest, ManifestEdit edit) {
        PartialRepair repair = manifest.getPartialRepair();
        List<String> removedNames = edit.getRemovedSegmentsList();
        if (edit.getExcludedCollectionIdsCount() > 0) {
            return removedNames.containsAll(listCoveredDamage(manifest))
                    && edit.getExcludedCollectionIdsList().stream()
                            .filter(id -> !isExcluded(manifest, id))
                            .noneMatch(id -> repair.getSubstitutesList().stream()
                                    .anyMatch(segment -> SegmentCollections.containsId(segment, id)));
        }
        return Collections.disjoint(removedNames, repair.getReplacedSegmentsList())
                || rewritesReplacedSegments(manifest, edit)
                || removedNames.containsAll(listCoveredDamage(manifest));
    }

    /** Returns true if the substitutes also stand in for the segments that the edit adds. */
    public static boolean rewritesReplacedSegments(PartitionManifest manifest, ManifestEdit edit) {
        return edit.getFlushedTs() == 0
                && edit.getRemovedSegmentsCount() > 0
                && manifest.getPartialRepair().getReplacedSegmentsList().containsAll(edit.getRemovedSegmentsList());
    }
}
