package io.tidemark.indexer.repair;

import io.tidemark.api.cluster.SegmentCollections;
import io.tidemark.api.proto.LostSnapshots;
import io.tidemark.api.proto.SegmentInfo;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * How a replay treats the collections whose bulk-loaded rows its base lacks. One that has lost only history segments is both copied and excluded.
 *
 * @param segments the rows of the loads that are intact, in the backup or built again; the log has the rest of those collections
 * @param copiedIds the collections that no damaged ordinary segment has, and whose rows come from the current segments
 * @param excludedIds the collections of which the replacement lacks rows
 * @param lostHistory the damaged history segments that have a copied collection
 * @param baseLostHistory the snapshots that the base lacks of the excluded collections that are replayed from it
 */
record MissingLoads(
        List<SegmentInfo> segments,
        Set<Long> copiedIds,
        Set<Long> excludedIds,
        Set<SegmentInfo> lostHistory,
        List<LostSnapshots> baseLostHistory) {
    /** Returns true if the collection's rows come from the base and the log. */
    boolean isReplayed(long collectionId) {
        return !excludedIds.contains(collectionId)
                ? !copiedIds.contains(collectionId)
                : baseLostHistory.stream()
                        .anyMatch(range -> range.getCollectionIdsList().contains(collectionId));
    }

    /** Returns the collections whose current rows the replacement lacks. */
    List<Long> listLostIds() {
        return excludedIds.stream()
                .filter(id -> !copiedIds.contains(id) && !isReplayed(id))
                .toList();
    }

    /** Returns the snapshots that the copied and the replayed collections lack. */
    List<LostSnapshots> listLostSnapshots() {
        Stream<LostSnapshots> copiedRanges = lostHistory.stream()
                .map(segment -> LostSnapshots.newBuilder()
                        .setAfterTs(segment.getAfterTs())
                        .setBeforeTs(segment.getExpiresTs())
                        .addAllCollectionIds(SegmentCollections.streamIds(segment)
                                .filter(copiedIds::contains)
                                .boxed()
                                .toList())
                        .build());
        return Stream.concat(copiedRanges, baseLostHistory.stream()).toList();
    }
}
