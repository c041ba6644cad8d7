package io.tidemark.exchange;

import com.google.common.util.concurrent.MoreExecutors;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.ExchangeRequest;
import io.tidemark.api.proto.ExchangeResponse;
import io.tidemark.api.proto.MergerServiceGrpc;
import io.tidemark.api.proto.ReaderServiceGrpc;
import io.tidemark.query.stream.Link;
import io.tidemark.query.stream.Peer;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A {@link Peer}'s gRPC stream. A caller sends its batches itself, unless another thread is sending and takes them along. */
public final class GrpcLink implements Link {
    private static final int INBOUND_MESSAGE_WINDOW = 64;

    private final MethodDescriptor<ExchangeRequest, ExchangeResponse> method;
    private final Supplier<Channel> channelSupplier;
    private final Peer peer;
    private final Executor sender = MoreExecutors.newSequentialExecutor(MoreExecutors.directExecutor());

    // Guarded by this.
    private @Nullable ClientCall<ExchangeRequest, ExchangeResponse> call;
    private boolean isCallStarted;
    private boolean isClosed;

    private GrpcLink(Role role, Supplier<Channel> channelSupplier, Peer peer) {
        this.method =
                role == Role.BROKER ? MergerServiceGrpc.getExchangeMethod() : ReaderServiceGrpc.getExchangeMethod();
        this.channelSupplier = channelSupplier;
        this.peer = peer;
    }

    public static Link.Factory createFactory(Function<String, ? extends Channel> channelsByAddress) {
        return (role, address, peer) -> new GrpcLink(role, () -> channelsByAddress.apply(address), peer);
    }

    @Override
    public void openStream() {
        ClientCall<ExchangeRequest, ExchangeResponse> opened;
        synchronized (this) {
            if (call != null || isClosed) {
                return;
            }
            opened = channelSupplier.get().newCall(method, CallOptions.DEFAULT);
            call = opened;
            isCallStarted = false;
        }
        peer.markOpen();
        opened.start(new CallListener(opened), new Metadata());
        opened.request(INBOUND_MESSAGE_WINDOW);
        synchronized (this) {
            isCallStarted = true;
        }
        requestSend();
    }

    @Override
    public void requestSend() {
        sender.execute(this::sendMessages);
    }

    @Override
    public void close() {
        ClientCall<ExchangeRequest, ExchangeResponse> closing;
        synchronized (this) {
            isClosed = true;
            closing = call;
        }
        if (closing != null) {
            closing.cancel("The broker no longer uses this node", null);
        }
    }

    private void sendMessages() {
        while (true) {
            ClientCall<ExchangeRequest, ExchangeResponse> current;
            ExchangeRequest message;
            synchronized (this) {
                current = call;
                message =
                        isCallStarted && !isClosed && current != null && current.isReady() ? peer.takeMessage() : null;
            }
            if (current == null || message == null) {
                return;
            }
            try {
                current.sendMessage(message);
            } catch (RuntimeException e) {
                // Usually close() has cancelled the stream. Cancelling is idempotent, and onClose fails the batches.
                current.cancel("Cannot send a message", e);
                return;
            }
        }
    }

    private final class CallListener extends ClientCall.Listener<ExchangeResponse> {
        private final ClientCall<ExchangeRequest, ExchangeResponse> source;
        private int consumedMessageCount;

        CallListener(ClientCall<ExchangeRequest, ExchangeResponse> source) {
            this.source = source;
        }

        @Override
        public void onMessage(ExchangeResponse message) {
            peer.receiveMessage(message);
            if (++consumedMessageCount == INBOUND_MESSAGE_WINDOW / 2) {
                consumedMessageCount = 0;
                source.request(INBOUND_MESSAGE_WINDOW / 2);
            }
        }

        @Override
        public void onReady() {
            requestSend();
        }

        @Override
        public void onClose(Status status, Metadata trailers) {
            // Before the stream can reopen, so that this fails no batch of the next one.
            peer.markClosed();
            synchronized (GrpcLink.this) {
                call = null;
            }
        }
    }
}
