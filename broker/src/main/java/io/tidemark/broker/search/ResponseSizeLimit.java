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
    /** A search consumes its responses at once, and a scan has reserved memory for a document with the longest text. */
    private static final int DEFAULT_BYTES = 3 << 19;

    /** Lower, because a fetch holds its response while it waits for the memory to retain it. */
    private static final int FETCH_BYTES = 128 << 10;

    private static final long HEAP_BYTES_PER_PERMIT = 512 << 20;

    private final Semaphore permits;
    private boolean hasPermit;

    ResponseSizeLimit(Semaphore permits) {
        this.permits = permits;
    }

    /** Returns the permits that the reads of one broker share. */
    static Semaphore createPermits() {
        return new Semaphore((int) Math.max(1, Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_PERMIT), true);
    }

    static ReaderRequest applyLimit(ReaderRequest.Builder request) {
        int maxBytes = request.hasFetch()
                ? FETCH_BYTES + 2 * request.getFetch().getMaxBytes()
                : DEFAULT_BYTES + request.getScan().getMaxBytes();
        return request.setMaxResponseBytes(maxBytes).build();
    }

    /** Waits for a permit, or throws {@code overloaded} at the deadline. */
    void removeLimit(Deadline deadline) {
        hasPermit = hasPermit
                || Uninterruptibles.tryAcquireUninterruptibly(permits, Duration.ofNanos(deadline.getRemainingNanos()));
        if (!hasPermit) {
            throw new TidemarkException(
                    ErrorCode.OVERLOADED,
                    "Other reads of large documents or facets held this broker's memory for timeout_ms "
                            + deadline.timeoutMs() + "; retry, or send fewer at a time");
        }
    }

    void restoreLimit() {
        if (hasPermit) {
            hasPermit = false;
            permits.release();
        }
    }
}
