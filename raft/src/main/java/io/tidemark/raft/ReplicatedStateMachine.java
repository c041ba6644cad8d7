package io.tidemark.raft;

import com.google.protobuf.ByteString;

/** Deterministic state that a Raft group replicates. An exception from any method stops the process. */
public interface ReplicatedStateMachine {
    /** Applies a committed entry. Indexes ascend, with gaps for Raft's own entries. */
    ByteString applyEntry(long term, long index, ByteString command);

    /** Replaces all state with one that was passed to {@link RaftMember#compactLog}, here or on another member. */
    void restoreState(long term, long index, ByteString state);

    /** Returns an index that is known from outside the group to be committed, or -1. Called before the member starts. */
    default long getKnownCommittedIndex() {
        return -1;
    }

    /** Called once {@link RaftMember#isLeader} has become true. Must not block. */
    default void handleLeadership() {}
}
