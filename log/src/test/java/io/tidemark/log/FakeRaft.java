package io.tidemark.log;

import com.google.protobuf.ByteString;
import io.tidemark.raft.RaftHost;
import io.tidemark.raft.ReplicatedStateMachine;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** In-memory Raft groups that share one leader node and commit at once. */
final class FakeRaft {
    private final Map<String, List<ByteString>> logs = new HashMap<>();
    private final List<Member> members = new ArrayList<>();
    private String leader;
    private String pausedNode;
    private int lostReplyCount;

    RaftHost getHost(String address) {
        return (membership, stateMachine) -> addMember(address, membership.getGroupName(), stateMachine);
    }

    private synchronized Member addMember(String address, String groupName, ReplicatedStateMachine stateMachine) {
        members.add(new Member(address, logs.computeIfAbsent(groupName, _ -> new ArrayList<>()), stateMachine));
        applyEntries();
        return members.getLast();
    }

    /** {@code pausedNode}, if not null, applies nothing and never answers a proposal. */
    synchronized void setLeader(String leader, String pausedNode) {
        this.leader = leader;
        this.pausedNode = pausedNode;
        applyEntries();
    }

    /** The next proposal commits, but its future fails. */
    synchronized void loseNextReply() {
        lostReplyCount++;
    }

    synchronized int countEntries() {
        return logs.values().stream().mapToInt(List::size).sum();
    }

    private void applyEntries() {
        for (Member member : members) {
            while (!member.address.equals(pausedNode) && member.appliedCount < member.log.size()) {
                // Indexes have gaps, as they do around Raft's own entries.
                member.lastResult = member.stateMachine.applyEntry(
                        1, 2L * member.appliedCount + 1, member.log.get(member.appliedCount));
                member.appliedCount++;
            }
        }
    }

    private final class Member implements FixedGroupMember {
        private final String address;
        private final List<ByteString> log;
        private final ReplicatedStateMachine stateMachine;
        private int appliedCount;
        private ByteString lastResult;

        Member(String address, List<ByteString> log, ReplicatedStateMachine stateMachine) {
            this.address = address;
            this.log = log;
            this.stateMachine = stateMachine;
        }

        @Override
        public CompletableFuture<ByteString> proposeEntry(ByteString command) {
            synchronized (FakeRaft.this) {
                if (address.equals(pausedNode)) {
                    return new CompletableFuture<>();
                }
                log.add(command);
                applyEntries();
                if (lostReplyCount > 0) {
                    lostReplyCount--;
                    return CompletableFuture.failedFuture(new IOException("The leader stepped down"));
                }
                return CompletableFuture.completedFuture(lastResult);
            }
        }

        @Override
        public boolean isLeader() {
            return address.equals(findLeader());
        }

        @Override
        public String findLeader() {
            synchronized (FakeRaft.this) {
                return leader;
            }
        }

        @Override
        public void announceCommitIndex() {}

        @Override
        public ByteString readCommand(long index) {
            synchronized (FakeRaft.this) {
                return log.get((int) (index / 2));
            }
        }

        @Override
        public long purgeLog() {
            return 0;
        }

        @Override
        public void deleteQuarantinedFiles() {}

        @Override
        public void compactLog(long term, long index, ByteString state) {}

        @Override
        public void close() {}
    }
}
