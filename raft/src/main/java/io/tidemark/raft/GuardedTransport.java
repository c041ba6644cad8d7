package io.tidemark.raft;

import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.StatusRuntimeException;
import io.tidemark.node.NodeContext;
import io.tidemark.raft.proto.MemberStatusRequest;
import io.tidemark.raft.proto.RaftServiceGrpc;
import io.tidemark.raft.proto.RaftServiceGrpc.RaftServiceBlockingStub;
import io.tidemark.raft.proto.RatisMessage;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiFunction;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends one member's Raft messages over the node's own channels. A Ratis peer id is the member's index in the group,
 * so the Raft log stores no address.
 */
final class GuardedTransport implements RaftServerRpc {
    private static final Logger LOG = LoggerFactory.getLogger(GuardedTransport.class);
    private static final Duration CONTROL_TIMEOUT = Duration.ofMillis(500);
    private static final Duration DATA_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration LIVENESS_INTERVAL = Duration.ofMillis(100);
    private static final Duration STATUS_RETRY_INTERVAL = Duration.ofMillis(100);
    private static final int STATUS_ATTEMPTS_PER_WARNING = 100;

    private final NodeContext context;
    private final String groupName;
    private final List<String> members;
    private final RecoveryGuard guard;
    private final StorageSync storageSync;
    private final CallStreams<RatisMessage, RatisMessage> appendStreams;
    private final Map<RaftPeerId, FollowerAppender> appenders = new ConcurrentHashMap<>();
    private final Thread statusThread = Thread.ofVirtual().unstarted(this::collectStatuses);

    GuardedTransport(
            NodeContext context, String groupName, List<String> members, RecoveryGuard guard, StorageSync storageSync) {
        this.context = context;
        this.groupName = groupName;
        this.members = members;
        this.guard = guard;
        this.storageSync = storageSync;
        this.appendStreams = new CallStreams<>(
                RaftServiceGrpc.getStreamAppendsMethod(),
                RaftServiceGrpc.getAppendEntriesMethod(),
                context::getChannel);
    }

    static RaftPeerId toPeerId(int memberIndex) {
        return RaftPeerId.valueOf(Integer.toString(memberIndex));
    }

    static ByteString serializeMessage(MessageLite message) {
        return UnsafeByteOperations.unsafeWrap(message.toByteArray());
    }

    String getAddress(RaftPeerId peerId) {
        return members.get(Integer.parseInt(peerId.toString()));
    }

    FollowerAppender createAppender(RaftServer.Division division, LeaderState state, FollowerInfo follower) {
        FollowerAppender appender = new FollowerAppender(this, division, state, follower);
        appenders.put(follower.getId(), appender);
        return appender;
    }

    /** Returns the appenders of this member's latest leadership, which may have ended. */
    Collection<FollowerAppender> listAppenders() {
        return appenders.values();
    }

    void checkVote(RequestVoteRequestProto request) throws IOException {
        TermIndex lastEntry = TermIndex.valueOf(
                request.getCandidateLastEntry().getTerm(),
                request.getCandidateLastEntry().getIndex());
        if (!guard.isVoteAllowed(request.getPreVote(), request.getCandidateTerm(), lastEntry)) {
            throw new IOException("A recovering member of " + groupName + " cannot take part in the election of term "
                    + request.getCandidateTerm() + " with last entry " + lastEntry);
        }
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        checkVote(request);
        if (!request.getPreVote()) {
            storageSync.syncTerm(request.getCandidateTerm());
        }
        return RequestVoteReplyProto.parseFrom(sendMessage(
                request.getServerRequest(), request, CONTROL_TIMEOUT, RaftServiceBlockingStub::requestVote));
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) throws IOException {
        return appendEntries(request, () -> {});
    }

