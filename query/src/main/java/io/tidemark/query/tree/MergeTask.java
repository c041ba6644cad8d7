package io.tidemark.query.tree;

import io.tidemark.query.Deadline;
import io.tidemark.query.batch.QueryBatch;
import io.tidemark.query.stream.BatchSink;
import java.util.concurrent.CompletableFuture;

/**
 * One root's batch at a merger.
 *
 * @param canceller completes when the batch is dispatched
 */
record MergeTask(QueryBatch batch, Deadline deadline, BatchSink sink, CompletableFuture<Runnable> canceller) {
    MergeTask(QueryBatch batch, Deadline deadline, BatchSink sink) {
        this(batch, deadline, sink, new CompletableFuture<>());
    }

    void cancelTask() {
        var _ = canceller.thenAccept(Runnable::run);
    }
}
