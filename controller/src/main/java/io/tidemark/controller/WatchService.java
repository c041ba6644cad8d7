package io.tidemark.controller;

import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.tidemark.api.cluster.Memberships;
import io.tidemark.api.proto.GroupMembership;
import io.tidemark.controller.leader.ControllerMember;
import io.tidemark.controller.leader.Session;
import io.tidemark.controller.proto.ClientMessage;
import io.tidemark.controller.proto.ControllerGrpc;
import io.tidemark.controller.proto.ServerMessage;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Adapts gRPC streams to the sessions of a {@link ControllerMember}. */
final class WatchService extends ControllerGrpc.ControllerImplBase {
    /** Runs an action later, with the member's lock held. */
    private final Consumer<Consumer<ControllerMember>> dispatcher;

    private final Supplier<GroupMembership> membership;

    WatchService(Consumer<Consumer<ControllerMember>> dispatcher, Supplier<GroupMembership> membership) {
        this.membership = membership;
        this.dispatcher = dispatcher;
    }

    @Override
    public StreamObserver<ClientMessage> watch(StreamObserver<ServerMessage> responses) {
        return new GrpcSession((ServerCallStreamObserver<ServerMessage>) responses);
    }

    /** The non-volatile fields and the outbound stream are guarded by the member's lock. */
    private final class GrpcSession implements Session, StreamObserver<ClientMessage> {
        private final ServerCallStreamObserver<ServerMessage> responses;
        private final SendBudget budget;
        private volatile long latestPing;
        private boolean isClosed;
        private long announcedVersion = Memberships.UNCONFIRMED_VERSION;

        GrpcSession(ServerCallStreamObserver<ServerMessage> responses) {
            this.responses = responses;
            this.budget = new SendBudget(responses::isReady);
            // With a cancel handler, sending on a cancelled call is a no-op instead of an exception.
            responses.setOnCancelHandler(this::onCompleted);
        }

        @Override
        public void sendMessage(ServerMessage message) {
            announceMembership();
            writeMessage(message.toBuilder().setAcknowledgedPing(latestPing).build());
        }

        /** Followers and replaced members announce it too, for a node whose command line does not name the leader. */
        private void announceMembership() {
            GroupMembership latest = membership.get();
            if (latest.getVersion() > announcedVersion) {
                announcedVersion = latest.getVersion();
                writeMessage(ServerMessage.newBuilder()
                        .setControllerMembership(latest)
                        .build());
            }
        }

        private void writeMessage(ServerMessage message) {
            if (isClosed) {
                return;
            }
            if (budget.tryReserveBytes(message.getSerializedSize())) {
                responses.onNext(message);
            } else {
                closeStream(Status.RESOURCE_EXHAUSTED.withDescription("The subscriber does not read its stream"));
            }
        }

        @Override
        public void onNext(ClientMessage message) {
            if (message.hasPing()) {
                // Not dispatched: a relay does not shorten the member's queue.
                latestPing = message.getPing();
                return;
            }
            dispatcher.accept(member -> {
                if (!isClosed) {
                    announceMembership();
                    member.handleMessage(this, message);
                }
            });
        }

        @Override
        public void onError(Throwable failure) {
            onCompleted();
        }

        @Override
        public void onCompleted() {
            dispatcher.accept(_ -> closeStream(Status.CANCELLED));
        }

        private void closeStream(Status status) {
            if (!isClosed) {
                isClosed = true;
                responses.onError(status.asRuntimeException());
                dispatcher.accept(member -> member.closeSession(this));
            }
        }
    }
}
