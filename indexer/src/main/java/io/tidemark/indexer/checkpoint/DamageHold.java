package io.tidemark.indexer.checkpoint;

import com.google.common.collect.Streams;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.DamagedSegment;
import io.tidemark.api.cluster.PartialRepairs;
import io.tidemark.api.cluster.SegmentCollections;
import io.tidemark.api.proto.Checkpoint;
import io.tidemark.api.proto.Collection;
import io.tidemark.indexer.store.ObjectKeys;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * While damage is recorded, an earlier checkpoint may be the only source of any collection that the cluster cannot serve whole. It
 * therefore keeps every segment, except one that is known to be superseded: its partition has no damage, and each of its collections
 * is live and needs nothing from that checkpoint. The exception lets other partitions erase deleted documents.
 *
 * @param collectionIdsBySegment the live collections of each damaged segment
 * @param liveIds those of all collections, or none without damage
 */
public record DamageHold(Map<DamagedSegment, Set<Long>> collectionIdsBySegment, Set<Long> liveIds) {
    public static DamageHold fromView(ClusterView view) {
        Map<DamagedSegment, Set<Long>> collectionIdsBySegment = new HashMap<>();
        DamagedSegment.listSegments(view)
                .forEach(segment -> collectionIdsBySegment.put(segment, collectIds(segment.streamCollections(view))));
        // Read last, so that a collection that is dropped meanwhile counts as damaged or as dropped.
        return new DamageHold(
                collectionIdsBySegment,
                collectionIdsBySegment.isEmpty() ? Set.of() : collectIds(Streams.stream(view.listCollections(""))));
    }

    /** Returns the object keys that an earlier checkpoint keeps. */
    List<String> selectSegmentKeys(Checkpoint checkpoint) {
        BitSet damagedPartitions = new BitSet();
        Set<Long> supersededIds = new HashSet<>(liveIds);
        collectionIdsBySegment.forEach((segment, collectionIds) -> {
            damagedPartitions.set(segment.partition());
            // A checkpoint that has the damaged segment cannot recover its collections either.
            if (segment.partition() >= checkpoint.getManifestsCount()
                    || !checkpoint
                            .getManifests(segment.partition())
                            .getSegmentsList()
                            .contains(segment.info())) {
                supersededIds.removeAll(collectionIds);
            }
        });
        return ObjectKeys.listKeys(checkpoint.getManifestsList().stream()
                .flatMap(manifest -> PartialRepairs.listAllSegments(manifest).stream()
                        .filter(segment -> damagedPartitions.get(manifest.getPartition())
                                || !SegmentCollections.hasIds(segment)
                                || !SegmentCollections.streamIds(segment).allMatch(supersededIds::contains)))
                .toList());
    }

    private static Set<Long> collectIds(Stream<Collection> collections) {
        return collections.map(Collection::getId).collect(Collectors.toSet());
    }
}
