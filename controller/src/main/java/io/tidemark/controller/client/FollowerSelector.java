package io.tidemark.controller.client;

import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.NodeInfo;
import io.tidemark.controller.proto.Heartbeat.FollowerState;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Selects the follower from which a reader of a large cluster takes its cuts; see {@code journal/cut-distribution.md}. */
final class FollowerSelector {
    private static final Set<String> READER_ROLES =
            Set.of(Role.KEYWORD_READER.getWireName(), Role.VECTOR_READER.getWireName());

    private final int maxLeaderReaderCount;
    private final SplittableRandom random;
    private @Nullable MemberStream follower;
    private long followerTs;

    FollowerSelector(int maxLeaderReaderCount, long seed) {
        this.maxLeaderReaderCount = maxLeaderReaderCount;
        this.random = new SplittableRandom(seed);
    }

    boolean isSelected(MemberStream stream) {
        return stream.equals(follower);
    }

    void recordCut(MemberStream stream, long ts) {
        if (isSelected(stream)) {
            followerTs = ts;
        }
    }

    /** Keeps the selected follower while it is at most one cut behind the view, and otherwise selects another. */
    FollowerState updateSelection(NodeInfo node, ClusterView view, List<? extends MemberStream> followers) {
        long readerCount = view.getAssignments().stream()
                .filter(assignment -> READER_ROLES.contains(assignment.getRole()))
                .count();
        if (readerCount <= maxLeaderReaderCount
                || !READER_ROLES.containsAll(node.getRolesList())
                || followers.isEmpty()) {
            follower = null;
            return FollowerState.FOLLOWER_UNUSED;
        }
        List<? extends MemberStream> others =
                followers.stream().filter(stream -> !isSelected(stream)).toList();
        if (others.size() < followers.size()
                && followerTs >= view.getLatestCut().getPreviousTs()) {
            return FollowerState.FOLLOWER_CAUGHT_UP;
        }
        if (!others.isEmpty()) {
            follower = others.get(random.nextInt(others.size()));
            followerTs = 0;
        }
        return FollowerState.FOLLOWER_REQUESTED;
    }
}
