package io.tidemark.query.stream;

import com.google.protobuf.ByteString;
import io.tidemark.api.Limits;
import io.tidemark.api.proto.BatchRequest;
import io.tidemark.api.proto.BatchResponse;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.query.Deadline;
import io.tidemark.query.batch.QueryBatch;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A batch that a reader or a merger has received. Thread-safe. */
public final class InboundBatch implements BatchSink {
    private final InboundStream stream;
    private final long batchId;
    private final QueryBatch batch;
    private final Deadline deadline;
    private final CompletableFuture<Boolean> cancellation = new CompletableFuture<>();

    // Guarded by the stream.
    int pendingQueryCount;
    BatchResponse.@Nullable Builder unsentResponse;

    InboundBatch(InboundStream stream, BatchRequest request, long arrivalNanos) {
        this.stream = stream;
        batchId = request.getBatchId();
        batch = QueryBatch.fromRequest(request);
        deadline = new Deadline(arrivalNanos, Math.clamp(request.getTimeoutMs(), 1, Limits.MAX_TIMEOUT_MS));
        pendingQueryCount = batch.queryCount();
    }

    public QueryBatch getBatch() {
        return batch;
    }

    public Deadline getDeadline() {
        return deadline;
    }

    public boolean isCancelled() {
        return cancellation.isDone();
    }

    public void addCancellationListener(Runnable listener) {
        var _ = cancellation.thenRun(listener);
    }

    /** Returns true if so many response bytes are unsent that no further query of this batch may run. */
    public boolean isCongested() {
        return stream.isCongested(batch.scope().collectionId());
    }

    @Override
    public void addResult(int queryIndex, ReaderResponse result) {
        stream.addResult(this, queryIndex, result);
    }

    @Override
    public void reportMissingPartitions(ByteString partitions) {
        stream.reportMissingPartitions(this, partitions);
    }

    @Override
    public void runAfterDelivery(Runnable task) {
        stream.runAfterDelivery(task);
    }

    @Override
    public void flushResults() {
        stream.flushMessages();
    }

    long getBatchId() {
        return batchId;
    }

    void markCancelled() {
        cancellation.complete(true);
    }
}
