package io.tidemark.raft;

import io.tidemark.api.cluster.Memberships;
import io.tidemark.api.proto.GroupMembership;
import io.tidemark.node.NodeContext;
import io.tidemark.raft.proto.RunGenerations;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a starting {@link MemberRun} from fencing the process that still replies at its address. That process would have to start
 * again, and so wait for every other member.
 *
 * <p>Safety does not depend on the result. A duplicate gets no status, so it cannot act, and any other caller is recorded first.
 */
final class DuplicateDetector {
    private final RunProber prober;

    DuplicateDetector(NodeContext context) {
        prober = new RunProber(context);
    }

    /** Completes with true if {@code caller} is a new run, and the latest known run of its address is another that replies there. */
    CompletableFuture<Boolean> detectDuplicate(MemberRun run, GroupMembership membership, RunGenerations caller) {
        String address = caller.getSenderAddress();
        if (address.isEmpty()) {
            return CompletableFuture.completedFuture(false);
        }
        // A known run asks until a leader reaches it, so it is probed too.
        CompletableFuture<Long> probe = prober.requestGeneration(membership.getGroupName(), address);
        // A caller starts without a lost member that gives no status, so such a member must not refuse one.
        if (caller.getSenderGeneration() <= run.getLatestGeneration(address)
                || !Memberships.listMemberIds(membership, Memberships.ELECTABLE).contains(run.getMemberId())) {
            return CompletableFuture.completedFuture(false);
        }
        return probe.thenApply(generation -> generation != caller.getSenderGeneration()
                && generation > 0
                && generation >= run.getLatestGeneration(address));
    }
}
