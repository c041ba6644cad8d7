package io.tidemark.indexer.checkpoint;

import com.google.common.collect.Streams;
import io.tidemark.api.CollectionNames;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.DamagedSegment;
import io.tidemark.api.cluster.Partitioning;
import io.tidemark.api.cluster.SegmentCollections;
import io.tidemark.api.proto.Checkpoint;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.indexer.store.ObjectKeys;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Selects the garbage that the repair or the recovery of the damaged segments may need. All other garbage is deleted as usual, so
 * that a lost segment does not stop the erasure of other partitions.
 *
 * @param collectionsBySegment the live collections of each damaged segment
 * @param reindexSources those of all live collections in the damaged partitions, because a replay builds all of their loads again
 * @param liveIds those of all collections, or none without damage
 * @param detectedDamageCounts by partition
 */
public record DamageHold(
        Map<DamagedSegment, List<Collection>> collectionsBySegment,
        List<Collection> reindexSources,
        Set<Long> liveIds,
        List<Long> detectedDamageCounts) {
    public static DamageHold fromView(ClusterView view) {
        Map<DamagedSegment, List<Collection>> collectionsBySegment = new LinkedHashMap<>();
        DamagedSegment.listSegments(view)
                .forEach(segment -> collectionsBySegment.put(
                        segment, segment.streamCollections(view).toList()));
        int partitionCount = view.getPartitionCount();
        List<Collection> reindexSources = collectionsBySegment.keySet().stream()
                .map(DamagedSegment::partition)
                .distinct()
                .flatMap(partition -> Streams.stream(view.listCollections(""))
                        .filter(collection -> Partitioning.hasPartition(collection, partition, partitionCount)))
                .flatMap(collection -> collection.getReindexSourcesList().stream())
                .distinct()
                .toList();
        // Read last, so that a collection that is dropped meanwhile counts as damaged or as dropped.
        Set<Long> liveIds = collectionsBySegment.isEmpty()
                ? Set.of()
                : Streams.stream(view.listCollections(""))
                        .map(Collection::getId)
                        .collect(Collectors.toSet());
        List<Long> detectedDamageCounts = IntStream.range(0, partitionCount)
                .mapToObj(partition -> view.getManifest(partition).getDetectedDamageCount())
                .toList();
        return new DamageHold(collectionsBySegment, reindexSources, liveIds, detectedDamageCounts);
    }

    /**
     * Returns the needed object keys of an earlier checkpoint: those of the damaged partitions, of the sources of a reindex, of predecessors,
     * of dropped collections that may have been lost, and of a damaged segment's collections if the checkpoint predates that segment, so that it can recover them whole.
     *
     * @param droppedTsReader as {@link ClusterView#getDroppedTs}
     */
    List<String> selectSegmentKeys(Checkpoint checkpoint, LongUnaryOperator droppedTsReader) {
        BitSet damagedPartitions = new BitSet();
        Set<Long> collectionIds = new HashSet<>(listDroppedIds(checkpoint, droppedTsReader));
        reindexSources.forEach(source -> collectionIds.add(source.getId()));
        collectionsBySegment.forEach((segment, collections) -> {
            damagedPartitions.set(segment.partition());
            collectionIds.addAll(listPredecessorIds(checkpoint, collections));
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

    /**
     * The drop of a lost collection ends its damage records, but not its recovery from a restored copy. Any dropped collection may be
     * such a one or its predecessor, unless it has outlasted all damage on partitions that have had none since the checkpoint.
     */
    private List<Long> listDroppedIds(Checkpoint checkpoint, LongUnaryOperator droppedTsReader) {
        return checkpoint.getCollectionsList().stream()
                .filter(collection -> !liveIds.contains(collection.getId()))
                .filter(collection -> isDetectedAfter(droppedTsReader.applyAsLong(collection.getId()))
                        || Arrays.stream(Partitioning.listPartitions(collection, checkpoint.getManifestsCount()))
                                .anyMatch(partition -> hasLaterDamage(checkpoint.getManifests(partition))))
                .map(Collection::getId)
                .toList();
    }

    private boolean isDetectedAfter(long ts) {
        return collectionsBySegment.keySet().stream()
                .anyMatch(segment -> segment.damage().getDetectedTs() >= ts);
    }

    /** A checkpoint of another cluster can have more partitions. */
    private boolean hasLaterDamage(PartitionManifest earlier) {
        return earlier.getDamageCount() > 0
                || earlier.getPartition() >= detectedDamageCounts.size()
                || detectedDamageCounts.get(earlier.getPartition()) != earlier.getDetectedDamageCount();
    }

    /** Returns the other collections that had a current or earlier name of one of {@code collections}. */
    private static List<Long> listPredecessorIds(Checkpoint checkpoint, List<Collection> collections) {
        Set<Long> ids = collections.stream().map(Collection::getId).collect(Collectors.toSet());
        Set<String> names = Stream.concat(collections.stream(), streamReindexSources(collections))
                .flatMap(collection -> Stream.of(collection.getName(), collection.getSourceName()))
                .map(CollectionNames::getBaseName)
                .collect(Collectors.toSet());
        return checkpoint.getCollectionsList().stream()
                .filter(earlier -> names.contains(earlier.getName()) && !ids.contains(earlier.getId()))
                .map(Collection::getId)
                .toList();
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
