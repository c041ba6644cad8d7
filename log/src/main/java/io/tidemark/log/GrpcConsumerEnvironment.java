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
import io.tidemark.node.NodeContext;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads shards over gRPC with the system clock. */
record GrpcConsumerEnvironment(Function<String, Channel> channels, PrefetchBudget budget)
        implements ConsumerEnvironment {
    private static final int PREFETCH_PAGE_COUNT = 8;
    /** Each request wakes the event loop, so they are sent for several pages at a time. */
    private static final int PAGES_PER_REQUEST = PREFETCH_PAGE_COUNT / 2;

    @Override
    public PageStream openStream(String member, StreamRequest request) {
        GrpcPageStream stream = new GrpcPageStream(budget);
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

    /**
     * Holds a bounded number of unread pages. It ends after a page that exceeds the budget, and the consumer opens another
     * stream when it needs the next one, so no stream waits for memory that another holds.
     */
    private static final class GrpcPageStream implements PageStream, ClientResponseObserver<StreamRequest, EntryPage> {
        private final BlockingQueue<Event> events = new LinkedBlockingQueue<>();
        private final ByteCounter byteCounter = new ByteCounter();
        private final PrefetchBudget budget;
        private @Nullable ClientCallStreamObserver<StreamRequest> call;

        // Guarded by this.
        private int consumedPageCount;
        private int requestedPageCount = PREFETCH_PAGE_COUNT;
        private long queuedBytes;
        private long chargedBytes;
        private boolean isCancelled;

        GrpcPageStream(PrefetchBudget budget) {
            this.budget = budget;
        }

        @Override
        public void beforeStart(ClientCallStreamObserver<StreamRequest> call) {
            this.call = call;
            call.disableAutoRequestWithInitial(PREFETCH_PAGE_COUNT);
        }

        @Override
        public @Nullable Event pollEvent(long timeoutMs) throws InterruptedException {
            Event event = events.poll(timeoutMs, TimeUnit.MILLISECONDS);
            if (event instanceof Event.Page(EntryPage page) && releasePage(page) && call != null) {
                call.request(PAGES_PER_REQUEST);
            }
            return event;
        }

        /** Returns true if the caller must request more pages. */
        private synchronized boolean releasePage(EntryPage page) {
            queuedBytes -= page.getSerializedSize();
            boolean shouldRequest = ++consumedPageCount == PAGES_PER_REQUEST && !isCancelled;
            if (shouldRequest) {
                consumedPageCount = 0;
                requestedPageCount += PAGES_PER_REQUEST;
            }
            updateBudget();
            return shouldRequest;
        }

        /** Returns true if the caller must cancel the call. */
        private synchronized boolean enqueuePage(EntryPage page) {
            if (isCancelled) {
                return false;
            }
            requestedPageCount--;
            queuedBytes += page.getSerializedSize();
            events.add(new Event.Page(page));
            updateBudget();
            if (budget.isExceededBy(chargedBytes)) {
                events.add(new Event.End());
                isCancelled = true;
                updateBudget();
            }
            return isCancelled;
        }

        private synchronized void enqueueLastEvent(Event event) {
            if (!isCancelled) {
                events.add(event);
            }
        }

        private synchronized void updateBudget() {
            boolean isTransportBuffering = requestedPageCount == 0 && !isCancelled;
            long sizeBytes = queuedBytes + (isTransportBuffering ? NodeContext.FLOW_CONTROL_WINDOW_BYTES : 0);
            budget.addBytes(sizeBytes - chargedBytes);
            chargedBytes = sizeBytes;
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
            boolean wasCancelled;
            synchronized (this) {
                wasCancelled = isCancelled;
                isCancelled = true;
                events.clear();
                queuedBytes = 0;
                updateBudget();
            }
            if (!wasCancelled && call != null) {
                call.cancel("The consumer closed the stream", null);
            }
        }

        @Override
        public void onNext(EntryPage page) {
            if (enqueuePage(page) && call != null) {
                call.cancel("The consumer's prefetch budget is exhausted", null);
            }
        }

        @Override
        public void onError(Throwable cause) {
            enqueueLastEvent(new Event.Failure(cause));
        }

        @Override
        public void onCompleted() {
            enqueueLastEvent(new Event.End());
        }
    }
}
