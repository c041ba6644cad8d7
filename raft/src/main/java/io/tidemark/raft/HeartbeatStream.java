package io.tidemark.raft;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.grpc.Channel;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.tidemark.raft.proto.RaftServiceGrpc;
import io.tidemark.raft.proto.RatisMessage;
import org.jspecify.annotations.Nullable;

/** Sends heartbeats that get no reply. The follower ends the stream if it does not accept one. Thread-safe. */
final class HeartbeatStream implements StreamObserver<RatisMessage>, AutoCloseable {
    private final Runnable endListener;
    private volatile boolean hasEnded;

    @GuardedBy("this")
    private @Nullable StreamObserver<RatisMessage> requests;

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
        if (requests == null || hasEnded) {
            hasEnded = false;
            requests = RaftServiceGrpc.newStub(channel).streamHeartbeats(this);
        }
        requests.onNext(heartbeat);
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

    @Override
    public synchronized void close() {
        isClosed = true;
        if (requests != null) {
            requests.onError(Status.CANCELLED.asException());
        }
    }
}
