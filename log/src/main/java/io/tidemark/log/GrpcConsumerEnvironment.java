package io.tidemark.log;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientStreamTracer;
import io.grpc.Metadata;
import io.grpc.stub.ClientCallStreamObserver;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.ClientResponseObserver;
import io.tidemark.log.proto.EntryPage;
import io.tidemark.log.proto.ShardServiceGrpc;
import io.tidemark.log.proto.StreamRequest;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads shards over gRPC with the system clock. */
record GrpcConsumerEnvironment(Function<String, Channel> channels) implements ConsumerEnvironment {
    private static final int PREFETCH_PAGE_COUNT = 8;

    @Override
    public PageStream openStream(String member, StreamRequest request) {
        GrpcPageStream stream = new GrpcPageStream();
        CallOptions options = CallOptions.DEFAULT.withStreamTracerFactory(stream.byteCounter);
        ClientCalls.asyncServerStreamingCall(
                channels.apply(member).newCall(ShardServiceGrpc.getStreamEntriesMethod(), options), request, stream);
        return stream;
    }

    @Override
    public long readNanos() {
        return System.nanoTime();
    }

    @Override
    public void sleepMillis(long durationMs) throws InterruptedException {
        Thread.sleep(durationMs);
    }

    @Override
    public int chooseMemberIndex(int memberCount) {
        return ThreadLocalRandom.current().nextInt(memberCount);
    }

    private static final class ByteCounter extends ClientStreamTracer.Factory {
        private final AtomicLong receivedBytes = new AtomicLong();

        @Override
        public ClientStreamTracer newClientStreamTracer(ClientStreamTracer.StreamInfo info, Metadata headers) {
            return new ClientStreamTracer() {
                @Override
                public void inboundWireSize(long byteCount) {
                    receivedBytes.addAndGet(byteCount);
                }
            };
        }
    }

    /** Holds a bounded number of unread pages. */
    private static final class GrpcPageStream implements PageStream, ClientResponseObserver<StreamRequest, EntryPage> {
        private final BlockingQueue<Event> events = new LinkedBlockingQueue<>();
        private final ByteCounter byteCounter = new ByteCounter();
        private @Nullable ClientCallStreamObserver<StreamRequest> call;
        private int consumedPageCount;

        @Override
        public void beforeStart(ClientCallStreamObserver<StreamRequest> call) {
            this.call = call;
            call.disableAutoRequestWithInitial(PREFETCH_PAGE_COUNT);
        }

        @Override
        public @Nullable Event pollEvent(long timeoutMs) throws InterruptedException {
            Event event = events.poll(timeoutMs, TimeUnit.MILLISECONDS);
            // Each request wakes the event loop, so they are sent for several pages at a time.
            if (event instanceof Event.Page && ++consumedPageCount == PREFETCH_PAGE_COUNT / 2 && call != null) {
                call.request(consumedPageCount);
                consumedPageCount = 0;
            }
            return event;
        }

        @Override
        public boolean hasEvent() {
            return !events.isEmpty();
        }

        @Override
        public long getReceivedBytes() {
            return byteCounter.receivedBytes.get();
        }

        @Override
        public void cancelCall() {
            if (call != null) {
                call.cancel("The consumer closed the stream", null);
            }
        }

        @Override
        public void onNext(EntryPage page) {
            events.add(new Event.Page(page));
        }

        @Override
        public void onError(Throwable cause) {
            events.add(new Event.Failure(cause));
        }

        @Override
        public void onCompleted() {
            events.add(new Event.End());
        }
    }
}
