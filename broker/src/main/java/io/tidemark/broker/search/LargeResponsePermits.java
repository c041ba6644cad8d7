package io.tidemark.broker.search;

import io.tidemark.broker.admission.CollectionSemaphores;
import java.util.concurrent.Semaphore;

/**
 * A broker's few permits for reader responses of any size. A read first waits among those of its own collection, so
 * collections take turns, however many reads each has. Thread-safe.
 */
final class LargeResponsePermits {
    private static final long HEAP_BYTES_PER_PERMIT = 512 << 20;

    private final Semaphore permits;
    private final CollectionSemaphores<Long> collectionPermits;

    LargeResponsePermits(long heapBytes) {
        int permitCount = (int) Math.max(1, heapBytes / HEAP_BYTES_PER_PERMIT);
        permits = new Semaphore(permitCount, /* fair= */ true);
        collectionPermits = new CollectionSemaphores<>(Math.max(1, permitCount - 1));
    }

    Semaphore getSharedPermits() {
        return permits;
    }

    /** A read acquires one of these before a shared one. */
    Semaphore getCollectionPermits(long collectionId) {
        return collectionPermits.getSemaphore(collectionId);
    }
}
