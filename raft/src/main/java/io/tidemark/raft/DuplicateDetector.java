package io.tidemark.raft;

import io.grpc.Context;
import io.tidemark.api.cluster.Memberships;
import io.tidemark.api.proto.GroupMembership;
import io.tidemark.node.NodeContext;
import io.tidemark.raft.proto.MemberStatus;
import io.tidemark.raft.proto.MemberStatusRequest;
import io.tidemark.raft.proto.RaftServiceGrpc;
import io.tidemark.raft.proto.RunGenerations;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * Keeps a starting {@link MemberRun} from fencing the process that still replies at its address. That process would have to start
 * again, and so wait for every other member.
 *
 * <p>Safety does not depend on the result. A duplicate gets no status, so it cannot act, and any other caller is recorded first.
 */
final class DuplicateDetector {
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

    private final NodeContext context;

    DuplicateDetector(NodeContext context) {
        this.context = context;
    }

    /** Completes with true if {@code caller} is a new run, and the latest known run of its address is another that replies there. */
    CompletableFuture<Boolean> detectDuplicate(MemberRun run, GroupMembership membership, RunGenerations caller) {
        String address = caller.getSenderAddress();
        // A caller starts without a lost member that gives no status, so such a member must not refuse one.
        if (caller.getSenderGeneration() <= run.getLatestGeneration(address)
                || !Memberships.listMemberIds(membership, Memberships.ELECTABLE).contains(run.getMemberId())) {
            return CompletableFuture.completedFuture(false);
        }
        return requestGeneration(membership.getGroupName(), address)
                .thenApply(generation -> generation != caller.getSenderGeneration()
                        && generation > 0
                        && generation >= run.getLatestGeneration(address));
    }

    /** Completes with 0 if no run replies. */
    private CompletableFuture<Long> requestGeneration(String groupName, String address) {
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
                        MemberStatus status = reply.state() == Future.State.SUCCESS
                                ? reply.resultNow()
                                : MemberStatus.getDefaultInstance();
                        generation.complete(status.getGenerations().getSenderGeneration());
                    },
                    Runnable::run);
        });
        return generation;
    }
}
