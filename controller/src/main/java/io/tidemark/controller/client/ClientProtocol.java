package io.tidemark.controller.client;

import io.tidemark.api.CommitUnknownException;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.Cut;
import io.tidemark.api.proto.GroupMembership;
import io.tidemark.api.proto.NodeReport;
import io.tidemark.api.proto.ShardReport;
import io.tidemark.controller.proto.ClientMessage;
import io.tidemark.controller.proto.CommandId;
import io.tidemark.controller.proto.Heartbeat;
import io.tidemark.controller.proto.Reply;
import io.tidemark.controller.proto.Request;
import io.tidemark.controller.proto.ServerMessage;
import io.tidemark.controller.proto.ViewUpdate;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Follows the controller's leader without a failure detector. The node has a stream to every member, and a member
 * sends a full view when it starts to lead. The sender with the highest term then gets all unanswered requests again.
 * Updates and replies are accepted from any member, because members send only committed state.
 */
public final class ClientProtocol {
    public static final long HEARTBEAT_INTERVAL_MICROS = 1_000_000;
    static final long REQUEST_TIMEOUT_MICROS = 5_000_000;
    /** Up to this many readers take their cuts from the leader alone, which saves a message delay. */
    public static final int MAX_LEADER_READER_COUNT = 32;

    /**
     * The replies to these requests can take megabytes, and share the stream with the cuts and freshness proofs. Only one
     * request of each kind is in flight, which bounds the bytes that a cut can wait behind.
     */
    private static final Set<Request.KindCase> LARGE_REPLY_KINDS = Set.of(
            Request.KindCase.READ_CUTS,
            Request.KindCase.GET_STATUS,
            Request.KindCase.GET_GARBAGE,
            Request.KindCase.GET_MANIFESTS,
            Request.KindCase.GET_PURGE);

    private final long clientId;
    private final FollowerSelector followerSelector;
    private final LongSupplier monotonicMicros;
    private final Consumer<Cut> cutListener;
    /** In order of deadline. */
    private final LinkedHashMap<Long, PendingRequest> pendingRequests = new LinkedHashMap<>();

    /** The pending requests of each of {@link #LARGE_REPLY_KINDS}, oldest first. */
    private final Map<Request.KindCase, Deque<PendingRequest>> queuesByKind = new EnumMap<>(Request.KindCase.class);

    private final Map<Integer, ShardReport> latestShardReports = new TreeMap<>();
    private final CompletableFuture<String> nameOwnerAddress = new CompletableFuture<>();
    private volatile @Nullable LocalView view;
    private volatile GroupMembership controllerMembership = GroupMembership.getDefaultInstance();
    private @Nullable MemberStream leader;
    private long leaderTerm;
    private long latestCutMicros;
    private long nextRequestId;
    /** The latest deadline of a command that was sent and never answered. Later commands wait until the view has reached it. */
    private long unknownThroughTs;

    private boolean hasQueuedCommands;

    private static final class PendingRequest {
        ClientMessage message;
        final long deadlineMicros;
        final CompletableFuture<Reply> reply;
        /** True while the request waits for the outcome of an earlier one, or is a command that has not been sent. */
        boolean isQueued;

        PendingRequest(ClientMessage message, long deadlineMicros, CompletableFuture<Reply> reply) {
            this.message = message;
            this.deadlineMicros = deadlineMicros;
            this.reply = reply;
        }
    }

    /** {@code clientId} is random for each process start; it makes command ids unique. */
    public ClientProtocol(
            long clientId, LongSupplier monotonicMicros, Consumer<Cut> cutListener, int maxLeaderReaderCount) {
        this.followerSelector = new FollowerSelector(maxLeaderReaderCount, clientId);
        this.clientId = clientId;
        this.monotonicMicros = monotonicMicros;
        this.cutListener = cutListener;
    }

    /** Thread-safe once the cut listener has been called. */
    public ClusterView getView() {
        return Objects.requireNonNull(view, "No view has arrived from the controller");
    }

    /** Returns the latest membership that any controller node has announced. Thread-safe. */
    public GroupMembership getControllerMembership() {
        return controllerMembership;
    }

