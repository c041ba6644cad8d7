package io.tidemark.raft;

import com.google.common.collect.Sets;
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
 *
 * <p>During a replacement, the other members include both the new and the old one, unless the old one is lost.
 */
final class RecoveryGuard {
    private final Set<String> excludedMembers;
    private final Set<String> pendingMembers = new HashSet<>();
    private boolean areMembersKnown;
    private long decidedVoteCount;
    private long termBound = -1;
    private TermIndex entryBound = TermIndex.valueOf(-1, -1);

    /** @param excludedMembers a live, thread-safe view of the addresses that the operator has declared gone */
    RecoveryGuard(Set<String> excludedMembers) {
        this.excludedMembers = excludedMembers;
    }

    /** Closes the guard until each of {@code otherMembers} has replied, whether or not it replied before. */
    synchronized void expectMembers(Collection<String> otherMembers) {
        areMembersKnown = true;
        pendingMembers.clear();
        pendingMembers.addAll(otherMembers);
    }

    synchronized Set<String> listPendingMembers() {
        return Set.copyOf(Sets.difference(pendingMembers, excludedMembers));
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

    private boolean isOpen() {
        return areMembersKnown && excludedMembers.containsAll(pendingMembers);
    }

    /** Applies both to a vote for another member and to this member's own candidacy. */
    synchronized boolean isVoteAllowed(boolean isPreVote, long term, TermIndex lastEntry) {
        decidedVoteCount++;
        return isOpen() && (isPreVote || term > termBound) && lastEntry.compareTo(entryBound) >= 0;
    }

    synchronized long getDecidedVoteCount() {
        return decidedVoteCount;
    }

    /** A deposed leader and a member that lost its term would otherwise form a majority. */
    synchronized boolean isLeaderAllowed(long leaderTerm) {
        return isOpen() && leaderTerm >= termBound;
    }
}
