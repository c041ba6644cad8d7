package io.tidemark.log;

import io.tidemark.api.proto.GroupMembership;
import io.tidemark.raft.RaftMember;

/** A fake member of a group whose membership never changes. */
interface FixedGroupMember extends RaftMember {
    @Override
    default GroupMembership getMembership() {
        return GroupMembership.getDefaultInstance();
    }

    @Override
    default void updateMembership(GroupMembership membership) {}
}
