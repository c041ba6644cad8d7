package io.tidemark.raft;

import com.google.common.util.concurrent.RateLimiter;
import io.grpc.Context;
import io.grpc.Status;
import io.tidemark.node.NodeContext;
import io.tidemark.raft.proto.MemberStatusRequest;
import io.tidemark.raft.proto.RaftServiceGrpc;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;

/**
 * Calls back the address of a member that has called this node, to learn which {@link MemberRun} replies there. The caller is alive,
 * so after a timeout this node's connection probably leads to a machine that had the address before, and is replaced. Thread-safe.
 */
final class RunProber {
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
    /** Leaves a new connection 4 s for its handshake. */
    private static final double RECONNECTS_PER_SECOND = 0.25;

    private final NodeContext context;
    private final Map<String, RateLimiter> reconnectRatesByAddress = new ConcurrentHashMap<>();

    RunProber(NodeContext context) {
        this.context = context;
    }

    /** Completes with 0 if no run replies. */
    CompletableFuture<Long> requestGeneration(String groupName, String address) {
        CompletableFuture<Long> generation = new CompletableFuture<>();
        // In the context of the inbound call, the caller's exit would cancel the request.
        Context.current().fork().run(() -> {
            // A request without a membership is outdated, so the node replies without waiting for its Raft member.
            var reply = RaftServiceGrpc.newFutureStub(context.getChannel(address))
                    .withDeadlineAfter(PROBE_TIMEOUT)
                    .getMemberStatus(MemberStatusRequest.newBuilder()
                            .setGroupName(groupName)
                            .build());
            reply.addListener(
                    () -> {
                        if (reply.state() == Future.State.FAILED) {
                            handleFailure(address, Status.fromThrowable(reply.exceptionNow()));
                        }
                        generation.complete(
                                reply.state() == Future.State.SUCCESS
                                        ? reply.resultNow().getGenerations().getSenderGeneration()
                                        : 0);
                    },
                    Runnable::run);
        });
        return generation;
    }

    private void handleFailure(String address, Status status) {
        if (status.getCode() == Status.Code.DEADLINE_EXCEEDED
                && reconnectRatesByAddress
                        .computeIfAbsent(address, _ -> RateLimiter.create(RECONNECTS_PER_SECOND))
                        .tryAcquire()) {
            context.reconnectChannel(address);
        }
    }
}
