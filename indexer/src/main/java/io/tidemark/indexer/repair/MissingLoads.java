package io.tidemark.indexer.repair;

import io.tidemark.api.cluster.SegmentCollections;
import io.tidemark.api.proto.LostSnapshots;
import io.tidemark.api.proto.SegmentInfo;
import java.util.List;
import java.util.Set;

/**
 * How a replay treats the collections whose bulk-loaded rows its base lacks. One that has lost only history segments is both copied and excluded.
 *
 * @param segments the rows of the loads that are intact, in the backup or built again; the log has the rest of those collections
 * @param copiedIds the collections that no damaged ordinary segment has, and whose rows come from the current segments
 * @param excludedIds the collections of which the replacement lacks rows
 * @param lostHistory the damaged history segments that have a copied collection
 */
record MissingLoads(
        List<SegmentInfo> segments, Set<Long> copiedIds, Set<Long> excludedIds, Set<SegmentInfo> lostHistory) {
    /** Returns the snapshots that the copied collections lack. */
    List<LostSnapshots> listLostSnapshots() {
        return lostHistory.stream()
                .map(segment -> LostSnapshots.newBuilder()
                        .setAfterTs(segment.getAfterTs())
                        .setBeforeTs(segment.getExpiresTs())
                        .addAllCollectionIds(SegmentCollections.streamIds(segment)
                                .filter(copiedIds::contains)
                                .boxed()
                                .toList())
                        .build())
                .toList();
    }
}
