package io.tidemark.api.cluster;

import com.google.common.collect.Streams;
import io.tidemark.api.proto.ClusterStatus;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentDamage;
import io.tidemark.api.proto.SegmentInfo;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A segment of a manifest with its damage record. */
public record DamagedSegment(int partition, SegmentInfo info, SegmentDamage damage) {
    /** Returns them in the manifest's order: oldest first, then history segments, and substitutes last. */
    public static List<DamagedSegment> listSegments(PartitionManifest manifest) {
        if (manifest.getDamageCount() == 0) {
            return List.of();
        }
        return PartialRepairs.listAllSegments(manifest).stream()
                .flatMap(segment -> manifest.getDamageList().stream()
                        .filter(damage -> damage.getSegmentName().equals(segment.getName()))
                        .map(damage -> new DamagedSegment(manifest.getPartition(), segment, damage)))
                .toList();
    }

    /** Requires the view of a broker or an indexer, which has every manifest. */
    public static List<DamagedSegment> listSegments(ClusterView view) {
        return IntStream.range(0, view.getPartitionCount())
                .mapToObj(view::getManifest)
                .flatMap(manifest -> listSegments(manifest).stream())
                .toList();
    }

    public static List<SegmentObject> listDamagedObjects(PartitionManifest manifest) {
        return listSegments(manifest).stream()
                .flatMap(segment -> segment.listObjects().stream()
                        .filter(object -> segment.isFileDamaged(object.file().getExtension())))
                .toList();
    }

    /** Returns the names of the segments that a live node is about to repair from its cache. */
    public static Set<String> listRepairableNames(ClusterStatus status) {
        return status.getNodesList().stream()
                .filter(ClusterStatus.Node::getIsAlive)
                .flatMap(node -> node.getReport().getRepairableSegmentsList().stream())
                .collect(Collectors.toSet());
    }

    /** Returns the damaged and the intact objects. */
    public List<SegmentObject> listObjects() {
        return SegmentObject.listObjects(partition, List.of(info));
    }

    public boolean isFileDamaged(String extension) {
        String key = SegmentObject.formatKey(info.getName(), extension);
        return damage.getObjectsList().stream()
                .anyMatch(object -> object.getKey().equals(key));
    }

    public boolean isHistory() {
        return info.getExpiresTs() != 0;
    }

    public boolean isLost() {
        return damage.getState() != SegmentDamage.State.REPAIRING;
    }

    /** Returns true if {@link #streamCollections} is empty, without scanning the catalog where possible. */
    public boolean hasOnlyDroppedCollections(ClusterView view) {
        return SegmentCollections.hasIds(info)
                ? SegmentCollections.streamIds(info).allMatch(view::isCollectionDropped)
                : streamCollections(view).findAny().isEmpty();
    }

    /** Returns the live collections that may have an operation in the segment, by name. */
    public Stream<Collection> streamCollections(ClusterView view) {
        return Streams.stream(view.listCollections(""))
                .filter(collection -> mayHaveCollection(collection)
                        && (SegmentCollections.hasIds(info)
                                || Partitioning.hasPartition(collection, partition, view.getPartitionCount())));
    }

    /**
     * Returns the adjacent older segments of which it is unknown whether this one deleted or replaced their documents.
     * There are none while the rows file, which has the ids, is intact.
     */
    public List<SegmentInfo> listUnresolvedSegments(PartitionManifest manifest) {
        if (isHistory() || !isFileDamaged(SegmentObject.ROWS_EXTENSION)) {
            return List.of();
        }
        return manifest.getSegmentsList().stream()
                .filter(older -> older.getExpiresTs() == 0 && older.getThroughTs() <= info.getAfterTs())
                .dropWhile(older -> older.getRowCount() == 0 || !mayShareCollection(older))
                .toList();
    }

    /** @param collection one that spans the partition */
    public boolean mayHaveCollection(Collection collection) {
        return SegmentCollections.hasIds(info)
                ? SegmentCollections.containsId(info, collection.getId())
                : collection.getCreatedTs() <= info.getThroughTs();
    }

    /** A collection that {@code view} lacks counts as older than the segment. */
    public boolean mayHaveCollection(ClusterView view, long collectionId) {
        Collection collection = view.findCollectionById(collectionId);
        return mayHaveCollection(
                collection != null
                        ? collection
                        : Collection.newBuilder().setId(collectionId).build());
    }

    /** Returns false if the snapshot of the segment's collections is the same without it. */
    public boolean affectsSnapshot(long snapshotTs) {
        return snapshotTs > info.getAfterTs() && (!isHistory() || snapshotTs < info.getExpiresTs());
    }

    public boolean mayShareCollection(SegmentInfo other) {
        return !SegmentCollections.hasIds(info)
                || !SegmentCollections.hasIds(other)
                || SegmentCollections.streamIds(other).anyMatch(id -> SegmentCollections.containsId(info, id));
    }
}
