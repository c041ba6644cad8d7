package io.tidemark.raft;

import java.io.IOException;
import java.util.List;

/** Runs the Raft groups of one process. */
public interface RaftHost {
    /**
     * Creates or reopens this node's member of {@code groupName}, without waiting for a leader. {@code stateMachine}
     * can be called before this method returns.
     *
     * @param members the RPC addresses of all members, including this node's
     */
    RaftMember startMember(String groupName, List<String> members, ReplicatedStateMachine stateMachine)
            throws IOException;
}
