package io.tidemark.raft;

import io.grpc.stub.StreamObserver;
import io.tidemark.raft.proto.ExcludeMemberRequest;
import io.tidemark.raft.proto.ExcludeMemberResponse;
import io.tidemark.raft.proto.MemberStatus;
import io.tidemark.raft.proto.MemberStatusRequest;
import io.tidemark.raft.proto.RaftServiceGrpc;
import io.tidemark.raft.proto.RatisMessage;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;

/** Routes inbound Raft messages to this process's members. */
final class RaftRpcService extends RaftServiceGrpc.RaftServiceImplBase {
    private final Map<String, RatisMember> members = new ConcurrentHashMap<>();
    private final Set<String> excludedAddresses = new HashSet<>();

    /** A log shard starts only once the controller group is back, so an exclusion also covers later groups. */
    synchronized void addMember(String groupName, RatisMember member) {
        excludedAddresses.forEach(member.getGuard()::excludeMember);
        members.put(groupName, member);
    }

    List<RatisMember> listMembers() {
        return List.copyOf(members.values());
    }

    @Override
    public void requestVote(RatisMessage request, StreamObserver<RatisMessage> observer) {
        dispatchCall(
                request.getGroupName(),
                observer,
                member -> CompletableFuture.completedFuture(wrapReply(member.handleVote(
                        RequestVoteRequestProto.parseFrom(request.getPayload().toByteArray())))));
    }

    @Override
    public void appendEntries(RatisMessage request, StreamObserver<RatisMessage> observer) {
        CallStreams.serveCall(handleAppend(request), observer);
    }

    @Override
    public StreamObserver<RatisMessage> streamAppends(StreamObserver<RatisMessage> observer) {
        return CallStreams.serveStream(observer, this::handleAppend);
    }

    private CompletableFuture<RatisMessage> handleAppend(RatisMessage request) {
        return runHandler(
                request.getGroupName(),
                member -> member.handleAppend(AppendEntriesRequestProto.parseFrom(
                                request.getPayload().toByteArray()))
                        .thenApply(RaftRpcService::wrapReply));
    }

    @Override
    public void installSnapshot(RatisMessage request, StreamObserver<RatisMessage> observer) {
        dispatchCall(
                request.getGroupName(),
                observer,
                member -> CompletableFuture.completedFuture(
                        wrapReply(member.handleSnapshot(InstallSnapshotRequestProto.parseFrom(
                                request.getPayload().toByteArray())))));
    }

    @Override
    public void startElection(RatisMessage request, StreamObserver<RatisMessage> observer) {
        dispatchCall(
                request.getGroupName(),
                observer,
                member -> CompletableFuture.completedFuture(
                        wrapReply(member.handleTransfer(StartLeaderElectionRequestProto.parseFrom(
                                request.getPayload().toByteArray())))));
    }

    @Override
    public void getMemberStatus(MemberStatusRequest request, StreamObserver<MemberStatus> observer) {
        dispatchCall(request.getGroupName(), observer, member -> CompletableFuture.completedFuture(member.getStatus()));
    }

    @Override
    public synchronized void excludeMember(
            ExcludeMemberRequest request, StreamObserver<ExcludeMemberResponse> observer) {
        ExcludeMemberResponse.Builder response = ExcludeMemberResponse.newBuilder();
        members.forEach((groupName, member) -> {
            if (member.getGuard().excludeMember(request.getAddress())) {
                response.addGroupNames(groupName);
                excludedAddresses.add(request.getAddress());
            }
        });
        observer.onNext(response.build());
        observer.onCompleted();
    }

    private static RatisMessage wrapReply(MessageLite reply) {
        return RatisMessage.newBuilder()
                .setPayload(GuardedTransport.serializeMessage(reply))
                .build();
    }

    private <T> void dispatchCall(String groupName, StreamObserver<T> observer, Handler<T> handler) {
        CallStreams.serveCall(runHandler(groupName, handler), observer);
    }

    private <T> CompletableFuture<T> runHandler(String groupName, Handler<T> handler) {
        RatisMember member = members.get(groupName);
        if (member == null || member.getInboundExecutor().isShutdown()) {
            return CompletableFuture.failedFuture(new IOException(groupName + " is not running"));
        }
        return CompletableFuture.completedFuture(member)
                .thenComposeAsync(handler::handleSafely, member.getInboundExecutor());
    }

    private interface Handler<T> {
        CompletableFuture<T> handleCall(RatisMember member) throws IOException;

        default CompletableFuture<T> handleSafely(RatisMember member) {
            try {
                return handleCall(member);
            } catch (IOException failure) {
                return CompletableFuture.failedFuture(failure);
            }
        }
    }
}
