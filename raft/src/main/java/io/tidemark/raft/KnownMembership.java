package io.tidemark.raft;

import io.tidemark.api.cluster.Memberships;
import io.tidemark.api.proto.GroupMember;
import io.tidemark.api.proto.GroupMembership;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.jspecify.annotations.Nullable;

/** The latest membership of one group that this process has seen. It maps Ratis peer ids to addresses. Thread-safe. */
final class KnownMembership {
    private final AtomicReference<GroupMembership> latest;
    private final Runnable changeListener;

    KnownMembership(GroupMembership initial, Runnable changeListener) {
        this.latest = new AtomicReference<>(initial);
        this.changeListener = changeListener;
    }

    static RaftPeer toPeer(int memberId) {
        return RaftPeer.newBuilder().setId(Integer.toString(memberId)).build();
    }

    GroupMembership getLatest() {
        return Objects.requireNonNull(latest.get());
    }

    void adoptIfNewer(GroupMembership candidate) {
        if (candidate.getVersion() > getLatest().getVersion()) {
            latest.accumulateAndGet(candidate, Memberships::selectLatest);
            changeListener.run();
        }
    }

    @Nullable
    GroupMember findMember(RaftPeerId peerId) {
        GroupMembership membership = getLatest();
        int memberId = Integer.parseInt(peerId.toString());
        return memberId < membership.getMembersCount() ? membership.getMembers(memberId) : null;
    }

    boolean hasLostMember() {
        for (GroupMember member : getLatest().getMembersList()) {
            if (member.getState() == GroupMember.State.LOST) {
                return true;
            }
        }
        return false;
    }

    boolean hasState(RaftPeerId peerId, Set<GroupMember.State> states) {
        GroupMember member = findMember(peerId);
        return member != null && states.contains(member.getState());
    }
}
