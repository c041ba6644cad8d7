package io.tidemark.broker.write;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.DamagedSegment;
import io.tidemark.api.cluster.PartialRepairs;
import io.tidemark.api.cluster.Partitioning;
import io.tidemark.api.proto.Collection;

/** Refuses the writes of a collection with a lost segment: they could not be read, and a recovery would discard them. */
final class LostSegmentGate {
    private LostSegmentGate() {}

    static void checkCollection(Collection collection, ClusterView view) {
        if (!view.mayHaveDamage()) {
            return;
        }
        for (int partition : Partitioning.listPartitions(collection, view.getPartitionCount())) {
            for (DamagedSegment segment : DamagedSegment.listSegments(
                    PartialRepairs.selectManifest(view.getManifest(partition), collection.getId()))) {
                if (segment.isLost() && !segment.isHistory() && segment.mayHaveCollection(collection)) {
                    throw new TidemarkException(
                            ErrorCode.UNAVAILABLE,
                            "Collection '" + collection.getName() + "' accepts no writes while segment "
                                    + segment.info().getName() + " of partition " + partition
                                    + " is lost; restore its objects, or replace the collection with `tidemark recover`");
                }
            }
        }
    }
}
