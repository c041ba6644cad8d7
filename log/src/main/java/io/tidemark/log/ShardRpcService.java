package io.tidemark.log;

import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.tidemark.log.proto.AppendReply;
import io.tidemark.log.proto.AppendRequest;
import io.tidemark.log.proto.EntryPage;
import io.tidemark.log.proto.ShardServiceGrpc;
import io.tidemark.log.proto.StreamRequest;
import io.tidemark.raft.CallStreams;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Serves the RPCs of this node's shard members. */
final class ShardRpcService extends ShardServiceGrpc.ShardServiceImplBase {
    /** This node's part of one shard. */
    record HostedShard(ShardMember member, EntryPublisher publisher) {}

    private final Map<Integer, HostedShard> shards;

    ShardRpcService(Map<Integer, HostedShard> shards) {
        this.shards = shards;
    }

    @Override
    public StreamObserver<AppendRequest> streamAppends(StreamObserver<AppendReply> observer) {
        return CallStreams.serveStream(observer, this::handleAppend);
    }

    private CompletableFuture<AppendReply> handleAppend(AppendRequest request) {
        HostedShard shard = shards.get(request.getShardId());
        return shard == null
                ? CompletableFuture.completedFuture(AppendReply.getDefaultInstance())
                : shard.member().appendBatch(request).exceptionally(_ -> AppendReply.getDefaultInstance());
    }

    @Override
    public void streamEntries(StreamRequest request, StreamObserver<EntryPage> observer) {
        HostedShard shard = shards.get(request.getShardId());
        if (shard == null) {
            observer.onError(Status.UNAVAILABLE
                    .withDescription("This node runs no member of log shard " + request.getShardId())
                    .asException());
        } else {
            shard.publisher().addStream(request, (ServerCallStreamObserver<EntryPage>) observer);
        }
    }
}
