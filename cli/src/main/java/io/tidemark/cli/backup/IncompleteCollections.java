package io.tidemark.cli.backup;

import io.tidemark.api.CollectionNames;
import io.tidemark.api.cluster.DamagedSegment;
import io.tidemark.api.cluster.PartialRepairs;
import io.tidemark.api.cluster.Partitioning;
import io.tidemark.api.cluster.SegmentCollections;
import io.tidemark.api.cluster.SegmentObject;
import io.tidemark.api.proto.Checkpoint;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentDamage;
import io.tidemark.index.stored.StoredTextComponent;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Matches the collections of a backup that {@code recover} cannot restore at its {@code snapshot_ts}. */
final class IncompleteCollections implements Predicate<Collection> {
    private final Checkpoint backup;
    private final List<Integer> unflushedPartitions;
    private final List<DamagedSegment> damagedSegments;

    /** @param damagedKeys objects that count as lost, beside the backup's {@code omitted_keys} */
    IncompleteCollections(Checkpoint backup, Set<String> damagedKeys) {
        this.backup = backup;
        Set<String> omittedKeys = Set.copyOf(backup.getOmittedKeysList());
        unflushedPartitions = backup.getManifestsList().stream()
                .filter(manifest -> manifest.getFlushedTs() < backup.getSnapshotTs())
                .map(PartitionManifest::getPartition)
                .toList();
        damagedSegments = backup.getManifestsList().stream()
                .flatMap(manifest -> PartialRepairs.listAllSegments(manifest).stream()
                        .map(segment -> new DamagedSegment(
                                manifest.getPartition(), segment, SegmentDamage.getDefaultInstance())))
                .filter(segment -> segment.affectsSnapshot(backup.getSnapshotTs())
                        && Stream.of(SegmentObject.ROWS_EXTENSION, StoredTextComponent.INSTANCE.getFileExtension())
                                .map(extension ->
                                        SegmentObject.formatKey(segment.info().getName(), extension))
                                .anyMatch(key -> omittedKeys.contains(key) || damagedKeys.contains(key)))
                .toList();
    }

    @Override
    public boolean test(Collection collection) {
        return collection.getPublishedTs() > backup.getSnapshotTs()
                || unflushedPartitions.stream().anyMatch(partition -> hasPartition(collection, partition))
                || damagedSegments.stream()
                        .anyMatch(segment -> hasPartition(collection, segment.partition())
                                && segment.mayHaveCollection(collection)
                                && PartialRepairs.listRecoverySegments(
                                                backup.getManifests(segment.partition()), collection.getId())
                                        .contains(segment.info()))
                || backup.getManifestsList().stream()
                        .anyMatch(manifest -> !PartialRepairs.hasRecoverySnapshot(
                                manifest, collection.getId(), backup.getSnapshotTs()));
    }

    private boolean hasPartition(Collection collection, int partition) {
        return Partitioning.hasPartition(collection, partition, backup.getManifestsCount());
    }

    /** Returns true if no collection is incomplete, not even a hidden one. Only such a backup is a base for a replay. */
    boolean isEmpty() {
        return listCollections().isEmpty() && !hasUnlistedDamage();
    }

    /** Returns true if the backup lacks rows of a collection that is hidden, or that its earlier catalog omits. */
    boolean hasUnlistedDamage() {
        Set<Long> unlistedIds = new HashSet<>(backup.getLaterCollectionIdsList());
        for (Collection collection : backup.getCollectionsList()) {
            if (CollectionNames.isHidden(collection.getName())) {
                unlistedIds.add(collection.getId());
            } else {
                unlistedIds.remove(collection.getId());
            }
        }
        return damagedSegments.stream()
                .anyMatch(segment -> SegmentCollections.streamIds(segment.info())
                        .filter(unlistedIds::contains)
                        .anyMatch(
                                id -> PartialRepairs.listRecoverySegments(backup.getManifests(segment.partition()), id)
                                        .contains(segment.info())));
    }

    /** Omits the hidden ones. */
    List<Collection> listCollections() {
        return backup.getCollectionsList().stream()
                .filter(collection -> !CollectionNames.isHidden(collection.getName()) && test(collection))
                .toList();
    }

    List<String> listNames() {
        return listCollections().stream().map(Collection::getName).toList();
    }
}
