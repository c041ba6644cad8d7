package io.tidemark.api.cluster;

import io.tidemark.api.proto.GroupMember;
import io.tidemark.api.proto.GroupMember.State;
import io.tidemark.api.proto.GroupMembership;
import io.tidemark.api.proto.LogShard;
import io.tidemark.api.proto.ReplaceMember;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Creates and queries {@link GroupMembership} values. */
public final class Memberships {
    public static final String CONTROLLER_GROUP_NAME = "controller";
    /** The version of a membership that one node's command line states. */
    public static final long UNCONFIRMED_VERSION = 0;

    public static final long INITIAL_VERSION = 1;

    public static final Set<State> ACTIVE = Set.of(State.ACTIVE);
    /** The states in which a member may be in the Raft configuration. */
    public static final Set<State> CURRENT = Set.of(State.ACTIVE, State.LEAVING, State.LOST);
    /** The states in which a member may lead, and so may hold a term or an entry that no other member has. */
    public static final Set<State> ELECTABLE = Set.of(State.ACTIVE, State.LEAVING);
    /** The states of a member whose replacement is in progress. */
    public static final Set<State> OUTGOING = Set.of(State.LEAVING, State.LOST);

    private Memberships() {}

    public static GroupMembership createMembership(String groupName, long version, List<String> addresses) {
        GroupMembership.Builder membership =
                GroupMembership.newBuilder().setGroupName(groupName).setVersion(version);
        addresses.forEach(
                address -> membership.addMembers(GroupMember.newBuilder().setAddress(address)));
        return membership.build();
    }

    public static GroupMembership getMembership(LogShard shard) {
        return shard.hasMembership()
                ? shard.getMembership()
                : createMembership("log-" + shard.getId(), INITIAL_VERSION, shard.getMembersList());
    }

    public static GroupMembership selectLatest(GroupMembership known, GroupMembership candidate) {
        return candidate.getVersion() > known.getVersion() ? candidate : known;
    }

    public static List<Integer> listMemberIds(GroupMembership membership, Set<State> states) {
        return IntStream.range(0, membership.getMembersCount())
                .filter(memberId ->
                        states.contains(membership.getMembers(memberId).getState()))
                .boxed()
                .toList();
    }

    public static List<String> listAddresses(GroupMembership membership, Set<State> states) {
        return membership.getMembersList().stream()
                .filter(member -> states.contains(member.getState()))
                .map(GroupMember::getAddress)
                .toList();
    }

    /** Returns the id of the latest member at {@code address}, which may be removed, or -1 if there was none. */
    public static int findMemberId(GroupMembership membership, String address) {
        return membership.getMembersList().stream()
                .map(GroupMember::getAddress)
                .toList()
                .lastIndexOf(address);
    }

    public static boolean isRemoved(GroupMembership membership, String address) {
        int memberId = findMemberId(membership, address);
        return memberId >= 0 && membership.getMembers(memberId).getState() == State.REMOVED;
    }

    /** Returns true if {@code request} was accepted for this group, whether or not it is complete. */
    public static boolean hasReplacement(GroupMembership membership, ReplaceMember request) {
        return membership.getMembersList().stream()
                .anyMatch(member -> member.getAddress().equals(request.getOldAddress())
                        && member.getSuccessorAddress().equals(request.getNewAddress()));
    }

    /** Returns the role that the group's members need. */
    public static Role getRole(GroupMembership membership) {
        return membership.getGroupName().equals(CONTROLLER_GROUP_NAME) ? Role.CONTROLLER : Role.LOG;
    }

    public static boolean isReplacing(GroupMembership membership) {
        return !listAddresses(membership, OUTGOING).isEmpty();
    }

    public static int computeMajority(GroupMembership membership) {
        return listAddresses(membership, ACTIVE).size() / 2 + 1;
    }
}
