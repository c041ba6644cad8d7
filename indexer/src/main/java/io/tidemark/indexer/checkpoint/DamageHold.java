package io.tidemark.indexer.checkpoint;

import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.DamagedSegment;
import io.tidemark.api.cluster.Partitioning;
import io.tidemark.api.cluster.SegmentCollections;
import io.tidemark.api.proto.Checkpoint;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.indexer.store.ObjectKeys;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Selects the garbage that the repair or the recovery of the damaged segments may need. All other garbage is deleted as usual, so
 * that a lost segment does not stop the erasure of other partitions.
 *
 * @param collectionsBySegment the live collections of each damaged segment
 */
public record DamageHold(Map<DamagedSegment, List<Collection>> collectionsBySegment, int partitionCount) {
    public static DamageHold fromView(ClusterView view) {
        Map<DamagedSegment, List<Collection>> collectionsBySegment = new LinkedHashMap<>();
        DamagedSegment.listSegments(view)
                .forEach(segment -> collectionsBySegment.put(
                        segment, segment.streamCollections(view).toList()));
        return new DamageHold(collectionsBySegment, view.getPartitionCount());
    }

    /** Returns the partitions whose orphans stay, because an operator may be restoring their checkpoint last. */
    public BitSet selectPartitions() {
        BitSet partitions = new BitSet();
        collectionsBySegment.forEach((segment, collections) -> {
            partitions.set(segment.partition());
            Stream.concat(collections.stream(), streamReindexSources(collections))
                    .flatMapToInt(collection -> Arrays.stream(Partitioning.listPartitions(collection, partitionCount)))
                    .forEach(partitions::set);
        });
        return partitions;
    }

    /**
     * Returns the needed object keys of an earlier checkpoint: those of the damaged partitions, of the sources of a reindex, and
     * of a damaged segment's collections if the checkpoint predates that segment, so that it can recover them whole.
     */
    List<String> selectSegmentKeys(Checkpoint checkpoint) {
        BitSet damagedPartitions = new BitSet();
        Set<Long> collectionIds = new HashSet<>();
        collectionsBySegment.forEach((segment, collections) -> {
            damagedPartitions.set(segment.partition());
            streamReindexSources(collections).forEach(source -> collectionIds.add(source.getId()));
            if (segment.partition() >= checkpoint.getManifestsCount()
                    || !checkpoint
                            .getManifests(segment.partition())
                            .getSegmentsList()
                            .contains(segment.info())) {
                collections.forEach(collection -> collectionIds.add(collection.getId()));
            }
        });
        return ObjectKeys.listKeys(checkpoint.getManifestsList().stream()
                .flatMap(manifest -> manifest.getSegmentsList().stream()
                        .filter(segment -> damagedPartitions.get(manifest.getPartition())
                                || mayHaveAnyCollection(segment, collectionIds)))
                .toList());
    }

    private static boolean mayHaveAnyCollection(SegmentInfo segment, Set<Long> collectionIds) {
        return SegmentCollections.hasIds(segment)
                ? SegmentCollections.streamIds(segment).anyMatch(collectionIds::contains)
                : !collectionIds.isEmpty();
    }

    private static Stream<Collection> streamReindexSources(List<Collection> collections) {
        return collections.stream().flatMap(collection -> collection.getReindexSourcesList().stream());
    }
}
