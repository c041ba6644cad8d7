package io.tidemark.raft;

import io.tidemark.api.proto.GroupMembership;
import java.io.IOException;

/** Runs the Raft groups of one process. */
public interface RaftHost {
    /**
     * Creates or reopens this node's member of a group, without waiting for a leader. {@code stateMachine} can be called
     * before this method returns. A node that is not a member is a spare until a later membership adds it.
     *
     * @param membership is ignored if the node has stored a later version
     */
    RaftMember startMember(GroupMembership membership, ReplicatedStateMachine stateMachine) throws IOException;

    /** Returns true if the node's disk has log entries of the group, whether or not a member runs. */
    default boolean hasLogFiles(String groupName) throws IOException {
        return false;
    }

    /** Deletes the files of a group of which no member was started. */
    default void deleteFiles(String groupName) throws IOException {}
}
