package io.tidemark.raft;

import io.grpc.StatusRuntimeException;
import io.tidemark.api.cluster.Memberships;
import io.tidemark.api.proto.GroupMembership;
import io.tidemark.node.NodeContext;
import io.tidemark.raft.proto.MemberStatus;
import io.tidemark.raft.proto.MemberStatusRequest;
import io.tidemark.raft.proto.RaftServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Collects the statuses that open a member's {@link RecoveryGuard}. Afterwards it asks for the membership while the
 * member is not live, which is how a replaced member learns of its removal. Runs until it is interrupted.
 */
final class PeerPoller implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(PeerPoller.class);
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration RECOVERY_INTERVAL = Duration.ofMillis(100);
    private static final Duration MEMBERSHIP_INTERVAL = Duration.ofSeconds(1);
    private static final int ATTEMPTS_PER_WARNING = 100;

    private final NodeContext context;
    private final KnownMembership membership;
    private final RecoveryGuard guard;
    private final BooleanSupplier isLive;

    PeerPoller(NodeContext context, KnownMembership membership, RecoveryGuard guard, BooleanSupplier isLive) {
        this.context = context;
        this.membership = membership;
        this.guard = guard;
        this.isLive = isLive;
    }

    @Override
    public void run() {
        try {
            GroupMembership polled;
            do {
                polled = membership.getLatest();
            } while (!collectStatuses(polled));
            if (polled.getVersion() == Memberships.UNCONFIRMED_VERSION) {
                membership.adoptIfNewer(polled.toBuilder()
                        .setVersion(Memberships.INITIAL_VERSION)
                        .build());
            }
            while (true) {
                Thread.sleep(MEMBERSHIP_INTERVAL);
                if (!isLive.getAsBoolean()) {
                    GroupMembership latest = membership.getLatest();
                    listPeers(latest).forEach(address -> pollPeer(address, latest));
                }
            }
        } catch (InterruptedException exception) {
            LOG.debug("{} closed", membership.getLatest().getGroupName());
        }
    }

    /**
     * Returns false if the membership changed first. Earlier replies then prove nothing: a peer may since have received
     * entries from a member that the new membership no longer asks.
     */
    private boolean collectStatuses(GroupMembership polled) throws InterruptedException {
        guard.expectMembers(listPeers(polled));
        for (int attempt = 1; ; attempt++) {
            for (String address : guard.listPendingMembers()) {
                if (membership.getLatest().getVersion() != polled.getVersion()) {
                    return false;
                }
                String failure = pollPeer(address, polled);
                if (failure != null && attempt % ATTEMPTS_PER_WARNING == 0) {
                    LOG.warn("{} cannot rejoin until {} {}", polled.getGroupName(), address, failure);
                }
            }
            if (guard.listPendingMembers().isEmpty()) {
                return true;
            }
            Thread.sleep(RECOVERY_INTERVAL);
        }
    }

    /** Returns what the peer has yet to do, or null if its status was recorded or it has a newer membership. */
    private @Nullable String pollPeer(String address, GroupMembership polled) {
        MemberStatus status;
        try {
            status = RaftServiceGrpc.newBlockingStub(context.getChannel(address))
                    .withDeadlineAfter(STATUS_TIMEOUT)
                    .getMemberStatus(MemberStatusRequest.newBuilder()
                            .setGroupName(polled.getGroupName())
                            .setMembership(polled)
                            .build());
        } catch (StatusRuntimeException exception) {
            return "replies (" + exception.getMessage() + "). If that node is gone for good, run"
                    + " `tidemark exclude-member` and then `tidemark replace-member`";
        }
        if (status.getMembership().getVersion() > polled.getVersion()) {
            membership.adoptIfNewer(status.getMembership());
            return null;
        } else if (!status.getMembership().equals(polled)) {
            return "has the same --controllers: it has "
                    + Memberships.listAddresses(status.getMembership(), Memberships.ACTIVE) + ", and this node has "
                    + Memberships.listAddresses(polled, Memberships.ACTIVE);
        }
        guard.recordStatus(address, status);
        return null;
    }

    private List<String> listPeers(GroupMembership polled) {
        return Memberships.listAddresses(polled, Memberships.ELECTABLE).stream()
                .filter(address -> !address.equals(context.getConfig().getAddress()))
                .toList();
    }
}
