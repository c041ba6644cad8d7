package io.tidemark.log;

import com.google.common.util.concurrent.Striped;
import java.io.IOException;
import java.lang.ref.SoftReference;
import java.util.LinkedHashMap;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;

/** The recently read entries of one shard, so that all subscribers share one read and one scan of each. Thread-safe. */
final class EntryCache {
    private static final long MIN_CAPACITY_BYTES = 8 << 20;
    /** More subscribers are spread over a longer part of the log. */
    private static final long CAPACITY_BYTES_PER_SUBSCRIBER = 4 << 20;

    private static final long MAX_CAPACITY_BYTES = Runtime.getRuntime().maxMemory() / 16;
    private static final int LOAD_LOCK_COUNT = 64;

    interface Loader {
        IndexedRecords loadRecords(long index) throws IOException;
    }

    private final Loader loader;
    /** Held during a load, so that subscribers that miss the same entry load it once. */
    private final Striped<Lock> loadLocks = Striped.lock(LOAD_LOCK_COUNT);
    // Guarded by this. Least recently used first.
    private final LinkedHashMap<Long, IndexedRecords> recordsByIndex = new LinkedHashMap<>(16, 0.75f, true);
    /** The last entry that exceeds the capacity. Its subscribers share it, but each shard cannot keep one on the heap. */
    private SoftReference<@Nullable IndexedRecords> oversizedRecords = new SoftReference<>(null);

    private long oversizedIndex = -1;
    private long retainedBytes;
    private long capacityBytes = MIN_CAPACITY_BYTES;

    EntryCache(Loader loader) {
        this.loader = loader;
    }

    synchronized void setSubscriberCount(int subscriberCount) {
        capacityBytes = Math.max(
                MIN_CAPACITY_BYTES, Math.min(MAX_CAPACITY_BYTES, subscriberCount * CAPACITY_BYTES_PER_SUBSCRIBER));
    }

    /** May block on the disk. */
    IndexedRecords getRecords(long index) throws IOException {
        IndexedRecords records = findRecords(index);
        if (records != null) {
            return records;
        }
        Lock lock = loadLocks.get(index);
        lock.lock();
        try {
            records = findRecords(index);
            if (records == null) {
                records = loader.loadRecords(index);
                addRecords(index, records);
            }
            return records;
        } finally {
            lock.unlock();
        }
    }

    synchronized @Nullable IndexedRecords findRecords(long index) {
        return index == oversizedIndex ? oversizedRecords.get() : recordsByIndex.get(index);
    }

    private synchronized void addRecords(long index, IndexedRecords records) {
        if (records.getRetainedBytes() > capacityBytes) {
            oversizedIndex = index;
            oversizedRecords = new SoftReference<>(records);
            return;
        }
        if (index == oversizedIndex) {
            oversizedIndex = -1;
        }
        while (!recordsByIndex.isEmpty() && retainedBytes + records.getRetainedBytes() > capacityBytes) {
            retainedBytes -= recordsByIndex.pollFirstEntry().getValue().getRetainedBytes();
        }
        recordsByIndex.put(index, records);
        retainedBytes += records.getRetainedBytes();
    }
}