    /** Completes if the leader has bound this node's name to another address. Thread-safe. */
    public CompletableFuture<String> awaitNameConflict() {
        return nameOwnerAddress;
    }

    /** A member ignores a stream until its first heartbeat. */
    public ClientMessage buildHeartbeat(NodeReport report) {
        LocalView current = view;
        boolean knowsLostWrites = current != null && current.knowsLostWrites();
        return ClientMessage.newBuilder()
                .setHeartbeat(Heartbeat.newBuilder()
                        .setReport(
                                knowsLostWrites
                                        ? report.toBuilder()
                                                .setKnowsLostWrites(true)
                                                .build()
                                        : report)
                        .setKnownTs(getKnownTs())
                        .setKnownTsAgeMicros(view == null ? 0 : monotonicMicros.getAsLong() - latestCutMicros))
                .build();
    }

    /** @param streams the open streams to the members */
    public void sendHeartbeats(NodeReport report, List<? extends MemberStream> streams) {
        ClientMessage.Builder message = buildHeartbeat(report).toBuilder();
        LocalView current = view;
        if (current != null) {
            List<? extends MemberStream> followers =
                    streams.stream().filter(stream -> !stream.equals(leader)).toList();
            message.getHeartbeatBuilder()
                    .setFollowerState(followerSelector.updateSelection(report.getNode(), current, followers));
        }
        for (MemberStream stream : streams) {
            message.getHeartbeatBuilder().setRequestsCuts(followerSelector.isSelected(stream));
            stream.sendMessage(message.build());
        }
    }

    /** Completes {@code reply} with the answer or a {@link TidemarkException}. Assigns the request and command ids. */
    public void submitRequest(Request.Builder request, CompletableFuture<Reply> reply) {
        long requestId = nextRequestId++;
        if (request.hasCommand()) {
            request.getCommandBuilder()
                    .setId(CommandId.newBuilder().setClientId(clientId).setRequestId(requestId));
        }
        ClientMessage message =
                ClientMessage.newBuilder().setRequest(request.setId(requestId)).build();
        PendingRequest pending =
                new PendingRequest(message, monotonicMicros.getAsLong() + REQUEST_TIMEOUT_MICROS, reply);
        pendingRequests.put(requestId, pending);
        if (LARGE_REPLY_KINDS.contains(request.getKindCase())) {
            pending.isQueued = true;
            queuesByKind
                    .computeIfAbsent(request.getKindCase(), _ -> new ArrayDeque<>())
                    .add(pending);
            advanceQueues();
        } else if (request.hasCommand()) {
            pending.isQueued = true;
            hasQueuedCommands = true;
            sendQueuedCommands();
        } else {
            sendToLeader(message);
        }
    }

    /** Sets the deadline of each command as it is first sent, so that a wait in the queue does not use it up. */
    private void sendQueuedCommands() {
        long knownTs = getKnownTs();
        if (!hasQueuedCommands || leader == null || knownTs < unknownThroughTs) {
            return;
        }
        hasQueuedCommands = false;
        for (PendingRequest pending : pendingRequests.values()) {
            if (pending.isQueued && pending.message.getRequest().hasCommand()) {
                ClientMessage.Builder message = pending.message.toBuilder();
                Command.Builder command = message.getRequestBuilder()
                        .getCommandBuilder()
                        .setIssuedTs(knownTs)
                        .getCommandBuilder();
                long callerDeadlineTs = command.getCommitDeadlineTs();
                command.setCommitDeadlineTs(Math.min(
                        callerDeadlineTs == 0 ? Long.MAX_VALUE : callerDeadlineTs, knownTs + REQUEST_TIMEOUT_MICROS));
                pending.message = message.build();
                pending.isQueued = false;
                sendToLeader(pending.message);
            }
        }
    }

