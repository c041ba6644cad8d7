package io.tidemark.log;

import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.tidemark.log.proto.AppendReply;
import io.tidemark.log.proto.AppendRequest;
import io.tidemark.log.proto.EntryPage;
import io.tidemark.log.proto.ShardServiceGrpc;
import io.tidemark.log.proto.StreamRequest;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the RPCs of this node's shard members. */
final class ShardRpcService extends ShardServiceGrpc.ShardServiceImplBase {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardRpcService.class);

    private final Map<Integer, ShardMember> members;

    ShardRpcService(Map<Integer, ShardMember> members) {
        this.members = members;
    }

    @Override
    public void appendBatch(AppendRequest request, StreamObserver<AppendReply> observer) {
        ShardMember member = findMember(request.getShardId(), observer);
        if (member == null) {
            return;
        }
        var _ = member.appendBatch(request).whenComplete((reply, failure) -> {
            observer.onNext(failure == null ? reply : AppendReply.getDefaultInstance());
            observer.onCompleted();
        });
    }

    @Override
    public void streamEntries(StreamRequest request, StreamObserver<EntryPage> observer) {
        ShardMember member = findMember(request.getShardId(), observer);
        if (member == null) {
            return;
        }
        var call = (ServerCallStreamObserver<EntryPage>) observer;
        Semaphore events = new Semaphore(0);
        call.setOnReadyHandler(events::release);
        call.setOnCancelHandler(events::release);
        Thread.ofVirtual().name("log-stream").start(() -> sendPages(member, request, call, events));
    }

    private static void sendPages(
            ShardMember member, StreamRequest request, ServerCallStreamObserver<EntryPage> call, Semaphore events) {
        Runnable listener = events::release;
        member.addApplyListener(listener);
        try {
            RecordFilter filter = RecordFilter.fromRequest(request);
            long position = request.getAfterIndex();
            // The first page is sent even without progress, so that the client learns the leader.
            boolean isFirstPage = true;
            while (true) {
                events.drainPermits();
                if (call.isCancelled()) {
                    return;
                }
                EntryPage page = call.isReady() ? member.readPage(position, filter) : null;
                if (page == null || (page.getThroughIndex() == position && !isFirstPage)) {
                    // Cancellation, which keepalive guarantees for a dead client, also releases a permit.
                    events.acquireUninterruptibly();
                    continue;
                }
                call.onNext(page);
                isFirstPage = false;
                if (request.getIsSinglePage() && page.getThroughIndex() > position) {
                    call.onCompleted();
                    return;
                }
                position = page.getThroughIndex();
            }
        } catch (IOException | RuntimeException exception) {
            LOGGER.warn("Cannot stream entries of log shard {}: {}", request.getShardId(), exception.toString());
            call.onError(Status.fromThrowable(exception).asException());
        } finally {
            member.removeApplyListener(listener);
        }
    }

    private @Nullable ShardMember findMember(int shardId, StreamObserver<?> observer) {
        ShardMember member = members.get(shardId);
        if (member == null) {
            observer.onError(Status.UNAVAILABLE
                    .withDescription("This node runs no member of log shard " + shardId)
                    .asException());
        }
        return member;
    }
}
