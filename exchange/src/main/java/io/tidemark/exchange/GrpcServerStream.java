package io.tidemark.exchange;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.tidemark.api.proto.ExchangeRequest;
import io.tidemark.api.proto.ExchangeResponse;
import io.tidemark.query.stream.InboundStream;

/** Connects an {@link InboundStream} to a gRPC call. No request is read while the caller reads no response. */
public final class GrpcServerStream implements InboundStream.Output {
    private static final int TRANSPORT_BUFFER_BYTES = 1 << 20;
    private static final int REQUEST_WINDOW = 64;

    private final ServerCallStreamObserver<ExchangeResponse> output;

    // Confined to the transport's callbacks, which are serialized.
    private int consumedMessageCount;

    public GrpcServerStream(StreamObserver<ExchangeResponse> output) {
        this.output = (ServerCallStreamObserver<ExchangeResponse>) output;
    }

    /** Returns the observer that the service method must return. */
    public StreamObserver<ExchangeRequest> connectStream(InboundStream stream) {
        output.setOnReadyThreshold(TRANSPORT_BUFFER_BYTES);
        output.disableAutoRequest();
        output.setOnCancelHandler(stream::close);
        output.setOnReadyHandler(() -> {
            // A backlog fills the transport again at once, and must not keep other collections' requests unread.
            requestMessages();
            stream.flushMessages();
        });
        output.request(REQUEST_WINDOW);
        return new StreamObserver<>() {
            @Override
            public void onNext(ExchangeRequest message) {
                stream.receiveMessage(message, System.nanoTime());
                consumedMessageCount++;
                if (output.isReady()) {
                    requestMessages();
                }
            }

            @Override
            public void onError(Throwable failure) {
                stream.close();
            }

            @Override
            public void onCompleted() {
                stream.close();
            }
        };
    }

    private void requestMessages() {
        if (consumedMessageCount >= REQUEST_WINDOW / 2) {
            int messageCount = consumedMessageCount;
            consumedMessageCount = 0;
            output.request(messageCount);
        }
    }

    @Override
    public boolean isReady() {
        return output.isReady();
    }

    @Override
    public void sendMessage(ExchangeResponse message) {
        output.onNext(message);
    }

    @Override
    public void close() {
        output.onCompleted();
    }
}
