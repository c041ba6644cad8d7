package io.tidemark.controller;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.proto.ClusterStatus;
import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.CommandResult;
import io.tidemark.api.proto.Cut;
import io.tidemark.api.proto.ErasureStatus;
import io.tidemark.api.proto.Garbage;
import io.tidemark.api.proto.NodeReport;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.ShardReport;
import io.tidemark.controller.client.ClientProtocol;
import io.tidemark.controller.proto.IdentifiedCommand;
import io.tidemark.controller.proto.Reply;
import io.tidemark.controller.proto.Request;
import io.tidemark.controller.sequencer.StoredFormat;
import io.tidemark.node.EventLoop;
import io.tidemark.node.NodeContext;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A process's connection to the controller group. Futures complete on the cut listeners' thread; never block it. */
public final class RemoteControllerClient implements ControllerClient, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RemoteControllerClient.class);
    private static final long CONNECT_WARNING_INTERVAL_SECONDS = 10;
    private static final String CLOSED_MESSAGE = "The node is shutting down";

    private final NodeContext context;
    private final ControllerAddresses addresses;
    private final EventLoop loop = new EventLoop("controller-client");
    /** Separate from {@code loop}, so that a slow contributor cannot delay cuts. */
    private final EventLoop reporter = new EventLoop("controller-heartbeat");

    private final List<Consumer<Cut>> cutListeners = new CopyOnWriteArrayList<>();
    private final List<Consumer<NodeReport.Builder>> reportContributors = new CopyOnWriteArrayList<>();
    private final CountDownLatch firstView = new CountDownLatch(1);
    private final ClientProtocol protocol = new ClientProtocol(
            new SecureRandom().nextLong(),
            EventLoop::readMonotonicMicros,
            this::publishCut,
            ClientProtocol.MAX_LEADER_READER_COUNT);
    // Confined to `loop`.
    private final Map<String, WatchCall> callsByAddress = new HashMap<>();
    private final LeaderRelay relay = new LeaderRelay(this::openRelayedCall);
    private NodeReport latestReport;
    private boolean isClosed;

    private RemoteControllerClient(NodeContext context) throws IOException {
        this.addresses = new ControllerAddresses(context.getConfig());
        this.context = context;
        this.latestReport = NodeReport.newBuilder()
                .setNode(context.getConfig().toNodeInfo())
                .build();
    }

    /** Blocks until the first view has arrived or the thread is interrupted: nodes may start in any order. */
    public static RemoteControllerClient connect(NodeContext context) throws IOException {
        RemoteControllerClient client = new RemoteControllerClient(context);
        client.loop.repeatTask(client::maintainCalls, LeaderRelay.CHECK_INTERVAL_MICROS);
        client.reporter.repeatTask(client::sendHeartbeats, ClientProtocol.HEARTBEAT_INTERVAL_MICROS);
        try {
            while (!client.firstView.await(CONNECT_WARNING_INTERVAL_SECONDS, TimeUnit.SECONDS)) {
                LOG.warn("Waiting for a leader among the controllers {}", client.listControllers());
            }
        } catch (InterruptedException e) {
            client.close();
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("Interrupted while waiting for the controller");
        }
        return client;
    }

    /** Completes with the address of another live process that has this node's name. This node must then stop. */
    public CompletableFuture<String> awaitNameConflict() {
        return protocol.awaitNameConflict();
    }

    @Override
    public ClusterView getView() {
        return protocol.getView();
    }

    @Override
    public void addCutListener(Consumer<Cut> listener) {
        cutListeners.add(listener);
    }

    @Override
    public CompletableFuture<CutPage> readCuts(long afterTs) {
        return sendRequest(
                Request.newBuilder().setReadCuts(Request.ReadCuts.newBuilder().setAfterTs(afterTs)),
                reply -> new CutPage(
                        reply.getCuts().getCutsList().stream()
                                .map(StoredFormat::parseCut)
                                .toList(),
                        reply.getCuts().getThroughTs()));
    }

    @Override
    public CompletableFuture<Long> findIdleThroughTs(long collectionId, long afterTs) {
        return sendRequest(
                Request.newBuilder()
                        .setFindIdleThroughTs(Request.FindIdleThroughTs.newBuilder()
                                .setCollectionId(collectionId)
                                .setAfterTs(afterTs)),
                Reply::getIdleThroughTs);
    }

    @Override
    public CompletableFuture<Long> findPartitionIdleThroughTs(int partition, long afterTs) {
        return sendRequest(
                Request.newBuilder()
                        .setFindIdleThroughTs(Request.FindIdleThroughTs.newBuilder()
                                .setPartition(partition)
                                .setAfterTs(afterTs)),
                Reply::getIdleThroughTs);
    }

    @Override
    public CompletableFuture<Long> requestFreshCut() {
        return sendRequest(
                Request.newBuilder().setFreshCut(Request.FreshCut.newBuilder().setIsUrgent(true)), Reply::getFreshTs);
    }

    @Override
    public CompletableFuture<Long> awaitFreshCut() {
        return sendRequest(Request.newBuilder().setFreshCut(Request.FreshCut.getDefaultInstance()), Reply::getFreshTs);
    }

    @Override
    public CompletableFuture<CommandResult> submitCommand(Command command) {
        return sendRequest(
                Request.newBuilder().setCommand(IdentifiedCommand.newBuilder().setCommand(command)),
                Reply::getCommandResult);
    }

    @Override
    public void reportShard(ShardReport report) {
        loop.submitTask(() -> protocol.reportShard(report));
    }

    @Override
    public void addReportContributor(Consumer<NodeReport.Builder> contributor) {
        reportContributors.add(contributor);
    }

    @Override
    public CompletableFuture<ClusterStatus> getStatus() {
        return sendRequest(Request.newBuilder().setGetStatus(Request.GetStatus.getDefaultInstance()), Reply::getStatus);
    }

    @Override
    public CompletableFuture<List<PartitionManifest>> fetchManifests() {
        return sendRequest(
                Request.newBuilder().setGetManifests(Request.GetManifests.getDefaultInstance()),
                reply -> reply.getManifests().getManifestsList());
    }

    @Override
    public CompletableFuture<Garbage> getGarbage(boolean includeReferences) {
        return sendRequest(
                Request.newBuilder()
                        .setGetGarbage(Request.GetGarbage.newBuilder().setIncludeReferences(includeReferences)),
                Reply::getGarbage);
    }

    @Override
    public CompletableFuture<ErasureStatus> getPurge(long purgeTs) {
        return sendRequest(Request.newBuilder().setGetPurge(purgeTs), Reply::getPurge);
    }

    @Override
    public void close() {
        reporter.close();
        loop.submitTask(() -> {
            isClosed = true;
            callsByAddress.values().forEach(call -> call.closeCall(CLOSED_MESSAGE));
            relay.closeCall(CLOSED_MESSAGE);
            protocol.failAllRequests(CLOSED_MESSAGE);
        });
        loop.close();
    }

    private <T> CompletableFuture<T> sendRequest(Request.Builder request, Function<Reply, T> extractor) {
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        boolean isAccepted = loop.submitTask(() -> {
            protocol.submitRequest(request, reply);
            if (isClosed) {
                protocol.failAllRequests(CLOSED_MESSAGE);
            }
        });
        if (!isAccepted) {
            reply.completeExceptionally(new TidemarkException(ErrorCode.UNAVAILABLE, CLOSED_MESSAGE));
        }
        // Unlike thenApply, this gives callbacks the TidemarkException without a CompletionException around it.
        CompletableFuture<T> result = new CompletableFuture<>();
        var _ = reply.thenApply(extractor).thenAccept(result::complete).exceptionally(failure -> {
            result.completeExceptionally(Objects.requireNonNullElse(failure.getCause(), failure));
            return null;
        });
        return result;
    }

    private void maintainCalls() {
        protocol.expireRequests();
        Set<String> controllers = listControllers();
        callsByAddress.forEach((address, call) -> {
            if (!controllers.contains(address)) {
                call.closeCall("it is not a member");
            }
        });
        for (String address : controllers) {
            WatchCall call = callsByAddress.get(address);
            if (!isClosed && (call == null || call.isClosed())) {
                call = WatchCall.openCall(context, address, loop, protocol);
                callsByAddress.put(address, call);
                call.sendMessage(protocol.buildHeartbeat(latestReport));
            }
        }
        if (!isClosed) {
            relay.checkStreams(callsByAddress.values().stream()
                    .filter(call -> controllers.contains(call.getAddress()))
                    .toList());
        }
    }

    private WatchCall openRelayedCall(String address) {
        WatchCall call = WatchCall.openRelayedCall(context, address, loop, protocol);
        call.sendMessage(protocol.buildHeartbeat(latestReport));
        return call;
    }

    private Set<String> listControllers() {
        return addresses.listAddresses(protocol.getControllerMembership(), firstView.getCount() == 0);
    }

    private void sendHeartbeats() {
        addresses.storeMembership(protocol.getControllerMembership());
        NodeReport.Builder report = NodeReport.newBuilder()
                .setNode(context.getConfig().toNodeInfo())
                .setWallClockMicros(ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()));
        reportContributors.forEach(contributor -> contributor.accept(report));
        loop.submitTask(() -> {
            latestReport = report.build();
            protocol.sendHeartbeats(
                    latestReport,
                    callsByAddress.values().stream()
                            .filter(call -> !call.isClosed())
                            .toList());
            WatchCall relayedCall = relay.findCall();
            if (relayedCall != null) {
                relayedCall.sendMessage(protocol.buildHeartbeat(latestReport));
            }
        });
    }

    private void publishCut(Cut cut) {
        firstView.countDown();
        for (Consumer<Cut> listener : cutListeners) {
            try {
                listener.accept(cut);
            } catch (RuntimeException e) {
                LOG.error("A listener failed on cut {}", cut.getTs(), e);
            }
        }
    }
}
