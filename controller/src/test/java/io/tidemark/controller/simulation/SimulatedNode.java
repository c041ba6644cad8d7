package io.tidemark.controller.simulation;

import io.tidemark.api.TidemarkException;
import io.tidemark.api.cluster.Assignments;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.CommandResult;
import io.tidemark.api.proto.Cut;
import io.tidemark.api.proto.NodeInfo;
import io.tidemark.api.proto.NodeReport;
import io.tidemark.api.proto.ShardReport;
import io.tidemark.controller.client.ClientProtocol;
import io.tidemark.controller.client.MemberStream;
import io.tidemark.controller.leader.Session;
import io.tidemark.controller.proto.ClientMessage;
import io.tidemark.controller.proto.IdentifiedCommand;
import io.tidemark.controller.proto.Reply;
import io.tidemark.controller.proto.Request;
import io.tidemark.controller.proto.ServerMessage;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A client process with a stream to each member. */
final class SimulatedNode {
    /** The first reader starts on the leader alone, and all readers use followers once there is a second. */
    static final int MAX_LEADER_READER_COUNT = 1;

    final String name;
    int leaderMessageCount;
    int followerMessageCount;
    private final Scheduler scheduler;
    private final SimulatedGroup group;
    private final Invariants invariants;
    private final ClientProtocol protocol;
    private final NodeReport report;
    private final Connection[] connections = new Connection[3];
    private long latestTs;

    SimulatedNode(String name, List<String> roles, Scheduler scheduler, SimulatedGroup group, Invariants invariants) {
        this.name = name;
        this.scheduler = scheduler;
        this.group = group;
        this.invariants = invariants;
        protocol = new ClientProtocol(
                scheduler.getRandom().nextLong(), scheduler::getNowMicros, this::handleCut, MAX_LEADER_READER_COUNT);
        report = NodeReport.newBuilder()
                .setNode(NodeInfo.newBuilder().setName(name).setAddress(name).addAllRoles(roles))
                .build();
        maintainConnections();
        scheduler.repeatAction(() -> 200_000, this::maintainConnections);
        scheduler.repeatAction(
                () -> ClientProtocol.HEARTBEAT_INTERVAL_MICROS,
                () -> protocol.sendHeartbeats(
                        report,
                        Arrays.stream(connections)
                                .filter(connection -> !connection.isClosed)
                                .toList()));
    }

    boolean hasView() {
        return latestTs != 0;
    }

    ClusterView getView() {
        return protocol.getView();
    }

    void reportShard(ShardReport shardReport) {
        protocol.reportShard(shardReport);
    }

    /** Calls {@code handler} on success, as an event of its own, so that a future cannot swallow a failed assertion. */
    void sendRequest(Request.Builder request, Consumer<Reply> handler) {
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        var _ = reply.thenAccept(value -> scheduler.scheduleAt(0, () -> handler.accept(value)));
        protocol.submitRequest(request, reply);
    }

    void submitCommand(Command command, Consumer<CommandResult> handler) {
        sendRequest(
                Request.newBuilder().setCommand(IdentifiedCommand.newBuilder().setCommand(command)), reply -> {
                    Invariants.checkInvariant(
                            "ViewIncludesReply",
                            latestTs >= reply.getCommandResult().getTs());
                    handler.accept(reply.getCommandResult());
                });
    }

    /** Calls {@code handler} at once with the failure of {@code command}. */
    void submitFallibleCommand(Command command, Consumer<TidemarkException> handler) {
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        var _ = reply.whenComplete((_, failure) -> {
            if (failure instanceof TidemarkException error) {
                handler.accept(error);
            }
        });
        protocol.submitRequest(
                Request.newBuilder().setCommand(IdentifiedCommand.newBuilder().setCommand(command)), reply);
    }

    void breakConnection(int index) {
        Connection connection = connections[index];
        connection.isClosed = true;
        connection.outbound.deliverInOrder(
                () -> connection.process.runAction(member -> member.closeSession(connection)));
    }

    void stallConnection(int index, long durationMicros) {
        Connection connection = connections[index];
        (scheduler.getRandom().nextBoolean() ? connection.inbound : connection.outbound).stallLink(durationMicros);
    }

    void stallInboundLink(int index, long durationMicros) {
        connections[index].inbound.stallLink(durationMicros);
    }

    private void handleCut(Cut cut) {
        Invariants.checkInvariant("MonotonicView", cut.getTs() > latestTs);
        latestTs = cut.getTs();
        BitSet followedPartitions = Assignments.getPartitions(getView(), name, Role.KEYWORD_READER);
        if (report.getNode().getRolesList().contains("indexer")) {
            followedPartitions.set(0, getView().getPartitionCount());
        }
        invariants.checkView(getView(), followedPartitions);
    }

    private void maintainConnections() {
        protocol.expireRequests();
        for (int i = 0; i < connections.length; i++) {
            if (connections[i] == null || connections[i].isClosed || !connections[i].process.isRunning) {
                connections[i] = new Connection(group.processes.get(i));
                connections[i].sendMessage(protocol.buildHeartbeat(report));
            }
        }
    }

    private final class Connection implements MemberStream, Session {
        final SimulatedGroup.Process process;
        final Scheduler.Link outbound = scheduler.new Link();
        final Scheduler.Link inbound = scheduler.new Link();
        boolean isClosed;

        Connection(SimulatedGroup.Process process) {
            this.process = process;
        }

        @Override
        public void sendMessage(ClientMessage message) {
            if (!isClosed) {
                outbound.deliverInOrder(() -> process.runAction(member -> member.handleMessage(this, message)));
            }
        }

        @Override
        public void sendMessage(ServerMessage message) {
            inbound.deliverInOrder(() -> {
                if (!isClosed && process.isRunning) {
                    followerMessageCount += message.getIsFromFollower() ? 1 : 0;
                    leaderMessageCount += message.getIsFromFollower() ? 0 : 1;
                    protocol.handleMessage(this, message);
                }
            });
        }
    }
}
