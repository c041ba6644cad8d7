package io.tidemark.server.identity;

import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.tidemark.api.proto.IdentityGrpc;
import io.tidemark.api.proto.IdentityRequest;
import io.tidemark.api.proto.NodeIdentity;
import io.tidemark.api.proto.Writers;
import io.tidemark.api.proto.WritersRequest;
import io.tidemark.node.NodeContext;
import java.io.IOException;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/** Answers the questions by which other nodes find their cluster. */
final class IdentityService extends IdentityGrpc.IdentityImplBase {
    private final NodeContext context;
    private final BooleanSupplier hasControllerState;
    private final BooleanSupplier hasClusterId;

    IdentityService(NodeContext context, BooleanSupplier hasControllerState, BooleanSupplier hasClusterId) {
        this.context = context;
        this.hasControllerState = hasControllerState;
        this.hasClusterId = hasClusterId;
    }

    @Override
    public void getIdentity(IdentityRequest request, StreamObserver<NodeIdentity> observer) {
        // Read first: once it is true, the id is final.
        boolean hasState = hasControllerState.getAsBoolean();
        observer.onNext(NodeIdentity.newBuilder()
                .setClusterId(Objects.toString(context.findClusterId(), ""))
                .setHasControllerState(hasState)
                .build());
        observer.onCompleted();
    }

    @Override
    public void listWriters(WritersRequest request, StreamObserver<Writers> observer) {
        Thread.startVirtualThread(() -> {
            try {
                Writers.Builder writers = Writers.newBuilder();
                if (hasClusterId.getAsBoolean()) {
                    writers.addAllWriterIds(
                            ShardProvenance.readWriterIds(context.getConfig().dataDirectory()));
                }
                observer.onNext(writers.build());
                observer.onCompleted();
            } catch (IOException | RuntimeException failure) {
                // A running member can delete or rename a file during the read. The caller retries.
                observer.onError(
                        Status.UNAVAILABLE.withDescription(failure.toString()).asException());
            }
        });
    }
}
