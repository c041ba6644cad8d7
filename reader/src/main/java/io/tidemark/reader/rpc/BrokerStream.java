package io.tidemark.reader.rpc;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.tidemark.api.proto.ReaderProgress;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.ReaderRequestBatch;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.api.proto.ReaderResponseBatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One broker's stream. Output accumulates while the transport is not ready or another thread is sending, and leaves as
 * one message. The latest progress joins it, and no request is read while output is congested.
 */
final class BrokerStream implements StreamObserver<ReaderRequestBatch>, ResponseSink {
    private static final int TRANSPORT_BUFFER_BYTES = 1 << 20;
    private static final int MAX_BUFFERED_BYTES = 16 << 20;

    /** A collection with less buffered is not refused because others have filled the buffer with large responses. */
    private static final int COLLECTION_SHARE_BYTES = 1 << 20;

    private static final int REQUEST_WINDOW = 64;

    private final ServerCallStreamObserver<ReaderResponseBatch> output;
    private final Consumer<List<Call>> callConsumer;
    private final Consumer<BrokerStream> closeListener;
    private final Map<Long, Call> calls = new ConcurrentHashMap<>();
    private volatile boolean isCongested;

    @GuardedBy("this")
    private ReaderResponseBatch.@Nullable Builder pendingBatch;

    @GuardedBy("this")
    private final ProgressPacer pacer = new ProgressPacer(System.nanoTime());

    @GuardedBy("this")
    private long bufferedBytes;

    @GuardedBy("this")
    private final Map<Long, Long> bufferedBytesByCollection = new HashMap<>();

    @GuardedBy("this")
    private boolean isSending;

    @GuardedBy("this")
    private boolean isClosed;

    // Confined to the transport's callbacks, which are serialized.
    private int consumedMessageCount;

    BrokerStream(
            ServerCallStreamObserver<ReaderResponseBatch> output,
            Consumer<List<Call>> callConsumer,
            Consumer<BrokerStream> closeListener) {
        this.output = output;
        this.callConsumer = callConsumer;
        this.closeListener = closeListener;
    }

    void start() {
        output.setOnReadyThreshold(TRANSPORT_BUFFER_BYTES);
        output.disableAutoRequest();
        output.setOnCancelHandler(this::close);
        output.setOnReadyHandler(() -> {
            flushResponses();
            requestMessages();
        });
        output.request(REQUEST_WINDOW);
    }

    @Override
    public void onNext(ReaderRequestBatch batch) {
        long nowNanos = System.nanoTime();
        List<Call> newCalls = new ArrayList<>(batch.getRequestsCount());
        for (ReaderRequest request : batch.getRequestsList()) {
            Call call = new Call(request, this, nowNanos);
            calls.put(request.getCallId(), call);
            newCalls.add(call);
        }
        for (long callId : batch.getCancelledCallIdsList()) {
            Call call = calls.remove(callId);
            if (call != null) {
                call.cancel();
            }
        }
        callConsumer.accept(newCalls);
        synchronized (this) {
            pacer.setDemand(batch.getProgressIntervalMs(), batch.getAwaitedTs());
        }
        if (batch.getAwaitedTs() > 0) {
            sendDueProgress();
        }
        consumedMessageCount++;
        requestMessages();
    }

    private void requestMessages() {
        if (consumedMessageCount >= REQUEST_WINDOW / 2 && output.isReady()) {
            int messageCount = consumedMessageCount;
            consumedMessageCount = 0;
            output.request(messageCount);
        }
    }

    @Override
    public void onError(Throwable failure) {
        close();
    }

    @Override
    public void onCompleted() {
        if (close()) {
            output.onCompleted();
        }
    }

    /** Returns true if the caller must complete the output; otherwise the thread that is sending does. */
    private boolean close() {
        closeListener.accept(this);
        calls.values().forEach(Call::cancel);
        synchronized (this) {
            isClosed = true;
            pendingBatch = null;
            return !isSending;
        }
    }

    @Override
    public void addResponse(ReaderResponse response) {
        Call call = calls.remove(response.getCallId());
        if (call == null) {
            return;
        }
        int sizeBytes = response.getSerializedSize();
        synchronized (this) {
            getPendingBatch().addResponses(response);
            bufferedBytes += sizeBytes;
            bufferedBytesByCollection.merge(call.getRequest().getCollectionId(), (long) sizeBytes, Long::sum);
            isCongested = bufferedBytes > MAX_BUFFERED_BYTES;
        }
    }

    synchronized void setProgress(ReaderProgress progress) {
        pacer.setProgress(progress);
    }

    void sendDueProgress() {
        synchronized (this) {
            if (!pacer.isMessageDue(System.nanoTime())) {
                return;
            }
            var _ = getPendingBatch();
        }
        flushResponses();
    }

    boolean hasCalls() {
        return !calls.isEmpty();
    }

    @GuardedBy("this")
    private ReaderResponseBatch.Builder getPendingBatch() {
        if (pendingBatch == null) {
            pendingBatch = ReaderResponseBatch.newBuilder();
        }
        return pendingBatch;
    }

    @Override
    public void flushResponses() {
        ReaderResponseBatch batch;
        synchronized (this) {
            batch = isSending ? null : takeBatch();
        }
        while (batch != null) {
            output.onNext(batch);
            synchronized (this) {
                if (isClosed) {
                    output.onCompleted();
                }
                batch = takeBatch();
            }
        }
    }

    @GuardedBy("this")
    private @Nullable ReaderResponseBatch takeBatch() {
        ReaderResponseBatch.Builder batch = pendingBatch;
        if (batch == null || isClosed || !output.isReady()) {
            isSending = false;
            return null;
        }
        isSending = true;
        pendingBatch = null;
        bufferedBytes = 0;
        bufferedBytesByCollection.clear();
        isCongested = false;
        ReaderProgress progress = pacer.takeProgress(System.nanoTime());
        if (progress != null) {
            batch.setProgress(progress);
        }
        return batch.build();
    }

    @Override
    public boolean isCongested(long collectionId) {
        return isCongested && !output.isReady() && !hasUnusedShare(collectionId);
    }

    private synchronized boolean hasUnusedShare(long collectionId) {
        long usedShareBytes = bufferedBytesByCollection.values().stream()
                .mapToLong(bytes -> Math.min(bytes, COLLECTION_SHARE_BYTES))
                .sum();
        return usedShareBytes < MAX_BUFFERED_BYTES
                && bufferedBytesByCollection.getOrDefault(collectionId, 0L) < COLLECTION_SHARE_BYTES;
    }
}
