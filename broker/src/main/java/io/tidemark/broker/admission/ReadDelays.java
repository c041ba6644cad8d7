package io.tidemark.broker.admission;

import io.tidemark.api.proto.ReaderResponse;
import java.util.concurrent.TimeUnit;

/** The time that one admitted read has spent in queues. Confined to the read's thread. */
public final class ReadDelays {
    private long collectionNanos;
    private long sharedNanos;
    private long schedulingNanos;

    /** The lanes run in parallel, so the longest wait counts. */
    public void recordResponse(ReaderResponse response) {
        recordCollectionDelay(TimeUnit.MILLISECONDS.toNanos(response.getQueueDelayMs()));
        sharedNanos = Math.max(sharedNanos, TimeUnit.MILLISECONDS.toNanos(response.getSharedQueueDelayMs()));
    }

    /** Records a wait behind other reads of the same collection. */
    public void recordCollectionDelay(long delayNanos) {
        collectionNanos = Math.max(collectionNanos, delayNanos);
    }

    /** Records the time from a result's arrival until the read's thread ran, which shows that this broker lacks CPU. */
    public void addSchedulingDelay(long delayNanos) {
        schedulingNanos += delayNanos;
    }

    long getCollectionNanos() {
        return collectionNanos;
    }

    long getSharedNanos() {
        return sharedNanos;
    }

    long getSchedulingNanos() {
        return schedulingNanos;
    }
}
