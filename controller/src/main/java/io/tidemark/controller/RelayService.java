package io.tidemark.controller;

import com.google.protobuf.MessageLite;
import io.grpc.Status;
import io.grpc.stub.CallStreamObserver;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.tidemark.controller.proto.ClientMessage;
import io.tidemark.controller.proto.ControllerGrpc;
import io.tidemark.controller.proto.RelayGrpc;
import io.tidemark.controller.proto.ServerMessage;
import io.tidemark.node.NodeContext;
import io.tidemark.raft.RaftMember;

/** Forwards a node's stream to this follower's leader, which sees an ordinary session. */
final class RelayService extends RelayGrpc.RelayImplBase {
    private final NodeContext context;
    private final RaftMember raft;

    RelayService(NodeContext context, RaftMember raft) {
        this.context = context;
        this.raft = raft;
    }

    @Override
    public StreamObserver<ClientMessage> watchLeader(StreamObserver<ServerMessage> responses) {
        // With a cancel handler, sending on a cancelled call is a no-op instead of an exception.
        ((ServerCallStreamObserver<ServerMessage>) responses).setOnCancelHandler(() -> {});
        String leader = raft.findLeader();
        if (leader == null || leader.equals(context.getConfig().getAddress())) {
            responses.onError(Status.UNAVAILABLE
                    .withDescription("This member follows no leader")
                    .asException());
            return new StreamObserver<>() {
                @Override
                public void onNext(ClientMessage message) {}

                @Override
                public void onError(Throwable failure) {}

                @Override
                public void onCompleted() {}
            };
        }
        // The call inherits the context of the node's call, and so ends with it.
        return new Forwarder<>(
                ControllerGrpc.newStub(context.getChannel(leader)).watch(new Forwarder<>(responses)));
    }

    /** One direction. It closes the stream rather than skip a message. */
    private static final class Forwarder<M extends MessageLite> implements StreamObserver<M> {
        private final StreamObserver<M> target;
        private final SendBudget budget;
        private boolean isClosed;

        Forwarder(StreamObserver<M> target) {
            this.target = target;
            this.budget = new SendBudget(((CallStreamObserver<M>) target)::isReady);
        }

        @Override
        public void onNext(M message) {
            if (!isClosed && budget.tryReserveBytes(message.getSerializedSize())) {
                target.onNext(message);
            } else {
                onCompleted();
            }
        }

        @Override
        public void onError(Throwable failure) {
            onCompleted();
        }

        @Override
        public void onCompleted() {
            if (!isClosed) {
                isClosed = true;
                target.onError(Status.UNAVAILABLE
                        .withDescription("The relayed stream has ended")
                        .asException());
            }
        }
    }
}
