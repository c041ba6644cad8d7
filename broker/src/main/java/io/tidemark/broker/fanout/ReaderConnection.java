package io.tidemark.broker.fanout;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.ReaderProgress;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.ReaderRequestBatch;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.api.proto.ReaderResponseBatch;
import io.tidemark.api.proto.ReaderServiceGrpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The stream to one reader. A virtual thread sends, so the requests of all threads that run before it leave in one
 * batch. A call's callback runs at most once.
 */
final class ReaderConnection {
    /** A reader sends a message at least every 200 ms. */
    private static final long SILENCE_TIMEOUT_NANOS = Duration.ofMillis(300).toNanos();

    private static final int MAX_BATCH_BYTES = 1 << 20;
    private static final int INBOUND_MESSAGE_WINDOW = 64;

    private final String name;
    private final Lane lane;
    private final Supplier<Channel> channelSupplier;
    private final Consumer<ReaderProgress> progressListener;
    private final LatencyEstimate latency = new LatencyEstimate(System.nanoTime());
    private final SlowStart slowStart = new SlowStart(System.nanoTime());
    private final AtomicLong lastCallId = new AtomicLong();
    private final Map<Long, Consumer<ReaderResponse>> callbacks = new ConcurrentHashMap<>();

    private final Thread sender = Thread.ofVirtual().unstarted(this::runSender);

    // Guarded by this.
    private final Map<Long, ReaderRequest> unsentRequests = new LinkedHashMap<>();
    private final List<Long> unsentCancellations = new ArrayList<>();
    private @Nullable Stream stream;
    private boolean isStreamStarted;
    private boolean isClosed;
    private boolean hasUnsentDemand;
    private long awaitedTs;
    private int progressIntervalMs;

    private volatile ServedPartitions servedPartitions = ServedPartitions.NONE;
    private volatile long lastMessageNanos = System.nanoTime() - SILENCE_TIMEOUT_NANOS;
    private volatile boolean hasReportedProgress;
    private volatile boolean isSuspected;

    ReaderConnection(
            String name, Lane lane, Supplier<Channel> channelSupplier, Consumer<ReaderProgress> progressListener) {
        this.name = name;
        this.lane = lane;
        this.channelSupplier = channelSupplier;
        this.progressListener = progressListener;
    }

    void startSender() {
        sender.start();
    }

    String getName() {
        return name;
    }

    ServedPartitions getServedPartitions() {
        return servedPartitions;
    }

    LatencyEstimate getLatency() {
        return latency;
    }

    int getPendingCallCount() {
        return callbacks.size();
    }

    long getSilenceNanos(long nowNanos) {
        return nowNanos - lastMessageNanos;
    }

    boolean isResponsive(long nowNanos) {
        return getSilenceNanos(nowNanos) < SILENCE_TIMEOUT_NANOS;
    }

    SlowStart getSlowStart() {
        return slowStart;
    }

    boolean isSuspected() {
        return isSuspected;
    }

    /** Makes other replicas preferred until this reader's next message. */
    void markSuspected() {
        isSuspected = true;
    }

    /** Opens the stream unless it is open. */
    void openStream() {
        Stream opened;
        synchronized (this) {
            if (stream != null || isClosed) {
                return;
            }
            opened = new Stream(
                    channelSupplier.get().newCall(ReaderServiceGrpc.getExchangeMethod(), CallOptions.DEFAULT));
            stream = opened;
            isStreamStarted = false;
            hasUnsentDemand = progressIntervalMs > 0;
        }
        opened.call.start(opened, new Metadata());
        opened.call.request(INBOUND_MESSAGE_WINDOW);
        synchronized (this) {
            isStreamStarted = true;
        }
        LockSupport.unpark(sender);
    }

    /** Lets the reader hold back progress for {@code intervalMs}, unless a response can carry it. */
    void setProgressInterval(int intervalMs) {
        synchronized (this) {
            hasUnsentDemand |= intervalMs != progressIntervalMs;
            progressIntervalMs = intervalMs;
        }
        LockSupport.unpark(sender);
    }

    /** Makes the reader hold back no progress until it has reported {@code targetTs}. */
    void requestProgress(long targetTs) {
        synchronized (this) {
            if (progressIntervalMs == 0 || targetTs <= awaitedTs) {
                return;
            }
            awaitedTs = targetTs;
            hasUnsentDemand = true;
        }
        LockSupport.unpark(sender);
    }

