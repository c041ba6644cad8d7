package io.tidemark.server.identity;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import io.tidemark.api.cluster.ClusterId;
import io.tidemark.api.proto.NodeIdentity;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a starting node's cluster from its disk and the other controllers' replies.
 *
 * @param controllerCount the length of {@code --controllers}
 * @param isListedController true if this node is one of {@code --controllers}
 */
record JoinPolicy(StoredIdentity stored, int controllerCount, boolean isListedController) {
    static final String LOST_CONTROLLERS_ADVICE = "Give the controllers their own disks. If all of those are lost,"
            + " see \"All controllers are lost\" in docs/runbooks.md";

    /**
     * Returns {@link ClusterId#UNASSIGNED} to create a cluster, or null if the replies do not decide.
     *
     * @param replies of the controllers other than this node
     * @param isOverdue true once silent controllers should no longer delay a node that knows its cluster
     */
    @Nullable
    ClusterId chooseCluster(List<NodeIdentity> replies, boolean isOverdue) {
        ClusterId ownId = stored.clusterId();
        ClusterId majorityId = findMajorityId(replies);
        if (majorityId != null) {
            if (ownId != null && !ownId.equals(majorityId)) {
                throw stored.createMismatch(majorityId);
            }
            return majorityId;
        }
        Set<ClusterId> ids = countIds(replies).elementSet();
        if (!ids.isEmpty()) {
            if (ownId != null) {
                return ids.contains(ownId) ? ownId : null;
            }
            return ids.size() == 1 ? ids.iterator().next() : null;
        }
        boolean haveAllReplied = replies.size() == controllerCount - 1;
        if (!isListedController) {
            return isOverdue ? ownId : null;
        }
        if (stored.hasControllerState()) {
            return haveAllReplied || isOverdue ? ownId : null;
        }
        if (haveAllReplied && ownId != null) {
            throw new IdentityException("--data-directory " + stored.dataDirectory() + " belongs to cluster " + ownId
                    + ", but no controller has that cluster's state. " + LOST_CONTROLLERS_ADVICE);
        }
        return haveAllReplied ? ClusterId.UNASSIGNED : null;
    }

    /** Once there is such an id, further replies change no decision. */
    @Nullable
    ClusterId findMajorityId(List<NodeIdentity> replies) {
        for (Multiset.Entry<ClusterId> entry : countIds(replies).entrySet()) {
            boolean hasOwnVote = isListedController
                    && stored.hasControllerState()
                    && entry.getElement().equals(stored.clusterId());
            if (entry.getCount() + (hasOwnVote ? 1 : 0) > controllerCount / 2) {
                return entry.getElement();
            }
        }
        return null;
    }

    private static Multiset<ClusterId> countIds(List<NodeIdentity> replies) {
        return replies.stream()
                .filter(NodeIdentity::getHasControllerState)
                .map(reply -> new ClusterId(reply.getClusterId()))
                .collect(ImmutableMultiset.toImmutableMultiset());
    }
}
