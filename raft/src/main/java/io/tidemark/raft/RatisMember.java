package io.tidemark.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.tidemark.node.NodeContext;
import io.tidemark.raft.proto.MemberStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.io.CorruptedFileException;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A Ratis server with one group. Every inbound message passes the {@link RecoveryGuard}. */
final class RatisMember implements RaftMember {
    private static final Logger LOG = LoggerFactory.getLogger(RatisMember.class);
    private static final Duration TRANSFER_TIMEOUT = Duration.ofMillis(500);

    private final ClientId clientId = ClientId.randomId();
    private final AtomicLong nextCallId = new AtomicLong();
    private final AtomicLong followedTerm = new AtomicLong();
    private final String groupName;
    private final Path directory;
    private final RaftGroupId groupId;
    private final RecoveryGuard guard;
    private final StorageSync storageSync;
    private final GuardedTransport transport;
    private final StateMachineAdapter stateMachine;
    private final ExecutorService inboundExecutor;
    private final RaftServer server;
    private final RaftServer.Division division;
    private volatile boolean isRunning;

    RatisMember(
            NodeContext context,
            String groupName,
            List<String> members,
            Path directory,
            ReplicatedStateMachine delegate,
            Consumer<Throwable> failureHandler)
            throws IOException {
        String address = context.getConfig().getAddress();
        if (!members.contains(address)) {
            throw new IllegalArgumentException(
                    "This node's address " + address + " is not among the members of " + groupName + ": " + members);
        }
        this.groupName = groupName;
        this.directory = directory;
        groupId = RaftGroupId.valueOf(UUID.nameUUIDFromBytes(groupName.getBytes(UTF_8)));
        guard = new RecoveryGuard(
                members.stream().filter(member -> !member.equals(address)).toList());
        storageSync =
                new StorageSync(directory.resolve(groupId.getUuid().toString(), RaftStorageDirectory.CURRENT_DIR_NAME));
        transport = new GuardedTransport(context, groupName, members, guard, storageSync);
        stateMachine = new StateMachineAdapter(
                delegate,
                storageSync,
                failure -> {
                    if (isRunning) {
                        failureHandler.accept(failure);
                    }
                },
                () -> LOG.info("Leading {} in term {}", groupName, getStatus().getTerm()));
        Parameters parameters = new Parameters();
        parameters.put(GuardedRpcType.TRANSPORT_PARAMETER, transport, GuardedTransport.class);
        List<RaftPeer> peers = IntStream.range(0, members.size())
                .mapToObj(index -> RaftPeer.newBuilder()
                        .setId(GuardedTransport.toPeerId(index))
                        .build())
                .toList();
        server = RaftServer.newBuilder()
                .setServerId(GuardedTransport.toPeerId(members.indexOf(address)))
                .setGroup(RaftGroup.valueOf(groupId, peers))
                .setProperties(RatisProperties.createProperties(directory))
                .setParameters(parameters)
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setStateMachine(stateMachine)
                .build();
        try {
            server.start();
            checkLogContinuesSnapshot(server.getDivision(groupId), directory);
            storageSync.syncAfterStart(context.getConfig().dataDirectory());
        } catch (IOException | RuntimeException failure) {
            server.close();
            throw failure;
        }
        stateMachine.restoreLoadedState();
        // Nothing commits before the guard opens, so no entry is applied before the snapshot.
        transport.startRecovery();
        division = server.getDivision(groupId);
        inboundExecutor = Executors.newSingleThreadExecutor(
                Thread.ofPlatform().daemon().name(groupName + "-inbound").factory());
        isRunning = true;
    }

    /** Ratis accepts such a gap. The member then applies nothing, but still votes and can become the leader. */
    private static void checkLogContinuesSnapshot(RaftServer.Division division, Path directory) throws IOException {
        SnapshotInfo snapshot = division.getStateMachine().getLatestSnapshot();
        long snapshotIndex = snapshot == null ? -1 : snapshot.getIndex();
        long startIndex = division.getRaftLog().getStartIndex();
        if (startIndex > snapshotIndex + 1) {
            throw new CorruptedFileException(
                    directory.toFile(),
                    "the log starts at index " + startIndex + ", but the snapshot ends at " + snapshotIndex);
        }
    }

    /** The log of Ratis fails if two threads append at once, so all inbound messages run on this executor. */
    ExecutorService getInboundExecutor() {
        return inboundExecutor;
    }

    RecoveryGuard getGuard() {
        return guard;
    }

    MemberStatus getStatus() {
        TermIndex lastEntry = division.getRaftLog().getLastEntryTermIndex();
        SnapshotInfo snapshot = stateMachine.getLatestSnapshot();
        if (snapshot != null && (lastEntry == null || lastEntry.getIndex() < snapshot.getIndex())) {
            lastEntry = snapshot.getTermIndex();
        }
        return MemberStatus.newBuilder()
                .setTerm(division.getInfo().getCurrentTerm())
                .setLastEntryTerm(lastEntry == null ? -1 : lastEntry.getTerm())
                .setLastEntryIndex(lastEntry == null ? -1 : lastEntry.getIndex())
                .build();
    }

    RequestVoteReplyProto handleVote(RequestVoteRequestProto request) throws IOException {
        transport.checkVote(request);
        RequestVoteReplyProto reply = server.requestVote(request);
        if (!request.getPreVote() && reply.getServerReply().getSuccess()) {
            storageSync.syncDirectory();
        }
        return reply;
    }