    /** Returns the call id. A broken stream is reported to {@code callback} as {@code unavailable}. */
    long startCall(ReaderRequest.Builder request, Consumer<ReaderResponse> callback) {
        long callId = lastCallId.incrementAndGet();
        ReaderRequest message = request.setCallId(callId).build();
        boolean isConnected;
        synchronized (this) {
            isConnected = stream != null;
            if (isConnected) {
                callbacks.put(callId, callback);
                unsentRequests.put(callId, message);
            }
        }
        if (isConnected) {
            LockSupport.unpark(sender);
        } else {
            callback.accept(createDisconnectedResponse());
        }
        return callId;
    }

    void cancelCall(long callId) {
        synchronized (this) {
            if (callbacks.remove(callId) == null) {
                return;
            }
            if (unsentRequests.remove(callId) == null) {
                unsentCancellations.add(callId);
            }
        }
        LockSupport.unpark(sender);
    }

    void close() {
        Stream closing;
        synchronized (this) {
            isClosed = true;
            closing = stream;
        }
        LockSupport.unpark(sender);
        if (closing != null) {
            closing.call.cancel("The broker no longer uses this reader", null);
        }
    }

    private void runSender() {
        while (true) {
            Stream current;
            ReaderRequestBatch batch = null;
            synchronized (this) {
                if (isClosed) {
                    return;
                }
                current = stream;
                boolean hasOutput = hasUnsentDemand || !unsentRequests.isEmpty() || !unsentCancellations.isEmpty();
                if (hasOutput && isStreamStarted && current != null && current.call.isReady()) {
                    batch = takeBatch();
                }
            }
            if (current == null || batch == null) {
                LockSupport.park();
                continue;
            }
            try {
                current.call.sendMessage(batch);
            } catch (RuntimeException e) {
                // Usually close() has cancelled the stream. Cancelling is idempotent, and onClose fails the calls.
                current.call.cancel("Cannot send a request batch", e);
            }
        }
    }

    private ReaderRequestBatch takeBatch() {
        ReaderRequestBatch.Builder batch = ReaderRequestBatch.newBuilder().addAllCancelledCallIds(unsentCancellations);
        unsentCancellations.clear();
        batch.setProgressIntervalMs(progressIntervalMs).setAwaitedTs(hasUnsentDemand ? awaitedTs : 0);
        hasUnsentDemand = false;
        int sizeBytes = 0;
        for (var requests = unsentRequests.values().iterator(); requests.hasNext() && sizeBytes < MAX_BATCH_BYTES; ) {
            ReaderRequest request = requests.next();
            requests.remove();
            sizeBytes += request.getSerializedSize();
            batch.addRequests(request);
        }
        return batch.build();
    }

    private void completeCall(long callId, ReaderResponse response) {
        Consumer<ReaderResponse> callback = callbacks.remove(callId);
        if (callback != null) {
            callback.accept(response);
        }
    }

    private ReaderResponse createDisconnectedResponse() {
        return ReaderResponse.newBuilder()
                .setFailure(new TidemarkException(ErrorCode.UNAVAILABLE, "the connection is closed").toFailure())
                .build();
    }

    private final class Stream extends ClientCall.Listener<ReaderResponseBatch> {
        private final ClientCall<ReaderRequestBatch, ReaderResponseBatch> call;

        Stream(ClientCall<ReaderRequestBatch, ReaderResponseBatch> call) {
            this.call = call;
        }

        @Override
        public void onMessage(ReaderResponseBatch batch) {
            lastMessageNanos = System.nanoTime();
            isSuspected = false;
            if (batch.hasProgress()) {
                // A reader that serves at the first contact has been running for longer than this broker.
                if (servedPartitions.isEmpty() && hasReportedProgress) {
                    slowStart.startColdPhase(System.nanoTime());
                }
                hasReportedProgress = true;
                servedPartitions = ServedPartitions.fromProgress(batch.getProgress(), lane);
                progressListener.accept(batch.getProgress());
            }
            for (ReaderResponse response : batch.getResponsesList()) {
                completeCall(response.getCallId(), response);
            }
            call.request(1);
        }

        @Override
        public void onReady() {
            LockSupport.unpark(sender);
        }

        @Override
        public void onClose(Status status, Metadata trailers) {
            List<Long> callIds;
            synchronized (ReaderConnection.this) {
                stream = null;
                servedPartitions = ServedPartitions.NONE;
                unsentRequests.clear();
                unsentCancellations.clear();
                callIds = List.copyOf(callbacks.keySet());
            }
            ReaderResponse response = createDisconnectedResponse();
            callIds.forEach(callId -> completeCall(callId, response));
        }
    }
}
