package io.tidemark.raft;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.tidemark.node.InboundProgress;
import java.util.Deque;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Makes request-reply calls over pooled gRPC streams, which saves the headers, timer and set-up of a unary call. A stream
 * carries one call at a time, and is reused only after its reply. Thread-safe.
 */
public final class CallStreams<Q, R> {
    private final MethodDescriptor<Q, R> streamMethod;
    private final Function<String, Channel> channels;
    private final Map<String, Deque<CallStream>> idleStreamsByAddress = new ConcurrentHashMap<>();

    public CallStreams(MethodDescriptor<Q, R> streamMethod, Function<String, Channel> channels) {
        this.streamMethod = streamMethod;
        this.channels = channels;
    }

    /** Answers each request of a stream with the result of {@code handler}. A failure ends the stream. */
    public static <Q, R> StreamObserver<Q> serveStream(
            StreamObserver<R> replies, Function<Q, CompletableFuture<R>> handler) {
        // With a cancel handler, sending on a cancelled call is a no-op instead of an exception.
        ((ServerCallStreamObserver<R>) replies).setOnCancelHandler(() -> {});
        return new StreamObserver<>() {
            @Override
            public void onNext(Q request) {
                sendReply(handler.apply(request), replies, false);
            }

            @Override
            public void onError(Throwable cause) {}

            @Override
            public void onCompleted() {}
        };
    }

    /** Sends {@code message} periodically while a request of the current stream is arriving. */
    static <R> void reportProgress(StreamObserver<R> replies, R message) {
        InboundProgress.setListener(() -> sendReply(CompletableFuture.completedFuture(message), replies, false));
    }

    /** Answers a unary call with {@code result}. */
    public static <R> void serveCall(CompletableFuture<R> result, StreamObserver<R> replies) {
        sendReply(result, replies, true);
    }

    private static <R> void sendReply(CompletableFuture<R> result, StreamObserver<R> replies, boolean isLast) {
        var _ = result.whenComplete((reply, failure) -> {
            // The next request can arrive, and be answered on another thread, before onNext has returned.
            synchronized (replies) {
                if (failure != null) {
                    replies.onError(Status.UNAVAILABLE
                            .withDescription(failure.getMessage())
                            .asException());
                    return;
                }
                replies.onNext(reply);
                if (isLast) {
                    replies.onCompleted();
                }
            }
        });
    }

    /** The call has no timeout: the caller must cancel the result to end it. The result completes on an event loop. */
    public CompletableFuture<R> sendRequest(String address, Q request) {
        return sendRequest(address, request, _ -> false);
    }

    /** @param progressHandler gets each message on an event loop, and returns true if it is not yet the reply */
    CompletableFuture<R> sendRequest(String address, Q request, Predicate<R> progressHandler) {
        Deque<CallStream> idleStreams =
                idleStreamsByAddress.computeIfAbsent(address, _ -> new ConcurrentLinkedDeque<>());
        PendingCall<Q, R> call = new PendingCall<>(request, progressHandler, new CompletableFuture<>());
        CallStream stream = idleStreams.pollFirst();
        (stream == null ? new CallStream(address, idleStreams) : stream).startCall(call);
        return call.result();
    }

    private record PendingCall<Q, R>(Q request, Predicate<R> progressHandler, CompletableFuture<R> result) {}

    private final class CallStream implements StreamObserver<R> {
        private final Deque<CallStream> idleStreams;
        private final ClientCall<Q, R> clientCall;
        private final AtomicReference<@Nullable PendingCall<Q, R>> pendingCall = new AtomicReference<>();
        private volatile @Nullable Throwable failure;
        // Guarded by this.
        private @Nullable StreamObserver<Q> requests;

        CallStream(String address, Deque<CallStream> idleStreams) {
            this.idleStreams = idleStreams;
            this.clientCall = channels.apply(address).newCall(streamMethod, CallOptions.DEFAULT);
        }

        synchronized void startCall(PendingCall<Q, R> call) {
            pendingCall.set(call);
            Throwable earlierFailure = failure;
            if (earlierFailure != null) {
                onError(earlierFailure);
                return;
            }
            if (requests == null) {
                requests = ClientCalls.asyncBidiStreamingCall(clientCall, this);
            }
            requests.onNext(call.request());
            var _ = call.result().whenComplete((_, _) -> {
                if (pendingCall.compareAndSet(call, null)) {
                    cancelStream();
                }
            });
        }

        private synchronized void cancelStream() {
            clientCall.cancel("The caller abandoned the call", null);
        }

        @Override
        public void onNext(R reply) {
            PendingCall<Q, R> call = pendingCall.get();
            if (call != null && !call.progressHandler().test(reply) && pendingCall.compareAndSet(call, null)) {
                idleStreams.addFirst(this);
                call.result().complete(reply);
            }
        }

        @Override
        public void onError(Throwable cause) {
            failure = cause;
            idleStreams.remove(this);
            PendingCall<Q, R> call = pendingCall.getAndSet(null);
            if (call != null) {
                call.result().completeExceptionally(cause);
            }
        }

        @Override
        public void onCompleted() {
            onError(Status.UNAVAILABLE
                    .withDescription("The peer ended the stream")
                    .asException());
        }
    }
}
