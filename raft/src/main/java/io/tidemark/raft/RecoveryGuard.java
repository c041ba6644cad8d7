package io.tidemark.raft;

import io.tidemark.raft.proto.MemberStatus;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * Keeps Raft safe when this member's disk is empty or old, which the member cannot detect.
 *
 * <p>Any vote or entry that the member lost involved another member, so the highest term and last entry among all other
 * members bound what was lost. The member takes part in nothing until it knows those bounds. It then behaves as if it
 * still had that term, had voted in it, and held that entry.
 */
final class RecoveryGuard {
    private final Set<String> pendingMembers;
    private long termBound = -1;
    private TermIndex entryBound = TermIndex.valueOf(-1, -1);

    RecoveryGuard(Collection<String> otherMembers) {
        pendingMembers = new HashSet<>(otherMembers);
    }

    synchronized Set<String> listPendingMembers() {
        return Set.copyOf(pendingMembers);
    }

    synchronized void recordStatus(String member, MemberStatus status) {
        if (pendingMembers.remove(member)) {
            termBound = Math.max(termBound, status.getTerm());
            TermIndex lastEntry = TermIndex.valueOf(status.getLastEntryTerm(), status.getLastEntryIndex());
            if (lastEntry.compareTo(entryBound) > 0) {
                entryBound = lastEntry;
            }
        }
    }

    /** Returns true if the guard was waiting for {@code member}. */
    synchronized boolean excludeMember(String member) {
        return pendingMembers.remove(member);
    }

    /** Applies both to a vote for another member and to this member's own candidacy. */
    synchronized boolean isVoteAllowed(boolean isPreVote, long term, TermIndex lastEntry) {
        return pendingMembers.isEmpty() && (isPreVote || term > termBound) && lastEntry.compareTo(entryBound) >= 0;
    }

    /** A deposed leader and a member that lost its term would otherwise form a majority. */
    synchronized boolean isLeaderAllowed(long leaderTerm) {
        return pendingMembers.isEmpty() && leaderTerm >= termBound;
    }
}
