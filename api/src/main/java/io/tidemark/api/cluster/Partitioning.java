package io.tidemark.api.cluster;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Collection;

/** Maps documents to partitions. Stored data depends on this mapping, so it never changes. */
public final class Partitioning {
    private Partitioning() {}

    public static int getPartition(Collection collection, ByteString id, int clusterPartitionCount) {
        int hash = Hashing.murmur3_32_fixed().hashBytes(id.toByteArray()).asInt();
        return getPartitionAt(collection, Math.floorMod(hash, collection.getPartitionCount()), clusterPartitionCount);
    }

    public static int[] listPartitions(Collection collection, int clusterPartitionCount) {
        int[] partitions = new int[collection.getPartitionCount()];
        for (int offset = 0; offset < partitions.length; offset++) {
            partitions[offset] = getPartitionAt(collection, offset, clusterPartitionCount);
        }
        return partitions;
    }

    public static boolean hasPartition(Collection collection, int partition, int clusterPartitionCount) {
        return getOffset(collection, partition, clusterPartitionCount) < collection.getPartitionCount()
                && partition < getModulus(collection, clusterPartitionCount);
    }

    /** Returns the index of one of the collection's partitions in {@link #listPartitions}. */
    public static int getOffset(Collection collection, int partition, int clusterPartitionCount) {
        return Math.floorMod(partition - collection.getFirstPartition(), getModulus(collection, clusterPartitionCount));
    }

    /** Returns {@code collection} with partitions that stay the same when {@code clusterPartitionCount} rises. */
    public static Collection recordWrap(Collection collection, int clusterPartitionCount) {
        boolean wraps = collection.getFirstPartition() + collection.getPartitionCount() > clusterPartitionCount;
        return wraps
                ? collection.toBuilder()
                        .setWrapPartitionCount(getModulus(collection, clusterPartitionCount))
                        .build()
                : collection;
    }

    public static int getPartitionAt(Collection collection, int offset, int clusterPartitionCount) {
        return (collection.getFirstPartition() + offset) % getModulus(collection, clusterPartitionCount);
    }

    private static int getModulus(Collection collection, int clusterPartitionCount) {
        return collection.getWrapPartitionCount() == 0 ? clusterPartitionCount : collection.getWrapPartitionCount();
    }
}
