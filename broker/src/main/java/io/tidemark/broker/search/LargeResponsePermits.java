package io.tidemark.broker.search;

import com.google.common.util.concurrent.Striped;
import java.util.concurrent.Semaphore;

/**
 * A broker's few permits for reader responses of any size. A read first waits among those of its own collection, so
 * collections take turns, however many reads each has. Thread-safe.
 */
final class LargeResponsePermits {
    private static final long HEAP_BYTES_PER_PERMIT = 512 << 20;

    private final Semaphore permits;
    private final Striped<Semaphore> collectionPermits;

    LargeResponsePermits(long heapBytes) {
        int permitCount = (int) Math.max(1, heapBytes / HEAP_BYTES_PER_PERMIT);
        permits = new Semaphore(permitCount, /* fair= */ true);
        collectionPermits = Striped.custom(1_024, () -> new Semaphore(Math.max(1, permitCount - 1), /* fair= */ true));
    }

    Semaphore getSharedPermits() {
        return permits;
    }

    /** A read acquires one of these before a shared one. */
    Semaphore getCollectionPermits(long collectionId) {
        return collectionPermits.get(collectionId);
    }
}
