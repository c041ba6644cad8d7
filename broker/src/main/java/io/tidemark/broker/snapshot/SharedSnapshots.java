package io.tidemark.broker.snapshot;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.Lane;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongSupplier;

/** Lets the reads of a wide collection that arrive together share a snapshot, and so a batch. Thread-safe. */
final class SharedSnapshots {
    /** With fewer partitions, selection is cheap, and reads that arrive together get the same snapshot anyway. */
    private static final int MIN_PARTITION_COUNT = 16;

    private static final Duration SHARING_DURATION = Duration.ofMillis(10);

    private record Key(long collectionId, List<Lane> lanes) {}

    private final Cache<Key, Long> snapshots =
            CacheBuilder.newBuilder().expireAfterWrite(SHARING_DURATION).build();

    /** Returns a recent result of {@code selector} that is at or above {@code floorTs}, or else a new one. */
    long selectSnapshot(
            Collection collection, List<Lane> lanes, BitSet partitions, long floorTs, LongSupplier selector) {
        if (collection.getPartitionCount() < MIN_PARTITION_COUNT
                || partitions.cardinality() < collection.getPartitionCount()) {
            return selector.getAsLong();
        }
        Key key = new Key(collection.getId(), lanes);
        Long sharedTs = snapshots.getIfPresent(key);
        if (sharedTs != null) {
            return sharedTs >= floorTs ? sharedTs : selector.getAsLong();
        }
        long snapshotTs = selector.getAsLong();
        snapshots.put(key, snapshotTs);
        return snapshotTs;
    }
}