    /**
     * @param livenessListener called on an event loop whenever the follower proves to be in the request's term while the
     *     request is still running
     */
    AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request, Runnable livenessListener)
            throws IOException {
        Duration timeout = request.getEntriesCount() == 0 ? CONTROL_TIMEOUT : DATA_TIMEOUT;
        String address = getRecipient(request.getServerRequest());
        CompletableFuture<RatisMessage> reply = appendStreams.sendRequest(address, wrapRequest(request));
        try {
            for (long waitCount = timeout.dividedBy(LIVENESS_INTERVAL); ; ) {
                try {
                    return AppendEntriesReplyProto.parseFrom(
                            reply.get(LIVENESS_INTERVAL.toNanos(), TimeUnit.NANOSECONDS)
                                    .getPayload()
                                    .toByteArray());
                } catch (TimeoutException exception) {
                    if (--waitCount == 0) {
                        throw exception;
                    }
                    checkLiveness(address, request.getLeaderTerm(), livenessListener);
                }
            }
        } catch (ExecutionException | TimeoutException exception) {
            throw createCallFailure(address, Throwables.getRootCause(exception));
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("Interrupted while appending to " + groupName + " at " + address);
        } finally {
            reply.cancel(false);
        }
    }

    private void checkLiveness(String address, long term, Runnable listener) {
        var status = RaftServiceGrpc.newFutureStub(context.getChannel(address))
                .withDeadlineAfter(CONTROL_TIMEOUT)
                .getMemberStatus(
                        MemberStatusRequest.newBuilder().setGroupName(groupName).build());
        status.addListener(
                () -> {
                    if (status.state() == Future.State.SUCCESS
                            && status.resultNow().getTerm() == term) {
                        listener.run();
                    }
                },
                Runnable::run);
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) throws IOException {
        return InstallSnapshotReplyProto.parseFrom(sendMessage(
                request.getServerRequest(), request, DATA_TIMEOUT, RaftServiceBlockingStub::installSnapshot));
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
            throws IOException {
        return StartLeaderElectionReplyProto.parseFrom(sendMessage(
                request.getServerRequest(), request, CONTROL_TIMEOUT, RaftServiceBlockingStub::startElection));
    }

    private byte[] sendMessage(
            RaftRpcRequestProto header,
            MessageLite request,
            Duration timeout,
            BiFunction<RaftServiceBlockingStub, RatisMessage, RatisMessage> method)
            throws IOException {
        String address = getRecipient(header);
        try {
            return method.apply(createStub(address, timeout), wrapRequest(request))
                    .getPayload()
                    .toByteArray();
        } catch (StatusRuntimeException exception) {
            throw createCallFailure(address, exception);
        }
    }

    private String getRecipient(RaftRpcRequestProto header) {
        return getAddress(RaftPeerId.valueOf(header.getReplyId()));
    }

    private RatisMessage wrapRequest(MessageLite request) {
        return RatisMessage.newBuilder()
                .setGroupName(groupName)
                .setPayload(serializeMessage(request))
                .build();
    }

    private IOException createCallFailure(String address, Throwable cause) {
        return new IOException("Cannot reach " + groupName + " at " + address + ": " + cause);
    }

    private RaftServiceBlockingStub createStub(String address, Duration timeout) {
        return RaftServiceGrpc.newBlockingStub(context.getChannel(address)).withDeadlineAfter(timeout);
    }

    private void collectStatuses() {
        MemberStatusRequest request =
                MemberStatusRequest.newBuilder().setGroupName(groupName).build();
        try {
            for (int attempt = 1; !guard.listPendingMembers().isEmpty(); attempt++) {
                for (String member : guard.listPendingMembers()) {
                    try {
                        guard.recordStatus(
                                member, createStub(member, DATA_TIMEOUT).getMemberStatus(request));
                    } catch (StatusRuntimeException exception) {
                        if (attempt % STATUS_ATTEMPTS_PER_WARNING == 0) {
                            LOG.warn(
                                    "{} cannot rejoin until {} replies ({}). If that node is gone for good, run"
                                            + " `tidemark exclude-member`",
                                    groupName,
                                    member,
                                    exception.getMessage());
                        }
                    }
                }
                Thread.sleep(STATUS_RETRY_INTERVAL);
            }
        } catch (InterruptedException exception) {
            LOG.debug("{} closed during recovery", groupName);
        }
    }

    void startRecovery() {
        statusThread.start();
    }

    @Override
    public void start() {}

    @Override
    public void close() {
        statusThread.interrupt();
    }

    @Override
    public InetSocketAddress getInetSocketAddress() {
        return new InetSocketAddress(
                context.getConfig().host(), context.getConfig().rpcPort());
    }

    @Override
    public RpcType getRpcType() {
        return new GuardedRpcType();
    }

    @Override
    public void addRaftPeers(Collection<RaftPeer> peers) {}

    @Override
    public void handleException(RaftPeerId serverId, Exception exception, boolean reconnect) {}
}
