package io.tidemark.raft;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.tidemark.raft.proto.MemberStatus;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * Keeps Raft safe when this member's disk is empty or old, which the member cannot detect.
 *
 * <p>Any vote or entry that the member lost involved another member, so the highest term and last entry among all other
 * members bound what was lost. The member takes part in nothing until it knows those bounds. It then behaves as if it
 * still had that term, had voted in it, and held that entry.
 *
 * <p>During a replacement, the other members include both the new and the old one. A lost one is asked only once, and
 * one whose removal has committed need not reply.
 */
final class RecoveryGuard {
    private final Set<String> pendingMembers = new HashSet<>();
    private final Set<String> failedMembers = new HashSet<>();
    private final Map<String, TermIndex> lastEntriesByMember = new HashMap<>();
    private boolean areMembersKnown;
    private long decidedVoteCount;
    private long termBound = -1;

    /** Closes the guard until each of {@code otherMembers} has replied, whether or not it replied before. */
    synchronized void expectMembers(Collection<String> otherMembers) {
        areMembersKnown = true;
        failedMembers.clear();
        pendingMembers.clear();
        pendingMembers.addAll(otherMembers);
    }

    /** Discards no bound, and does nothing once the guard is open. */
    synchronized void expectMembersAgain(Collection<String> members) {
        if (!isOpen()) {
            pendingMembers.addAll(members);
        }
    }

    synchronized Set<String> listPendingMembers() {
        return Set.copyOf(pendingMembers);
    }

    /** Does not open the guard. The controller decides whether a leaving member is lost. */
    synchronized void recordFailedRequest(String member) {
        failedMembers.add(member);
    }

    synchronized Set<String> listUnresponsiveMembers() {
        return Set.copyOf(Sets.intersection(pendingMembers, failedMembers));
    }

    /** @param departedMembers those whose reply could add nothing to this one; see {@link DepartedMembers} */
    synchronized void recordStatus(String member, MemberStatus status, Collection<String> departedMembers) {
        if (pendingMembers.remove(member)) {
            pendingMembers.removeAll(departedMembers);
            termBound = Math.max(termBound, status.getTerm());
            lastEntriesByMember.merge(member, getLastEntry(status), Comparators::max);
        }
    }

    /** Returns the members that replied with a later entry than {@code ownStatus} has. An election may need them. */
    synchronized Set<String> listMembersAhead(MemberStatus ownStatus) {
        return listMembersAhead(getLastEntry(ownStatus));
    }

    private Set<String> listMembersAhead(TermIndex lastEntry) {
        return Set.copyOf(Maps.filterValues(lastEntriesByMember, bound -> bound.compareTo(lastEntry) > 0)
                .keySet());
    }

    static TermIndex getLastEntry(MemberStatus status) {
        return TermIndex.valueOf(status.getLastEntryTerm(), status.getLastEntryIndex());
    }

    /** Goes on without the entries of a member that the operator has declared gone, whether or not it has replied. */
    synchronized void excludeMember(String member) {
        pendingMembers.remove(member);
        lastEntriesByMember.remove(member);
    }

    synchronized void refuseVotesThrough(long term) {
        termBound = Math.max(termBound, term);
    }

    private boolean isOpen() {
        return areMembersKnown && pendingMembers.isEmpty();
    }

    /** Applies both to a vote for another member and to this member's own candidacy. */
    synchronized boolean isVoteAllowed(boolean isPreVote, long term, TermIndex lastEntry) {
        decidedVoteCount++;
        return isOpen()
                && (isPreVote || term > termBound)
                && listMembersAhead(lastEntry).isEmpty();
    }

    synchronized long getDecidedVoteCount() {
        return decidedVoteCount;
    }

    /** A deposed leader and a member that lost its term would otherwise form a majority. */
    synchronized boolean isLeaderAllowed(long leaderTerm) {
        return isOpen() && leaderTerm >= termBound;
    }
}
