package io.tidemark.exchange;

import io.grpc.stub.StreamObserver;
import io.tidemark.api.proto.ExchangeRequest;
import io.tidemark.api.proto.ExchangeResponse;
import io.tidemark.api.proto.MergerServiceGrpc;
import io.tidemark.query.tree.QueryTree;

/** Serves other brokers' batches with this broker's merger. */
public final class MergerRpcService extends MergerServiceGrpc.MergerServiceImplBase {
    private final QueryTree tree;

    public MergerRpcService(QueryTree tree) {
        this.tree = tree;
    }

    @Override
    public StreamObserver<ExchangeRequest> exchange(StreamObserver<ExchangeResponse> responses) {
        GrpcServerStream output = new GrpcServerStream(responses);
        return output.connectStream(tree.openRootStream(output));
    }
}
