package io.tidemark.controller;

import io.grpc.stub.ClientCallStreamObserver;
import io.grpc.stub.ClientResponseObserver;
import io.tidemark.controller.client.ClientProtocol;
import io.tidemark.controller.client.MemberStream;
import io.tidemark.controller.proto.ClientMessage;
import io.tidemark.controller.proto.ControllerGrpc;
import io.tidemark.controller.proto.RelayGrpc;
import io.tidemark.controller.proto.ServerMessage;
import io.tidemark.node.EventLoop;
import io.tidemark.node.NodeContext;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's stream to one controller member. All methods except the gRPC callbacks run on the client's loop. */
final class WatchCall implements MemberStream, ClientResponseObserver<ClientMessage, ServerMessage> {
    private static final Logger LOG = LoggerFactory.getLogger(WatchCall.class);
    private static final int MAX_QUEUED_BYTES = 64 << 10;

    private final String address;
    private final EventLoop loop;
    private final ClientProtocol protocol;
    private final SendBudget budget = new SendBudget(() -> getRequests().isReady());
    private final AtomicLong queuedBytes = new AtomicLong();
    private final Queue<Long> pendingPings = new ArrayDeque<>();
    private @Nullable ClientCallStreamObserver<ClientMessage> requests;
    private boolean isClosed;
    private boolean hasFailed;
    private boolean hasLeaderContact;
    private long acknowledgedPing;

    private WatchCall(String address, EventLoop loop, ClientProtocol protocol) {
        this.address = address;
        this.loop = loop;
        this.protocol = protocol;
    }

    static WatchCall openCall(NodeContext context, String address, EventLoop loop, ClientProtocol protocol) {
        WatchCall call = new WatchCall(address, loop, protocol);
        ControllerGrpc.newStub(context.getChannel(address)).watch(call);
        return call;
    }

    /** Opens a stream to the leader through the follower at {@code address}. */
    static WatchCall openRelayedCall(NodeContext context, String address, EventLoop loop, ClientProtocol protocol) {
        WatchCall call = new WatchCall(address, loop, protocol);
        RelayGrpc.newStub(context.getChannel(address)).watchLeader(call);
        return call;
    }

    String getAddress() {
        return address;
    }

    /** Returns true if a leader has sent a cut since the previous call. */
    boolean takeLeaderContact() {
        boolean hadContact = hasLeaderContact;
        hasLeaderContact = false;
        return hadContact;
    }

    /** Sends ping {@code checkNumber}, and returns the age in checks of the oldest ping that is not acknowledged. */
    long measureDelay(long checkNumber) {
        pendingPings.removeIf(ping -> ping <= acknowledgedPing);
        pendingPings.add(checkNumber);
        sendMessage(ClientMessage.newBuilder().setPing(checkNumber).build());
        return checkNumber - pendingPings.element();
    }

    boolean hasAcknowledgedPing() {
        return acknowledgedPing > 0;
    }

    boolean carriesRequests() {
        return protocol.isLeaderStream(this);
    }

    boolean isClosed() {
        return isClosed;
    }

    void closeCall(String reason) {
        if (!isClosed) {
            isClosed = true;
            LOG.debug("Closing the stream to controller {}: {}", address, reason);
            getRequests().cancel(reason, null);
            protocol.removeStream(this);
        }
    }

    @Override
    public void sendMessage(ClientMessage message) {
        if (isClosed) {
            return;
        }
        if (budget.tryReserveBytes(message.getSerializedSize())) {
            getRequests().onNext(message);
        } else {
            closeCall("the member does not read its stream");
        }
    }

    @Override
    public void beforeStart(ClientCallStreamObserver<ClientMessage> stream) {
        requests = stream;
        // One message at a time, so that a busy loop pushes back on the leader instead of queueing without bound.
        stream.disableAutoRequestWithInitial(1);
    }

    @Override
    public void onNext(ServerMessage message) {
        int sizeBytes = message.getSerializedSize();
        boolean isQueueFull = queuedBytes.addAndGet(sizeBytes) > MAX_QUEUED_BYTES;
        if (!isQueueFull) {
            // A request from the client's loop would wake this thread again.
            getRequests().request(1);
        }
        loop.submitTask(() -> {
            if (!isClosed && !hasFailed) {
                handleMessage(message);
                queuedBytes.addAndGet(-sizeBytes);
                if (isQueueFull) {
                    getRequests().request(1);
                }
            }
        });
    }

    /** After a refused update, such as one of another cluster, the stream's later replies must not be trusted. */
    private void handleMessage(ServerMessage message) {
        if (message.getUpdatesCount() > 0 && !message.getIsFromFollower()) {
            hasLeaderContact = true;
            acknowledgedPing = message.hasAcknowledgedPing() ? message.getAcknowledgedPing() : Long.MAX_VALUE;
        }
        try {
            protocol.handleMessage(this, message);
        } catch (RuntimeException e) {
            hasFailed = true;
            throw e;
        }
    }

    @Override
    public void onError(Throwable failure) {
        loop.submitTask(() -> closeCall(String.valueOf(failure.getMessage())));
    }

    @Override
    public void onCompleted() {
        loop.submitTask(() -> closeCall("the member ended it"));
    }

    private ClientCallStreamObserver<ClientMessage> getRequests() {
        return Objects.requireNonNull(requests);
    }
}
