package io.tidemark.log;

import java.util.concurrent.atomic.AtomicLong;

/** Counts the bytes that all streams of one process have received ahead of their consumers. Thread-safe. */
final class PrefetchBudget {
    /** Always allowed, so that a blocked consumer does not end the streams of one that is current. */
    private static final long MIN_STREAM_BYTES = 256 << 10;

    private final long capacityBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    PrefetchBudget(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** A negative {@code byteCount} releases memory. */
    void addBytes(long byteCount) {
        usedBytes.addAndGet(byteCount);
    }

    long getUsedBytes() {
        return usedBytes.get();
    }

    /** Returns true if a stream that holds {@code streamBytes} of the used bytes must receive no more. */
    boolean isExceededBy(long streamBytes) {
        return streamBytes > MIN_STREAM_BYTES && getUsedBytes() > capacityBytes;
    }
}
