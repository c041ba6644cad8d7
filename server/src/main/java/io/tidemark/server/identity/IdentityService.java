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
import java.util.function.Supplier;

/** Answers the questions by which other nodes find their cluster. */
final class IdentityService extends IdentityGrpc.IdentityImplBase {
    private final NodeContext context;
    private final BooleanSupplier hasControllerState;
    private final Supplier<Writers.Evidence> diskEvidence;

    IdentityService(NodeContext context, BooleanSupplier hasControllerState, Supplier<Writers.Evidence> diskEvidence) {
        this.context = context;
        this.hasControllerState = hasControllerState;
        this.diskEvidence = diskEvidence;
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
                observer.onNext(Writers.newBuilder()
                        .setEvidence(diskEvidence.get())
                        .addAllWriterIds(ShardProvenance.readWriterIds(
                                context.getConfig().dataDirectory(), request.getShardId()))
                        .build());
                observer.onCompleted();
            } catch (IOException | RuntimeException failure) {
                // A running member can delete or rename a file during the read. The caller retries.
                observer.onError(
                        Status.UNAVAILABLE.withDescription(failure.toString()).asException());
            }
        });
    }
}
