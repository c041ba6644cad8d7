package io.tidemark.api.cluster;

import io.tidemark.api.proto.GroupMember;
import io.tidemark.api.proto.GroupMember.State;
import io.tidemark.api.proto.GroupMembership;

/** Builds the next version of a {@link GroupMembership}. The caller checks that each change is safe. */
public final class MembershipChanges {
    private final GroupMembership current;
    private final GroupMembership.Builder next;

    public MembershipChanges(GroupMembership current) {
        this.current = current;
        this.next = current.toBuilder().setVersion(current.getVersion() + 1);
    }

    public MembershipChanges replaceMember(String oldAddress, String newAddress) {
        getMember(oldAddress).setState(State.LEAVING).setSuccessorAddress(newAddress);
        next.addMembers(GroupMember.newBuilder().setAddress(newAddress));
        return this;
    }

    public MembershipChanges markLost(String address) {
        getMember(address).setState(State.LOST);
        return this;
    }

    public MembershipChanges removeOutgoingMembers() {
        Memberships.listAddresses(current, Memberships.OUTGOING)
                .forEach(address -> getMember(address).setState(State.REMOVED));
        return this;
    }

    /** Returns the current version if nothing has changed. */
    public GroupMembership buildMembership() {
        return next.getMembersList().equals(current.getMembersList()) ? current : next.build();
    }

    private GroupMember.Builder getMember(String address) {
        return next.getMembersBuilder(Memberships.findMemberId(current, address));
    }
}
