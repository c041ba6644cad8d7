package io.tidemark.log;

import io.grpc.Channel;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.tidemark.api.proto.Operation;
import io.tidemark.log.proto.AppendReply;
import io.tidemark.log.proto.AppendRequest;
import io.tidemark.log.proto.Batch;
import io.tidemark.log.proto.EntryPage;
import io.tidemark.log.proto.RecordList;
import io.tidemark.log.proto.ShardServiceGrpc;
import io.tidemark.log.proto.StreamRequest;
import io.tidemark.platform.DiskSpace;
import io.tidemark.raft.CallStreams;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Serves the RPCs of this node's shard members. */
final class ShardRpcService extends ShardServiceGrpc.ShardServiceImplBase {
    /** This node's part of one shard. */
    record HostedShard(ShardMember member, EntryPublisher publisher) {}

    private final Map<Integer, HostedShard> shards;
    private final DiskSpace disk;
    private final CallStreams<AppendRequest, AppendReply> leaderStreams;

    ShardRpcService(Map<Integer, HostedShard> shards, DiskSpace disk, Function<String, Channel> channels) {
        this.leaderStreams = new CallStreams<>(ShardServiceGrpc.getStreamAppendsMethod(), channels);
        this.disk = disk;
        this.shards = shards;
    }

    @Override
    public StreamObserver<AppendRequest> streamAppends(StreamObserver<AppendReply> observer) {
        return CallStreams.serveStream(observer, this::handleAppend);
    }

    private CompletableFuture<AppendReply> handleAppend(AppendRequest request) {
        if (request.getForwardTimeoutMs() > 0) {
            return forwardAppend(request);
        }
        // Brokers learn of a low disk only after a heartbeat, and a bulk load could take all free space in that time.
        if (request.hasBatch() && !hasSpace(request.getBatch())) {
            return handleAppend(request.toBuilder()
                            .setProbe(request.getBatch().getId())
                            .build())
                    .thenApply(reply -> reply.toBuilder().setIsDiskFull(true).build());
        }
        HostedShard shard = shards.get(request.getShardId());
        return shard == null
                ? CompletableFuture.completedFuture(AppendReply.getDefaultInstance())
                : shard.member().appendBatch(request).exceptionally(_ -> AppendReply.getDefaultInstance());
    }

    /** Makes at most one hop, so members that disagree about the leader cause no loop. */
    private CompletableFuture<AppendReply> forwardAppend(AppendRequest request) {
        AppendRequest directRequest =
                request.toBuilder().clearForwardTimeoutMs().build();
        HostedShard shard = shards.get(request.getShardId());
        String leader = shard == null || shard.member().getRaftMember().isLeader()
                ? null
                : shard.member().getRaftMember().findLeader();
        return leader == null
                ? handleAppend(directRequest)
                : leaderStreams
                        .sendRequest(leader, directRequest)
                        .orTimeout(request.getForwardTimeoutMs(), TimeUnit.MILLISECONDS)
                        .exceptionally(_ -> AppendReply.getDefaultInstance());
    }

    private boolean hasSpace(Batch batch) {
        return !disk.isLow()
                || (batch.getRecords().size() <= disk.readUnreservedBytes()
                        && LogFormat.parseAliased(RecordList.parser(), batch.getRecords()).getRecordsList().stream()
                                .flatMap(record -> record.getOperationsList().stream())
                                .allMatch(Operation::getIsDelete));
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
