package io.tidemark.reader.replica;

import com.google.common.collect.Streams;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.Partitioning;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.CollectionLag;
import io.tidemark.api.proto.PartitionManifest;
import java.util.List;

/**
 * Keeps a replica from serving or changing a bulk-loaded collection before it has installed the collection's segment. No
 * other manifest changes a document, so a replica may install those late. Thread-safe.
 */
final class LoadFence {
    private final int partition;
    private final ClusterView view;

    /** The {@code load_ts} of the installed manifest. */
    private volatile long installedLoadTs;

    /** The replica's next log record needs the loads through this timestamp. */
    private volatile long requiredLoadTs;

    LoadFence(int partition, ClusterView view) {
        this.partition = partition;
        this.view = view;
    }

    void recordInstallation(PartitionManifest manifest) {
        installedLoadTs = manifest.getLoadTs();
    }

    boolean isLoadPending() {
        return view.getManifest(partition).getLoadTs() > installedLoadTs;
    }

    /** Returns the newest snapshot that the installed manifest can serve of a collection that spans the partition. */
    long getAppliedTsLimit(long collectionId) {
        Collection collection = view.findCollectionById(collectionId);
        return collection != null && collection.getLoadedTs() > installedLoadTs
                ? collection.getLoadedTs() - 1
                : Long.MAX_VALUE;
    }

    /** Returns false, and sets {@link #isLogBlocked}, if a mutation would be resolved without its collection's loaded rows. */
    boolean admitMutations(List<Mutation> mutations) {
        long checkedId = 0;
        for (Mutation mutation : mutations) {
            if (mutation.collectionId() != checkedId) {
                checkedId = mutation.collectionId();
                long limitTs = getAppliedTsLimit(checkedId);
                if (limitTs != Long.MAX_VALUE) {
                    requiredLoadTs = limitTs + 1;
                    return false;
                }
            }
        }
        return true;
    }

    boolean isLogBlocked() {
        return requiredLoadTs > installedLoadTs;
    }

    /** Returns an element for each collection whose segment is not installed. */
    List<CollectionLag> listLags() {
        if (!isLoadPending()) {
            return List.of();
        }
        return Streams.stream(view.listCollections(""))
                .filter(collection -> collection.getLoadedTs() > installedLoadTs
                        && Partitioning.hasPartition(collection, partition, view.getPartitionCount()))
                .map(collection -> CollectionLag.newBuilder()
                        .setPartition(partition)
                        .setCollectionId(collection.getId())
                        .setAppliedTs(collection.getLoadedTs() - 1)
                        .build())
                .toList();
    }

    /** Returns a timestamp through which the replica has the segments of all loads. */
    long getInstalledThroughTs() {
        // Read first, so that the view has every load through it.
        long latestTs = view.getLatestCut().getTs();
        return listLags().stream().mapToLong(CollectionLag::getAppliedTs).reduce(latestTs, Math::min);
    }
}
