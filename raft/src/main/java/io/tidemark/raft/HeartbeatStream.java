package io.tidemark.raft;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.grpc.Channel;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.tidemark.raft.proto.RaftServiceGrpc;
import io.tidemark.raft.proto.RatisMessage;
import org.jspecify.annotations.Nullable;

/** Sends heartbeats that get no reply. The follower ends the stream if it does not accept one. Thread-safe. */
final class HeartbeatStream implements AutoCloseable {
    private final Runnable endListener;

    @GuardedBy("this")
    private @Nullable Call call;

    @GuardedBy("this")
    private boolean isClosed;

    /** @param endListener called when the stream has failed or ended; the next heartbeat opens another */
    HeartbeatStream(Runnable endListener) {
        this.endListener = endListener;
    }

    synchronized void sendHeartbeat(Channel channel, RatisMessage heartbeat) {
        if (isClosed) {
            return;
        }
        if (call == null || call.hasEnded) {
            call = new Call(channel);
        }
        call.requests.onNext(heartbeat);
    }

    /** Makes the next heartbeat open another stream. Without replies, a stream cannot show that its connection is dead. */
    synchronized void cancelStream() {
        if (call != null) {
            call.requests.onError(Status.CANCELLED.asException());
            call = null;
        }
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        cancelStream();
    }

    private final class Call implements StreamObserver<RatisMessage> {
        private final StreamObserver<RatisMessage> requests;
        private volatile boolean hasEnded;

        Call(Channel channel) {
            requests = RaftServiceGrpc.newStub(channel).streamHeartbeats(this);
        }

        @Override
        public void onNext(RatisMessage reply) {}

        @Override
        public void onError(Throwable cause) {
            onCompleted();
        }

        @Override
        public void onCompleted() {
            hasEnded = true;
            endListener.run();
        }
    }
}
