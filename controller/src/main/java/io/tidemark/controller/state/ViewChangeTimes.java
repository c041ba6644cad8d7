package io.tidemark.controller.state;

import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.controller.proto.Placement;
import io.tidemark.controller.proto.ViewUpdate;
import io.tidemark.controller.sequencer.StoredFormat;
import java.util.Arrays;
import java.util.List;

/**
 * When the placement and each manifest last changed, so that a client that reconnects receives only what it lacks. The
 * times are not stored: a member that starts from a snapshot assumes that everything changed at the snapshot's cut.
 */
final class ViewChangeTimes {
    private long[] manifestTimestamps;
    private long placementTs;

    ViewChangeTimes(ViewUpdate view) {
        placementTs = view.getCut().getTs();
        manifestTimestamps = new long[StoredFormat.getPartitionCount(view)];
        Arrays.fill(manifestTimestamps, placementTs);
    }

    void raisePartitionCount(int partitionCount) {
        manifestTimestamps = Arrays.copyOf(manifestTimestamps, partitionCount);
    }

    void recordChanges(ViewUpdate.Builder changes, long ts) {
        changes.getManifestsList().forEach(manifest -> manifestTimestamps[manifest.getPartition()] = ts);
        if (changes.hasPlacementDifference()) {
            placementTs = ts;
        }
    }

    /** Writes what has changed after {@code knownTs}, or everything if that is 0. */
    void writeView(ViewUpdate.Builder view, long knownTs, Placement placement, List<PartitionManifest> manifests) {
        if (knownTs == 0 || placementTs > knownTs) {
            view.setPlacement(placement);
        }
        for (PartitionManifest manifest : manifests) {
            if (knownTs == 0 || manifestTimestamps[manifest.getPartition()] > knownTs) {
                view.addManifests(manifest);
            }
        }
    }
}
