package io.tidemark.index.io;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * The process's budget for the loaded blocks of all {@link ResidentFile}s. The threads that load also evict, in two steps. They
 * deactivate the oldest {@link Extent}s. Later, once every {@link ProtectedRead} from before that has ended, they release the
 * blocks that no use has activated again. Only what running reads load or retain can exceed the budget. Thread-safe.
 */
public final class ResidentMemory {
    /** Loads keep one part in this many of the budget free, so that reads rarely wait. */
    private static final int HEADROOM_DIVISOR = 16;

    /** One part in this many of the budget is deactivated ahead of need, which is the time that a block has to be used again. */
    private static final int INACTIVE_DIVISOR = 2;

    private static final Duration POLL_INTERVAL = Duration.ofNanos(200_000);

    private static final AtomicLong RESIDENT_BYTES = new AtomicLong();
    /** The blocks that any renewable read held at its last renewal. */
    private static final AtomicLong RETAINED_BYTES = new AtomicLong();

    private static final LongAdder LOADED_BYTES = new LongAdder();
    private static final LongAdder EVICTED_BYTES = new LongAdder();
    private static final LongAdder CHECKSUMMED_BYTES = new LongAdder();

    /** The lock order is this lock, an extent's monitor, and the monitor of {@link #ACTIVE_EXTENTS}. */
    private static final Lock EVICTION_LOCK = new ReentrantLock();

    @GuardedBy("ACTIVE_EXTENTS")
    private static final SequencedSet<Extent> ACTIVE_EXTENTS = new LinkedHashSet<>();

    @GuardedBy("EVICTION_LOCK")
    private static final Queue<Deactivation> DEACTIVATIONS = new ArrayDeque<>();

    @GuardedBy("EVICTION_LOCK")
    private static long deactivatedBytes;

    /** A node sets its own. The property lets any test run under constant eviction. */
    private static volatile long budgetBytes =
            Long.getLong("tidemark.indexMemoryBytes", Runtime.getRuntime().maxMemory());

    private record Deactivation(Extent extent, long sizeBytes, long epoch) {}

    private ResidentMemory() {}

    public static long getBudgetBytes() {
        return budgetBytes;
    }

    public static void setBudgetBytes(long sizeBytes) {
        budgetBytes = sizeBytes;
    }

    public static long getResidentBytes() {
        return RESIDENT_BYTES.get();
    }

    public static long getLoadedBytes() {
        return LOADED_BYTES.sum();
    }

    /** Excludes the blocks that were freed by closing their file. */
    public static long getEvictedBytes() {
        return EVICTED_BYTES.sum();
    }

    /** Counts the loads, the reads of stored text and the scrubs of open files. */
    public static long getChecksummedBytes() {
        return CHECKSUMMED_BYTES.sum();
    }

    /** Returns the most memory that may hold no block. It is a part of the headroom. */
    static long computeMaxUnusedBytes() {
        return budgetBytes / HEADROOM_DIVISOR / 2;
    }

    static void recordChecksum(long sizeBytes) {
        CHECKSUMMED_BYTES.add(sizeBytes);
    }

    static void recordLoad(long sizeBytes) {
        RESIDENT_BYTES.addAndGet(sizeBytes);
        LOADED_BYTES.add(sizeBytes);
    }

    /** Returns what {@link #tryRecordLoad} would return now. */
    static boolean hasRoom(long sizeBytes, double budgetShare) {
        return RESIDENT_BYTES.get() <= computeLoadLimitBytes(sizeBytes, budgetShare);
    }

    private static long computeLoadLimitBytes(long sizeBytes, double budgetShare) {
        return (long) (budgetShare * computeEvictionThresholdBytes()) - sizeBytes;
    }

