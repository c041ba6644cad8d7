package io.tidemark.indexer.checkpoint;

import com.google.common.collect.Streams;
import io.tidemark.api.CollectionNames;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.DamagedSegment;
import io.tidemark.api.cluster.Partitioning;
import io.tidemark.api.cluster.SegmentCollections;
import io.tidemark.api.proto.Checkpoint;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.indexer.store.ObjectKeys;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Selects the garbage that the repair or the recovery of the damaged segments may need. All other garbage is deleted as usual, so
 * that a lost segment does not stop the erasure of other partitions.
 *
 * @param collectionsBySegment the live collections of each damaged segment
 * @param reindexSources those of all live collections in the damaged partitions, because a replay builds all of their loads again
 */
public record DamageHold(Map<DamagedSegment, List<Collection>> collectionsBySegment, List<Collection> reindexSources) {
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
        return new DamageHold(collectionsBySegment, reindexSources);
    }

    /**
     * Returns the needed object keys of an earlier checkpoint: those of the damaged partitions, of the sources of a reindex, of predecessors,
     * and of a damaged segment's collections if the checkpoint predates that segment, so that it can recover them whole.
     */
    List<String> selectSegmentKeys(Checkpoint checkpoint) {
        BitSet damagedPartitions = new BitSet();
        Set<Long> collectionIds = new HashSet<>();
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
