package io.tidemark.broker.admission;

import io.tidemark.api.proto.ReaderResponse;
import java.util.concurrent.TimeUnit;

/** The time that one admitted read has spent in queues. Confined to the read's thread. */
public final class ReadDelays {
    private long collectionNanos;
    private long sharedNanos;

    /** A read waits behind its own collection in one round, in both lanes at once, and for shared threads in every round. */
    public void recordResponse(ReaderResponse response) {
        recordCollectionDelay(TimeUnit.MILLISECONDS.toNanos(response.getQueueDelayMs()));
        sharedNanos += TimeUnit.MILLISECONDS.toNanos(response.getSharedQueueDelayMs());
    }

    /** Records a wait behind other reads of the same collection. */
    public void recordCollectionDelay(long delayNanos) {
        collectionNanos = Math.max(collectionNanos, delayNanos);
    }

    long getCollectionNanos() {
        return collectionNanos;
    }

    long getSharedNanos() {
        return sharedNanos;
    }
}
