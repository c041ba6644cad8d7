package io.tidemark.broker.fanout;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.tidemark.broker.fanout.ReplicaChooser.Target;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Splits a vector call over millions of rows by partition, because a reader runs each batch on one thread, and a
 * batch takes as long as all of its searches together. See {@code journal/reader-scheduling.md}.
 */
final class TargetSplitter {
    private static final long MIN_SLICE_ROW_COUNT = 1 << 20;
    private static final int MAX_SLICE_COUNT = 8;
    private static final int MAX_COLLECTION_COUNT = 10_000;

    /** By collection id. A collection that is too small to split has no entry. */
    private final Cache<Long, Integer> slicePartitionCounts =
            CacheBuilder.newBuilder().maximumSize(MAX_COLLECTION_COUNT).build();

    void recordSize(long collectionId, long rowCount, int partitionCount) {
        if (rowCount >= 2 * MIN_SLICE_ROW_COUNT) {
            slicePartitionCounts.put(collectionId, (int) Math.ceilDiv(MIN_SLICE_ROW_COUNT * partitionCount, rowCount));
        } else if (slicePartitionCounts.getIfPresent(collectionId) != null) {
            slicePartitionCounts.invalidate(collectionId);
        }
    }

    List<Target> splitTargets(long collectionId, List<Target> targets) {
        Integer minSliceSize = slicePartitionCounts.getIfPresent(collectionId);
        if (minSliceSize == null) {
            return targets;
        }
        List<Target> slices = new ArrayList<>();
        for (Target target : targets) {
            int[] partitions = target.partitions().stream().toArray();
            int sliceSize = Math.max(minSliceSize, Math.ceilDiv(partitions.length, MAX_SLICE_COUNT));
            for (int i = 0; i < partitions.length; i++) {
                if (i % sliceSize == 0) {
                    slices.add(new Target(target.reader(), new BitSet()));
                }
                slices.getLast().partitions().set(partitions[i]);
            }
        }
        return slices;
    }
}