    CompletableFuture<AppendEntriesReplyProto> handleAppend(AppendEntriesRequestProto request) throws IOException {
        checkLeader(request.getLeaderTerm());
        CompletableFuture<AppendEntriesReplyProto> result = server.appendEntriesAsync(request);
        OptionalLong truncationIndex = storageSync.takeTruncationIndex();
        storageSync.syncTerm(request.getLeaderTerm());
        return result.thenApply(reply -> {
            truncationIndex.ifPresent(this::syncTruncation);
            // Ratis acknowledges a retried entry as soon as it is in memory, even if its first fsync is still running.
            if (reply.getMatchIndex() > division.getRaftLog().getFlushIndex()) {
                throw new IllegalStateException("Entry " + reply.getMatchIndex() + " is not yet on disk");
            }
            long term = request.getLeaderTerm();
            boolean isCaughtUp = reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS
                    && request.getLeaderCommit() >= 0
                    && reply.getNextIndex() > request.getLeaderCommit();
            if (isCaughtUp && followedTerm.getAndSet(term) != term) {
                LOG.info(
                        "Following {} in term {}, caught up through index {}",
                        groupName,
                        term,
                        request.getLeaderCommit());
            }
            return reply;
        });
    }

    private void syncTruncation(long firstRemovedIndex) {
        try {
            storageSync.syncTruncation(firstRemovedIndex);
        } catch (IOException failure) {
            stateMachine.notifyLogFailed(failure, null);
            throw new UncheckedIOException(failure);
        }
    }

    InstallSnapshotReplyProto handleSnapshot(InstallSnapshotRequestProto request) throws IOException {
        checkLeader(request.getLeaderTerm());
        InstallSnapshotReplyProto reply = server.installSnapshot(request);
        if (reply.getResult() == InstallSnapshotResult.SUCCESS
                && request.getSnapshotChunk().getDone()) {
            stateMachine.syncInstalledSnapshot(
                    TermIndex.valueOf(request.getSnapshotChunk().getTermIndex()));
        }
        return reply;
    }

    /** The election that this starts sends ordinary vote requests, which pass the guard like any others. */
    StartLeaderElectionReplyProto handleTransfer(StartLeaderElectionRequestProto request) throws IOException {
        return server.startLeaderElection(request);
    }

    /** Blocks briefly. A failed transfer is harmless: the other members then elect a leader after their timeout. */
    void transferLeadership() {
        for (RaftPeer peer : division.getGroup().getPeers()) {
            if (division.getInfo().isLeader() && !peer.getId().equals(division.getId())) {
                try {
                    server.transferLeadership(new TransferLeadershipRequest(
                            clientId,
                            division.getId(),
                            groupId,
                            nextCallId.getAndIncrement(),
                            peer.getId(),
                            TRANSFER_TIMEOUT.toMillis()));
                } catch (IOException failure) {
                    LOG.warn("{} could not transfer its leadership: {}", division.getMemberId(), failure.toString());
                }
            }
        }
    }

    private void checkLeader(long leaderTerm) throws IOException {
        if (!guard.isLeaderAllowed(leaderTerm)) {
            throw new IOException("A recovering member cannot follow the leader of term " + leaderTerm);
        }
    }

    @Override
    public CompletableFuture<ByteString> proposeEntry(ByteString command) {
        RaftClientRequest request = RaftClientRequest.newBuilder()
                .setClientId(clientId)
                .setServerId(division.getId())
                .setGroupId(groupId)
                .setCallId(nextCallId.getAndIncrement())
                .setType(RaftClientRequest.writeRequestType())
                .setMessage(StateMachineAdapter.toMessage(command))
                .build();
        try {
            // The server's own method would first hand the request to another thread.
            return ((RaftClientAsynchronousProtocol) division)
                    .submitClientRequestAsync(request)
                    .thenCompose(reply -> reply.isSuccess()
                            ? CompletableFuture.completedFuture(ByteString.copyFrom(
                                    reply.getMessage().getContent().asReadOnlyByteBuffer()))
                            : CompletableFuture.<ByteString>failedFuture(reply.getException()));
        } catch (IOException | RuntimeException failure) {
            return CompletableFuture.failedFuture(failure);
        }
    }

    @Override
    public boolean isLeader() {
        return division.getInfo().isLeaderReady();
    }

    @Override
    public @Nullable String findLeader() {
        RaftPeerId leaderId = division.getInfo().getLeaderId();
        return leaderId == null ? null : transport.getAddress(leaderId);
    }

    @Override
    public void announceCommitIndex() {
        transport.listAppenders().forEach(FollowerAppender::announceCommitIndex);
    }

    @Override
    public ByteString readCommand(long index) throws IOException {
        LogEntryProto entry = division.getRaftLog().get(index);
        if (entry == null) {
            throw new IOException("Entry " + index + " is not in the log of " + division.getMemberId());
        }
        return StateMachineAdapter.getCommand(entry);
    }

    @Override
    public void compactLog(long term, long index, ByteString state) throws IOException {
        if (stateMachine.writeSnapshot(TermIndex.valueOf(term, index), state)) {
            purgeLog();
        }
    }

    @Override
    public long purgeLog() {
        SnapshotInfo snapshot = stateMachine.getLatestSnapshot();
        if (snapshot == null) {
            return 0;
        }
        division.getRaftLog().purge(snapshot.getIndex()).join();
        long startIndex = division.getRaftLog().getStartIndex();
        return startIndex < 0 ? snapshot.getIndex() + 1 : startIndex;
    }

    @Override
    public void deleteQuarantinedFiles() throws IOException {
        StorageRepair.deleteQuarantine(directory);
    }

    @Override
    public void close() throws IOException {
        isRunning = false;
        inboundExecutor.shutdown();
        server.close();
    }
}
