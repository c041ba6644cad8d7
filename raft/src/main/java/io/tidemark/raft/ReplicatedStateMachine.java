package io.tidemark.raft;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** Deterministic state that a Raft group replicates. An exception from any method stops the process. */
public interface ReplicatedStateMachine {
    /** Applies a committed entry. Indexes ascend, with gaps for Raft's own entries. */
    ByteString applyEntry(long term, long index, ByteString command);

    /** Replaces all state with one that was passed to {@link RaftMember#compactLog}, here or on another member. */
    void restoreState(long term, long index, ByteString state);

    /**
     * Returns the last entry that is known from outside the group to be committed, or null if nothing outside the group tracks
     * its entries. No member whose log lacks it leads. Called on any thread, also before the member starts. Must not block.
     */
    default @Nullable CommittedEntry findKnownCommittedEntry() {
        return null;
    }

    /** Called once {@link RaftMember#isLeader} has become true. Must not block. */
    default void handleLeadership() {}
}
