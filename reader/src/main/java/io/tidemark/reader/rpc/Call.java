package io.tidemark.reader.rpc;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.Demand;
import io.tidemark.api.proto.ReaderLoad;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.query.Deadline;
import io.tidemark.query.batch.BatchScope;
import io.tidemark.query.merge.ResultMerger;

/** One query of a batch, from its arrival to its response. One thread at a time uses it. */
public final class Call {
    private final BatchScope scope;
    private final ReaderRequest request;
    private final Deadline deadline;
    private final ResponseSink sink;
    private final ReaderLoad.Builder load = ReaderLoad.newBuilder();
    private long enqueueNanos;
    private long startNanos;
    private int batchSize;
    private boolean isComplete;

    public Call(BatchScope scope, ReaderRequest request, Deadline deadline, ResponseSink sink) {
        this.scope = scope;
        this.request = request;
        this.deadline = deadline;
        this.sink = sink;
    }

    public BatchScope getScope() {
        return scope;
    }

    public ReaderRequest getRequest() {
        return request;
    }

    public Deadline getDeadline() {
        return deadline;
    }

    public ResponseSink getSink() {
        return sink;
    }

    public void recordEnqueue(long nowNanos) {
        enqueueNanos = nowNanos;
    }

    /** The response then carries a {@link ReaderLoad}. */
    public void recordStart(int batchSize, Demand demand, long nowNanos) {
        this.batchSize = batchSize;
        startNanos = nowNanos;
        load.setQueueSeconds((nowNanos - enqueueNanos) / 1e9f).setDemand(demand);
    }

    public boolean isExpired(long nowNanos) {
        return nowNanos - deadline.getExpiryNanos() > 0;
    }

    public boolean isCancelled() {
        return sink.isCancelled();
    }

    public boolean isAbandoned() {
        return isCancelled() || isExpired(System.nanoTime());
    }

    /** Returns the fraction of the query's partitions that this call has. */
    public double getPartitionShare() {
        return request.getPartitionCount() == 0
                ? 1
                : (double) scope.partitions().cardinality() / request.getPartitionCount();
    }

    /** Throws {@code payload_too_large} if the broker has no memory for a response of {@code sizeBytes}. */
    public void checkResponseSize(long sizeBytes) {
        int maxBytes = request.getMaxResponseBytes();
        if (maxBytes > 0 && sizeBytes > maxBytes) {
            throw new TidemarkException(
                    ErrorCode.PAYLOAD_TOO_LARGE,
                    "The response has " + sizeBytes + " bytes, but max_response_bytes is " + maxBytes);
        }
    }

    /** Buffers the response until the sink's next flush, unless the call already has one. */
    public void complete(ReaderResponse response) {
        if (!isComplete) {
            isComplete = true;
            sink.addResponse(
                    batchSize == 0
                            ? response
                            : response.toBuilder().setLoad(measureLoad()).build());
        }
    }

    private ReaderLoad.Builder measureLoad() {
        return load.setReaderCount(1)
                .setBatchSeconds((System.nanoTime() - startNanos) / 1e9f * (batchSize - 1) / batchSize);
    }

    /** Sends the failure immediately, so that the broker can use another replica. */
    public void fail(ErrorCode code, String message) {
        complete(ResultMerger.createFailure(new TidemarkException(code, message)));
        sink.flushResponses();
    }
}
