package io.tidemark.node;

import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.ServerStreamTracer;
import java.util.concurrent.TimeUnit;

/** Tells the handler of a call that a request is arriving slowly. gRPC itself delivers only whole messages. */
public final class InboundProgress extends ServerStreamTracer {
    static final ServerStreamTracer.Factory FACTORY = new ServerStreamTracer.Factory() {
        @Override
        public ServerStreamTracer newServerStreamTracer(String fullMethodName, Metadata headers) {
            return new InboundProgress();
        }
    };

    private static final Context.Key<InboundProgress> KEY = Context.key("inbound-progress");
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private volatile Runnable listener = () -> {};
    // Confined to the connection's event loop.
    private long dueNanos;

    private InboundProgress() {}

    /** Runs {@code listener} periodically on an event loop while bytes of a request of the current call arrive. */
    public static void setListener(Runnable listener) {
        InboundProgress progress = KEY.get();
        if (progress != null) {
            progress.listener = listener;
        }
    }

    @Override
    public Context filterContext(Context context) {
        return context.withValue(KEY, this);
    }

    @Override
    public void inboundMessage(int sequenceNumber) {
        dueNanos = System.nanoTime() + INTERVAL_NANOS;
    }

    @Override
    public void inboundWireSize(long byteCount) {
        long nowNanos = System.nanoTime();
        if (nowNanos - dueNanos >= 0) {
            dueNanos = nowNanos + INTERVAL_NANOS;
            listener.run();
        }
    }
}
