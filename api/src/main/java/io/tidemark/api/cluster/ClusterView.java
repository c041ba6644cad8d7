package io.tidemark.api.cluster;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Assignment;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.Cut;
import io.tidemark.api.proto.DiskShortage;
import io.tidemark.api.proto.EpochHistory;
import io.tidemark.api.proto.ErasurePlan;
import io.tidemark.api.proto.HistoryPosition;
import io.tidemark.api.proto.LogShard;
import io.tidemark.api.proto.ObjectStoreBinding;
import io.tidemark.api.proto.PartitionManifest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A live local copy of the controller's committed state. No method blocks. A method that is called after {@link
 * #getLatestCut()} reflects at least that cut.
 */
public interface ClusterView {
    Cut getLatestCut();

    int getPartitionCount();

    /** Returns a random secret that is fixed when the cluster is created. */
    ByteString getCursorKey();

    @Nullable
    Collection findCollection(String name);

    default @Nullable Collection findCollectionById(long collectionId) {
        return Iterables.tryFind(listCollections(""), collection -> collection.getId() == collectionId)
                .orNull();
    }

    /** Returns the live collections, hidden ones too, whose names follow {@code afterName}, by name. All are of one cut. */
    Iterable<Collection> listCollections(String afterName);

    /** Returns the {@code created_ts} of the latest bulk load that this view has seen in progress, or 0. */
    default long getLoadCreatedTs() {
        return 0;
    }

    /** Returns true only if the collection was created and then dropped. */
    boolean isCollectionDropped(long collectionId);

    /** Returns the timestamp of a drop, or 0 if there was none within the log retention. */
    long getDroppedTs(long collectionId);

    /** Returns true if the drop that {@link #getDroppedTs} has returned was the publication of another collection under its name. */
    default boolean isCollectionReplaced(long collectionId) {
        return false;
    }

    /** Returns when the collection was published within the log retention, ascending. It may be dropped by now. */
    default List<Long> listPublishedTimestamps(long collectionId) {
        return List.of();
    }

    /** On a node that is neither a broker nor an indexer, only the manifests of assigned partitions are current. */
    PartitionManifest getManifest(int partition);

    /** Returns false only if no manifest has a damage record. */
    default boolean mayHaveDamage() {
        return true;
    }

    /** Returns the oldest readable snapshot. A version whose end timestamp is at or below it may be discarded. */
    long getGcHorizonTs();

    /** Returns the timestamp through which the log and its cuts may be gone; 0 until the first record is truncated. */
    long getLogTruncatedTs();

    /** Returns an empty list until three log nodes have registered. */
    List<LogShard> getLogShards();

    /** Returns the same list instance until the placement changes. */
    List<Assignment> getAssignments();

    boolean isIndexingPaused();

    ErasurePlan getErasurePlan();

    default ObjectStoreBinding getObjectStore() {
        return ObjectStoreBinding.getDefaultInstance();
    }

    default EpochHistory getEpochHistory() {
        return EpochHistory.getDefaultInstance();
    }

    /** Returns the latest cut with a record, or with the creation or drop of a collection. */
    default HistoryPosition getLastWrite() {
        return HistoryPosition.getDefaultInstance();
    }

    /** Returns the name of a node that has seen a write which the controllers lack, or an empty string. */
    default String getRollbackReporter() {
        return "";
    }

    /** Returns true if writes must stop, because the controllers have no memory for the metadata of a longer log. */
    default boolean isControllerMemoryLow() {
        return false;
    }

    /** Returns the low disks that stop writes, as of the latest heartbeats. */
    default List<DiskShortage> getDiskShortages() {
        return List.of();
    }
}
