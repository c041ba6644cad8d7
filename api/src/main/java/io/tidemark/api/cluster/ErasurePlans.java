package io.tidemark.api.cluster;

import io.tidemark.api.proto.ErasurePlan;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentInfo;
import java.util.Comparator;
import java.util.List;

/** The rules of an {@link ErasurePlan} that the controller, the indexers and the readers share. */
public final class ErasurePlans {
    private ErasurePlans() {}

    /**
     * Returns the inputs of the next merge for {@code target}: the oldest ordinary segments in order, or one history segment. Returns an
     * empty list if no segment can hold data that {@code target} covers.
     *
     * @param manifest must be flushed through the target's {@code erasure_ts}
     */
    public static List<SegmentInfo> selectMergeInputs(PartitionManifest manifest, ErasurePlan.Target target) {
        List<SegmentInfo> candidates = manifest.getSegmentsList().stream()
                .filter(segment -> segment.getAfterTs() < target.getErasureTs())
                .toList();
        List<SegmentInfo> ordinary = candidates.stream()
                .filter(segment -> segment.getExpiresTs() == 0)
                .sorted(Comparator.comparingLong(SegmentInfo::getThroughTs))
                .toList();
        // The manifest does not show whether the operations of a segment end rows of an older one.
        // A later load has no row to erase, but stays an input: the merge discards the tombstones of its rows.
        if (ordinary.stream()
                        .filter(segment -> segment.getLoadTs() <= target.getErasureTs())
                        .count()
                > 1) {
            return ordinary;
        }
        return candidates.stream()
                .filter(segment -> segment.getMinEndTs() <= target.getErasureTs()
                        || Math.max(segment.getAfterTs(), segment.getGcHorizonTs()) < target.getDroppedTs()
                        || mayHaveUnrecordedEnds(segment, target))
                .limit(1)
                .toList();
    }

    /** After a drop, flushes and merges discard the newer operations that showed which of the segment's rows have ended. */
    private static boolean mayHaveUnrecordedEnds(SegmentInfo segment, ErasurePlan.Target target) {
        return segment.getThroughTs() < target.getErasureTs()
                && target.getLaterDroppedIdsList().stream().anyMatch(id -> SegmentCollections.containsId(segment, id));
    }

    /** Returns true if a cleanup at the cut {@code latestTs} would advance an erasure that {@code cleanedTs} does not. */
    public static boolean isCleanupDue(ErasurePlan plan, long cleanedTs, long latestTs) {
        return plan.getCleanupTimestampsList().stream().anyMatch(ts -> cleanedTs < ts && ts <= latestTs);
    }
}