    /** Removes the answered and expired requests from each queue, and sends its first one unless that is in flight. */
    private void advanceQueues() {
        for (Deque<PendingRequest> queue : queuesByKind.values()) {
            while (!queue.isEmpty()
                    && !pendingRequests.containsKey(
                            queue.getFirst().message.getRequest().getId())) {
                queue.removeFirst();
            }
            if (!queue.isEmpty() && queue.getFirst().isQueued) {
                queue.getFirst().isQueued = false;
                sendToLeader(queue.getFirst().message);
            }
        }
    }

    public void reportShard(ShardReport report) {
        latestShardReports.put(report.getShardId(), report);
        sendToLeader(ClientMessage.newBuilder().setShardReport(report).build());
    }

    public void handleMessage(MemberStream stream, ServerMessage message) {
        if (!message.getNameOwnerAddress().isEmpty()) {
            nameOwnerAddress.complete(message.getNameOwnerAddress());
        }
        if (message.getControllerMembership().getVersion() > controllerMembership.getVersion()) {
            controllerMembership = message.getControllerMembership();
        }
        for (ViewUpdate update : message.getUpdatesList()) {
            handleUpdate(stream, update, message.getIsFromFollower());
        }
        for (Reply reply : message.getRepliesList()) {
            PendingRequest request = pendingRequests.remove(reply.getRequestId());
            if (request != null && reply.hasFailure()) {
                request.reply.completeExceptionally(TidemarkException.fromFailure(reply.getFailure()));
            } else if (request != null) {
                request.reply.complete(reply);
            }
        }
        advanceQueues();
        sendQueuedCommands();
    }

    /** A node can have a direct and a relayed stream to one leader. The next to deliver a cut replaces a closed one. */
    public void removeStream(MemberStream stream) {
        if (stream.equals(leader)) {
            leader = null;
        }
    }

    /** Returns true if requests and shard reports are sent on {@code stream}. */
    public boolean isLeaderStream(MemberStream stream) {
        return stream.equals(leader);
    }

    public void expireRequests() {
        failRequests(
                monotonicMicros.getAsLong(),
                "No controller leader answered within " + REQUEST_TIMEOUT_MICROS / 1000
                        + " ms; check that a majority of the controller nodes is reachable");
        advanceQueues();
    }

    public void failAllRequests(String message) {
        failRequests(Long.MAX_VALUE, message);
    }

    private void failRequests(long deadlineMicros, String message) {
        while (!pendingRequests.isEmpty() && pendingRequests.firstEntry().getValue().deadlineMicros <= deadlineMicros) {
            PendingRequest pending = pendingRequests.pollFirstEntry().getValue();
            Request request = pending.message.getRequest();
            if (request.hasCommand() && !pending.isQueued) {
                long commitDeadlineTs = request.getCommand().getCommand().getCommitDeadlineTs();
                unknownThroughTs = Math.max(unknownThroughTs, commitDeadlineTs);
                pending.reply.completeExceptionally(new CommitUnknownException(message, commitDeadlineTs));
            } else {
                pending.reply.completeExceptionally(new TidemarkException(ErrorCode.UNAVAILABLE, message));
            }
        }
    }

    private void handleUpdate(MemberStream stream, ViewUpdate update, boolean isFromFollower) {
        LocalView current = view == null ? new LocalView(update.getGenesis()) : view;
        boolean isNewCut = current.applyUpdate(update);
        if (isNewCut) {
            latestCutMicros = monotonicMicros.getAsLong();
        }
        view = current;
        if (isFromFollower) {
            followerSelector.recordCut(stream, update.getCut().getTs());
        } else if ((update.hasGenesis() || leader == null) && update.getTerm() >= leaderTerm) {
            leader = stream;
            leaderTerm = update.getTerm();
            List.copyOf(latestShardReports.values()).forEach(this::reportShard);
            pendingRequests.values().stream()
                    .filter(request -> !request.isQueued)
                    .forEach(request -> sendToLeader(request.message));
        }
        if (isNewCut) {
            cutListener.accept(update.getCut());
        }
    }

    private void sendToLeader(ClientMessage message) {
        if (leader != null) {
            leader.sendMessage(message);
        }
    }

    private long getKnownTs() {
        LocalView current = view;
        return current == null ? 0 : current.getLatestCut().getTs();
    }
}
