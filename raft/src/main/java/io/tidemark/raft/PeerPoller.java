package io.tidemark.raft;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Sets;
import io.grpc.StatusRuntimeException;
import io.tidemark.api.cluster.Memberships;
import io.tidemark.api.proto.GroupMember;
import io.tidemark.api.proto.GroupMembership;
import io.tidemark.node.NodeContext;
import io.tidemark.node.RpcNamespace;
import io.tidemark.raft.proto.MemberStatus;
import io.tidemark.raft.proto.MemberStatusRequest;
import io.tidemark.raft.proto.RaftServiceGrpc;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Collects the statuses that open a member's {@link RecoveryGuard}. Afterwards it asks for the membership while the
 * member is not live, which is how a replaced member learns of its removal. It applies the operator's exclusion to a
 * peer that does not reply, and ends the exclusion of one that does. Runs until it is interrupted.
 */
final class PeerPoller implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(PeerPoller.class);
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration RECOVERY_INTERVAL = Duration.ofMillis(100);
    private static final Duration MEMBERSHIP_INTERVAL = Duration.ofSeconds(1);
    private static final Duration WARNING_INTERVAL = Duration.ofSeconds(10);
    private static final int MEMBERSHIP_POLLS_PER_WARNING = 10;

    private final NodeContext context;
    private final KnownMembership membership;
    private final MemberRun run;
    private final RecoveryGuard guard;
    private final LogCompleteness completeness;
    private final BooleanSupplier isLive;
    private final Supplier<MemberStatus> ownStatus;
    private final Set<String> excludedAddresses;
    /** The last entries in the replies of the latest round. */
    private final Map<String, TermIndex> repliedEntriesByPeer = new HashMap<>();
    /** The runs that have replied under the polled membership. */
    private final Map<String, Long> repliedGenerationsByPeer = new HashMap<>();

    /** @param excludedAddresses the thread-safe set of the addresses that the operator has declared gone */
    PeerPoller(
            NodeContext context,
            KnownMembership membership,
            MemberRun run,
            RecoveryGuard guard,
            LogCompleteness completeness,
            BooleanSupplier isLive,
            Supplier<MemberStatus> ownStatus,
            Set<String> excludedAddresses) {
        this.context = context;
        this.membership = membership;
        this.run = run;
        this.guard = guard;
        this.completeness = completeness;
        this.isLive = isLive;
        this.ownStatus = ownStatus;
        this.excludedAddresses = excludedAddresses;
        // An exclusion can arrive before this poller's thread runs.
        guard.expectMembers(listPeers(membership.getLatest(), Memberships.CURRENT));
    }

    @Override
    public void run() {
        try {
            GroupMembership polled;
            do {
                polled = membership.getLatest();
            } while (!collectStatuses(polled));
            run.recordStart();
            if (polled.getVersion() == Memberships.UNCONFIRMED_VERSION) {
                membership.adoptIfNewer(polled.toBuilder()
                        .setVersion(Memberships.INITIAL_VERSION)
                        .build());
            }
            for (long pollCount = 1; ; pollCount++) {
                Thread.sleep(MEMBERSHIP_INTERVAL);
                pollPeersAgain(pollCount % MEMBERSHIP_POLLS_PER_WARNING == 0);
            }
        } catch (InterruptedException exception) {
            LOG.debug("{} closed", membership.getLatest().getGroupName());
        }
    }

    private void pollPeersAgain(boolean shouldWarn) {
        GroupMembership latest = membership.getLatest();
        if (isLive.getAsBoolean()) {
            listPeers(latest, Memberships.ELECTABLE).stream()
                    .filter(excludedAddresses::contains)
                    .forEach(address -> pollPeer(address, latest));
            return;
        }
        MemberStatus status;
        try {
            status = ownStatus.get();
        } catch (IllegalStateException _) {
            // Ratis has closed the log, so this member is about to be closed.
            return;
        }
        String gap = completeness.findGap(status.getLastEntryTerm(), status.getLastEntryIndex());
        repliedEntriesByPeer.clear();
        Set<String> peersAhead = guard.listMembersAhead(status);
        for (String address : Sets.union(peersAhead, Set.copyOf(listPeers(latest, Memberships.ELECTABLE)))) {
            String failure = pollPeer(address, latest);
            if (failure != null && shouldWarn && peersAhead.contains(address)) {
                LOG.warn(
                        "{} lacks entries of {}, and may have no leader until that node {}",
                        latest.getGroupName(),
                        address,
                        failure);
            }
        }
        if (gap != null && shouldWarn) {
            warnOfGap(latest, RecoveryGuard.getLastEntry(status), gap);
        }
    }

    /** A member that is behind a peer only lags, or that peer warns. */
    private void warnOfGap(GroupMembership latest, TermIndex lastEntry, String gap) {
        if (repliedEntriesByPeer.values().stream().anyMatch(entry -> entry.compareTo(lastEntry) > 0)) {
            return;
        }
        List<String> silentPeers = listPeers(latest, Memberships.ELECTABLE).stream()
                .filter(address -> !repliedEntriesByPeer.containsKey(address) && !excludedAddresses.contains(address))
                .toList();
        if (silentPeers.isEmpty()) {
            LOG.warn(
                    "No running member can lead {}: {}. Start a member that has those entries. If none is left, run"
                            + " `tidemark recover` into a new cluster",
                    latest.getGroupName(),
                    gap);
        } else {
            LOG.warn(
                    "This member of {} is behind: {}. Check the nodes {}, which do not reply, and the network",
                    latest.getGroupName(),
                    gap,
                    silentPeers);
        }
    }

    /**
     * Returns false if the membership changed first. Earlier replies then prove nothing: a peer may since have received
     * entries from a member that the new membership no longer asks.
     */
    private boolean collectStatuses(GroupMembership polled) throws InterruptedException {
        guard.expectMembers(listPeers(polled, Memberships.CURRENT));
        repliedGenerationsByPeer.clear();
        Set<String> lostPeers = Set.copyOf(listPeers(polled, Set.of(GroupMember.State.LOST)));
        Stopwatch sinceWarning = Stopwatch.createStarted();
        while (true) {
            boolean shouldWarn = sinceWarning.elapsed().compareTo(WARNING_INTERVAL) >= 0;
            if (shouldWarn) {
                sinceWarning.reset().start();
            }
            boolean hasFailure = false;
            for (String address : Sets.difference(guard.listPendingMembers(), lostPeers)) {
                if (membership.getLatest().getVersion() != polled.getVersion()) {
                    return false;
                }
                String failure = pollPeer(address, polled);
                hasFailure |= failure != null;
                if (failure != null && shouldWarn) {
                    LOG.warn("{} cannot rejoin until {} {}", polled.getGroupName(), address, failure);
                }
            }
            if (lostPeers.containsAll(guard.listPendingMembers())) {
                return pollLostPeers(lostPeers, polled);
            }
            Thread.sleep(hasFailure ? RECOVERY_INTERVAL : Duration.ZERO);
        }
    }

    /**
     * A leader may have counted a lost member's copies before it learned of that state. Such a member is asked last, so that
     * a failure is not due to this node's own network. Returns false if the membership changed first.
     */
    private boolean pollLostPeers(Set<String> lostPeers, GroupMembership polled) {
        for (String address : lostPeers) {
            if (guard.listPendingMembers().contains(address) && requestStatus(address, polled) != null) {
                guard.excludeMember(address);
            }
        }
        return guard.listPendingMembers().isEmpty();
    }

    /** Returns what the peer has yet to do, or null if its status was recorded or it has a newer membership. */
    private @Nullable String pollPeer(String address, GroupMembership polled) {
        String failure = requestStatus(address, polled);
        if (failure != null && excludedAddresses.contains(address)) {
            guard.excludeMember(address);
        }
        return failure;
    }

    static String describeFailure(StatusRuntimeException exception) {
        String advice = RpcNamespace.isRefusal(exception.getStatus())
                ? "That node is running: check the release, --data-directory and --controllers of both nodes"
                : "If that node is gone for good, run `tidemark exclude-member` and then `tidemark replace-member`";
        return "replies (" + exception.getMessage() + "). " + advice;
    }

    private @Nullable String requestStatus(String address, GroupMembership polled) {
        MemberStatus status;
        try {
            status = RaftServiceGrpc.newBlockingStub(context.getChannel(address))
                    .withDeadlineAfter(STATUS_TIMEOUT)
                    .getMemberStatus(MemberStatusRequest.newBuilder()
                            .setGroupName(polled.getGroupName())
                            .setMembership(polled)
                            .setGenerations(run.buildGenerations())
                            .build());
        } catch (StatusRuntimeException exception) {
            guard.recordFailedRequest(address);
            return describeFailure(exception);
        }
        if (status.getMembership().getVersion() > polled.getVersion()) {
            membership.adoptIfNewer(status.getMembership());
            return null;
        } else if (!status.getMembership().equals(polled)) {
            return "has the same --controllers: it has "
                    + Memberships.listAddresses(status.getMembership(), Memberships.ACTIVE) + ", and this node has "
                    + Memberships.listAddresses(polled, Memberships.ACTIVE);
        }
        if (status.getIsCallerDuplicate()) {
            excludedAddresses.remove(address);
            return "reaches this process at " + context.getConfig().getAddress()
                    + ". It reaches another process there: stop one of the two";
        }
        try {
            run.checkMessage(status.getGenerations());
        } catch (IOException failure) {
            return "replies to the latest process (" + failure.getMessage() + ")";
        }
        List<String> electablePeers = listPeers(polled, Memberships.ELECTABLE);
        boolean isLost = !electablePeers.contains(address);
        boolean isFirstReply =
                repliedGenerationsByPeer.put(address, status.getGenerations().getSenderGeneration()) == null;
        if (isFirstReply && !isLost) {
            // Until now, another process of this member could start with the other peers, if the operator excluded this
            // one.
            guard.expectMembersAgain(electablePeers.stream()
                    .filter(repliedGenerationsByPeer::containsKey)
                    .toList());
        }
        guard.expectMembersAgain(takeRestartedPeers());
        // No leader calls a lost member, so none would ever reach the term of an election that it began in vain.
        guard.recordStatus(
                address,
                isLost ? status.toBuilder().setTerm(status.getLastEntryTerm()).build() : status,
                Memberships.listMemberIds(polled, Memberships.OUTGOING).stream()
                        .filter(status.getDepartedMemberIdsList()::contains)
                        .map(memberId -> polled.getMembers(memberId).getAddress())
                        .toList());
        repliedEntriesByPeer.put(address, RecoveryGuard.getLastEntry(status));
        excludedAddresses.remove(address);
        return null;
    }

    /** A restarted peer has forgotten this run's generation, so its status no longer bounds an earlier process of this member. */
    private List<String> takeRestartedPeers() {
        List<String> restartedPeers = repliedGenerationsByPeer.entrySet().stream()
                .filter(reply -> run.getLatestGeneration(reply.getKey()) > reply.getValue())
                .map(Map.Entry::getKey)
                .toList();
        restartedPeers.forEach(repliedGenerationsByPeer::remove);
        return restartedPeers;
    }

    private List<String> listPeers(GroupMembership polled, Set<GroupMember.State> states) {
        return Memberships.listAddresses(polled, states).stream()
                .filter(address -> !address.equals(context.getConfig().getAddress()))
                .toList();
    }
}