    /** As {@link #recordLoad}, but returns false if more than {@code budgetShare} of the budget, less its headroom, would be in use. */
    static boolean tryRecordLoad(long sizeBytes, double budgetShare) {
        long limitBytes = computeLoadLimitBytes(sizeBytes, budgetShare);
        if (RESIDENT_BYTES.getAndUpdate(bytes -> bytes > limitBytes ? bytes : bytes + sizeBytes) > limitBytes) {
            return false;
        }
        LOADED_BYTES.add(sizeBytes);
        return true;
    }

    static void recordEviction(long sizeBytes) {
        RESIDENT_BYTES.addAndGet(-sizeBytes);
        EVICTED_BYTES.add(sizeBytes);
    }

    @VisibleForTesting
    static long getRetainedBytes() {
        return RETAINED_BYTES.get();
    }

    static void addRetainedBytes(long sizeBytes) {
        RETAINED_BYTES.addAndGet(sizeBytes);
    }

    static void addExtent(Extent extent) {
        synchronized (ACTIVE_EXTENTS) {
            ACTIVE_EXTENTS.add(extent);
        }
    }

    static void removeExtent(Extent extent, long loadedBytes) {
        RESIDENT_BYTES.addAndGet(-loadedBytes);
        synchronized (ACTIVE_EXTENTS) {
            ACTIVE_EXTENTS.remove(extent);
        }
    }

    private static @Nullable Extent pollOldestExtent() {
        synchronized (ACTIVE_EXTENTS) {
            return ACTIVE_EXTENTS.isEmpty() ? null : ACTIVE_EXTENTS.removeFirst();
        }
    }

    /** Evicts any excess over the budget, and waits for the running reads if they prevent that. The caller must be in none. */
    public static void enforceBudget() {
        // The second round evicts the blocks that were activated again while their extents awaited the first.
        for (int round = 0; round < 2 && exceedsBudget(); round++) {
            evictBlocks();
            long epoch = ProtectedRead.advanceEpoch();
            while (exceedsBudget() && ProtectedRead.hasReadBefore(epoch)) {
                Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
            }
            evictBlocks();
        }
    }

    /** Waiting cannot free the blocks that renewable reads retain, so they do not count. */
    private static boolean exceedsBudget() {
        return RESIDENT_BYTES.get() - RETAINED_BYTES.get() > budgetBytes;
    }

    /** Call it before a load, without an extent's monitor. It waits for no read. */
    static void restoreHeadroom() {
        if (computeExcessBytes() > 0 && EVICTION_LOCK.tryLock()) {
            try {
                evictBlocks();
            } finally {
                EVICTION_LOCK.unlock();
            }
        }
    }

    private static long computeExcessBytes() {
        return RESIDENT_BYTES.get() - computeEvictionThresholdBytes();
    }

    private static long computeEvictionThresholdBytes() {
        return budgetBytes - budgetBytes / HEADROOM_DIVISOR;
    }

    /** Evicts at most the excess at its start, so that the loads of other threads cannot prolong it. */
    private static void evictBlocks() {
        EVICTION_LOCK.lock();
        try {
            for (long remainingBytes = computeExcessBytes(); remainingBytes > 0; ) {
                deactivateExtents(remainingBytes + budgetBytes / INACTIVE_DIVISOR);
                Deactivation oldest = DEACTIVATIONS.peek();
                if (oldest == null || ProtectedRead.hasReadBefore(oldest.epoch())) {
                    return;
                }
                deactivatedBytes -= DEACTIVATIONS.remove().sizeBytes();
                remainingBytes -= oldest.extent().releaseInactiveBlocks();
            }
        } finally {
            EVICTION_LOCK.unlock();
        }
    }

    @GuardedBy("EVICTION_LOCK")
    private static void deactivateExtents(long targetBytes) {
        while (deactivatedBytes < targetBytes) {
            Extent extent = pollOldestExtent();
            if (extent == null) {
                return;
            }
            long sizeBytes = extent.deactivateBlocks();
            deactivatedBytes += sizeBytes;
            DEACTIVATIONS.add(new Deactivation(extent, sizeBytes, ProtectedRead.advanceEpoch()));
        }
    }
}
