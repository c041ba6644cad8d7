package io.tidemark.log;

import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.tidemark.log.proto.AppendReply;
import io.tidemark.log.proto.AppendRequest;
import io.tidemark.log.proto.EntryPage;
import io.tidemark.log.proto.ShardServiceGrpc;
import io.tidemark.log.proto.StreamRequest;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Serves the RPCs of this node's shard members. */
final class ShardRpcService extends ShardServiceGrpc.ShardServiceImplBase {
    /** This node's part of one shard. */
    record HostedShard(ShardMember member, EntryPublisher publisher) {}

    private final Map<Integer, HostedShard> shards;

    ShardRpcService(Map<Integer, HostedShard> shards) {
        this.shards = shards;
    }

    @Override
    public void appendBatch(AppendRequest request, StreamObserver<AppendReply> observer) {
        HostedShard shard = findShard(request.getShardId(), observer);
        if (shard == null) {
            return;
        }
        var _ = shard.member().appendBatch(request).whenComplete((reply, failure) -> {
            observer.onNext(failure == null ? reply : AppendReply.getDefaultInstance());
            observer.onCompleted();
        });
    }

    @Override
    public void streamEntries(StreamRequest request, StreamObserver<EntryPage> observer) {
        HostedShard shard = findShard(request.getShardId(), observer);
        if (shard == null) {
            return;
        }
        shard.publisher().addStream(request, (ServerCallStreamObserver<EntryPage>) observer);
    }

    private @Nullable HostedShard findShard(int shardId, StreamObserver<?> observer) {
        HostedShard shard = shards.get(shardId);
        if (shard == null) {
            observer.onError(Status.UNAVAILABLE
                    .withDescription("This node runs no member of log shard " + shardId)
                    .asException());
        }
        return shard;
    }
}
