package io.tidemark.query.stream;

import io.tidemark.api.proto.BatchResponse;
import io.tidemark.query.batch.QueryBatch;
import java.util.function.Consumer;

/** A reader or a merger, as its caller sees it. Thread-safe. */
public interface BatchTarget {
    /**
     * Queues {@code batch} until the next flush. A broken stream fails its queries as {@code unavailable}.
     *
     * @return cancels the batch
     */
    Runnable queueBatch(QueryBatch batch, int timeoutMs, Consumer<BatchResponse> listener);

    /** Sends the queued batches in one message. */
    void flushBatches();
}
