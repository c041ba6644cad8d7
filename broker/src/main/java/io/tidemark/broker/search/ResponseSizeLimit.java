package io.tidemark.broker.search;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.query.Deadline;
import java.time.Duration;
import java.util.concurrent.Semaphore;

/**
 * Bounds the responses that readers send to one read. Their size is unknown beforehand, and a document's attributes or a
 * search's facets can take tens of megabytes. A reader refuses such a call, and the read repeats it with one of the broker's
 * few permits for large responses. Confined to the read's thread.
 */
final class ResponseSizeLimit {
    /** A search with facets has reserved this much, and a scan enough for a document with the longest text. */
    static final int DEFAULT_BYTES = 3 << 19;

    /** Lower, because a fetch holds its response while it waits for the memory to retain it. */
    private static final int FETCH_BYTES = 128 << 10;

    private final Semaphore sharedPermits;
    private final Semaphore collectionPermits;
    private boolean hasSharedPermit;
    private boolean hasCollectionPermit;

    ResponseSizeLimit(LargeResponsePermits permits, long collectionId) {
        sharedPermits = permits.getSharedPermits();
        collectionPermits = permits.getCollectionPermits(collectionId);
    }

    static ReaderRequest applyLimit(ReaderRequest.Builder request) {
        int maxBytes = request.hasFetch()
                ? FETCH_BYTES + 2 * request.getFetch().getMaxBytes()
                : DEFAULT_BYTES + request.getScan().getMaxBytes();
        return request.setMaxResponseBytes(maxBytes).build();
    }

    boolean hasPermit() {
        return hasSharedPermit;
    }

    /** Returns true if a read waits for a shared permit. */
    boolean hasWaiters() {
        return sharedPermits.hasQueuedThreads();
    }

    /** Waits for a permit, or throws {@code overloaded} at the deadline. */
    void removeLimit(Deadline deadline) {
        hasCollectionPermit = hasCollectionPermit || tryAcquire(collectionPermits, deadline);
        hasSharedPermit = hasSharedPermit || (hasCollectionPermit && tryAcquire(sharedPermits, deadline));
        if (!hasSharedPermit) {
            throw new TidemarkException(
                    ErrorCode.OVERLOADED,
                    "Other reads of large documents or facets held this broker's memory for timeout_ms "
                            + deadline.timeoutMs() + "; retry, or send fewer at a time");
        }
    }

    private static boolean tryAcquire(Semaphore semaphore, Deadline deadline) {
        return Uninterruptibles.tryAcquireUninterruptibly(semaphore, Duration.ofNanos(deadline.getRemainingNanos()));
    }

    /** Gives other collections a turn. The collection's later reads keep waiting, or none would finish all of its rounds. */
    void restoreLimit() {
        if (hasSharedPermit) {
            hasSharedPermit = false;
            sharedPermits.release();
        }
    }

    void releasePermits() {
        restoreLimit();
        if (hasCollectionPermit) {
            hasCollectionPermit = false;
            collectionPermits.release();
        }
    }
}
