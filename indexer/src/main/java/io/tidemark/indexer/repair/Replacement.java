package io.tidemark.indexer.repair;

import io.tidemark.api.proto.LostSnapshots;
import io.tidemark.api.proto.ManifestEdit;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.segment.MergePolicy;
import java.util.List;
import java.util.Set;

/** Segments that serve the same snapshots as those that they replace, except in the collections {@code excludedIds}. */
record Replacement(
        List<SegmentInfo> removed, List<SegmentInfo> added, Set<Long> excludedIds, List<LostSnapshots> lostHistory) {
    Replacement(List<SegmentInfo> removed, List<SegmentInfo> added) {
        this(removed, added, Set.of(), List.of());
    }

    Replacement(List<SegmentInfo> removed, List<SegmentInfo> added, MissingLoads loads) {
        this(removed, added, loads.excludedIds(), loads.listLostSnapshots());
    }

    ManifestEdit createEdit(long gcHorizonTs) {
        return ManifestEdit.newBuilder()
                .addAllRemovedSegments(removed.stream()
                        .filter(segment -> !MergePolicy.isExpired(segment, gcHorizonTs))
                        .map(SegmentInfo::getName)
                        .toList())
                .addAllAddedSegments(added)
                .addAllExcludedCollectionIds(excludedIds)
                .addAllLostHistory(lostHistory)
                .build();
    }
}
