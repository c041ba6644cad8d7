package io.tidemark.reader.rpc;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.Limits;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.ReaderResponse;
import java.util.concurrent.TimeUnit;

/** One request from its arrival to its response. */
public final class Call {
    private final ReaderRequest request;
    private final ResponseSink sink;
    private final long arrivalNanos;
    private volatile boolean isCancelled;

    public Call(ReaderRequest request, ResponseSink sink, long arrivalNanos) {
        this.request = request;
        this.sink = sink;
        this.arrivalNanos = arrivalNanos;
    }

    public ReaderRequest getRequest() {
        return request;
    }

    public ResponseSink getSink() {
        return sink;
    }

    public long getTimeoutNanos() {
        return TimeUnit.MILLISECONDS.toNanos(Math.clamp(request.getTimeoutMs(), 1, Limits.MAX_TIMEOUT_MS));
    }

    public boolean isExpired(long nowNanos) {
        return nowNanos - arrivalNanos > getTimeoutNanos();
    }

    public void cancel() {
        isCancelled = true;
    }

    public boolean isCancelled() {
        return isCancelled;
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

    /** Buffers the response until the sink's next flush. */
    public void complete(ReaderResponse.Builder response) {
        sink.addResponse(response.setCallId(request.getCallId()).build());
    }

    /** Sends the failure immediately, so that the broker can use another replica. */
    public void fail(ErrorCode code, String message) {
        complete(ReaderResponse.newBuilder().setFailure(new TidemarkException(code, message).toFailure()));
        sink.flushResponses();
    }
}
