package io.tidemark.raft;

import io.tidemark.api.proto.GroupMembership;
import io.tidemark.raft.proto.MemberStatus;
import io.tidemark.raft.proto.MemberStatusRequest;
import io.tidemark.raft.proto.RunRecord;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * Lets a restarted member prove that it has lost nothing, so that its {@link RecoveryGuard} needs no reply from the other
 * members. Thread-safe. The proof has two parts; see {@code journal/bugs/n32-restart-beside-lost-member-stops-writes.md}.
 *
 * <ol>
 *   <li>The disk has everything that the previous run on this machine promised. That run recorded each promise in its {@link
 *       RunRecordFile} before another node could learn of it.
 *   <li>No later run existed elsewhere. Such a run would have had no proof, and so would have asked every other member. Each of
 *       them would then have replaced the token that it had issued to this address.
 * </ol>
 */
final class RestartProof {
    private static final SecureRandom RANDOM = new SecureRandom();

    private record IssuedToken(long token, long runId) {}

    private final long runId = RANDOM.nextLong();
    private final RunRecordFile file;
    private final RunRecord previous;
    private final RunRecord.Builder current;
    private final Map<String, IssuedToken> issuedTokensByAddress = new HashMap<>();
    /** The peers that may have restarted since they issued a token. */
    private final Set<String> restartedAddresses = new HashSet<>();

    private boolean isDiskCurrent;

    RestartProof(String address, GroupMembership membership) {
        file = LogCompleteness.isSoleCopy(membership)
                ? RunRecordFile.createUnshared()
                : RunRecordFile.replaceFile(address, membership.getGroupName());
        previous = file.getPreviousRecord();
        current = RunRecord.newBuilder()
                .setLastEntryTerm(-1)
                .setLastEntryIndex(-1)
                .putAllTokens(previous.getTokensMap());
    }

    /** @param status that of the opened disk, before the member takes part in anything */
    synchronized void recordStart(MemberStatus status) {
        isDiskCurrent = previous.getIsComplete()
                && status.getTerm() >= previous.getTerm()
                && TermIndex.valueOf(status.getLastEntryTerm(), status.getLastEntryIndex())
                                .compareTo(TermIndex.valueOf(previous.getLastEntryTerm(), previous.getLastEntryIndex()))
                        >= 0;
        raiseBounds(status);
    }

    /** Returns the last term in which the previous run may have voted. A disk can have that term but not the vote. */
    long getPreviousTerm() {
        return previous.getTerm();
    }

    /** Returns true if the reply of {@code address} completes the proof. */
    synchronized boolean recordToken(String address, long token, GroupMembership membership) {
        boolean isProven = isDiskCurrent
                && membership.getVersion() >= previous.getMembershipVersion()
                && token == previous.getTokensOrDefault(address, 0);
        restartedAddresses.remove(address);
        recordMembership(membership.getVersion());
        current.putTokens(address, token).setIsComplete(current.getIsComplete() || isProven);
        file.writeRecord(current.build());
        return isProven;
    }

    synchronized boolean needsToken(String address) {
        return !current.containsTokens(address) || restartedAddresses.contains(address);
    }

    synchronized MemberStatusRequest.Builder createRequest(String address) {
        return MemberStatusRequest.newBuilder().setRunId(runId).setToken(current.getTokensOrDefault(address, 0));
    }

    /** Returns why the member has no proof yet. */
    synchronized String describeObstacle() {
        if (!previous.getIsComplete()) {
            return "this machine has no record of its previous run";
        }
        return isDiskCurrent
                ? "no running member has confirmed its previous run"
                : "its disk is behind its previous run";
    }

    synchronized void retainTokens(Set<String> addresses) {
        Set.copyOf(current.getTokensMap().keySet()).stream()
                .filter(address -> !addresses.contains(address))
                .forEach(current::removeTokens);
    }

    /** Returns the token for the reply, which is never 0. */
    synchronized long issueToken(MemberStatusRequest request) {
        String address = request.getSenderAddress();
        if (request.getIsStarting()) {
            restartedAddresses.add(address);
        }
        IssuedToken last = issuedTokensByAddress.get(address);
        // The requests of one run can arrive in any order, and their replies can be lost.
        long token = last != null && (last.token() == request.getToken() || last.runId() == request.getRunId())
                ? last.token()
                : RANDOM.nextLong() | 1;
        issuedTokensByAddress.put(address, new IssuedToken(token, request.getRunId()));
        return token;
    }

    /** Call this once {@code status} reaches the bounds of the guard, which cover the promises of all earlier runs. */
    synchronized void recordRecovery(MemberStatus status) {
        current.setIsComplete(true);
        raiseBounds(status);
    }

    private void raiseBounds(MemberStatus status) {
        recordEntry(status.getLastEntryTerm(), status.getLastEntryIndex());
        recordTerm(status.getTerm());
    }

    synchronized void recordTerm(long term) {
        file.writeRecord(current.setTerm(Math.max(term, current.getTerm())).build());
    }

    synchronized void recordEntry(long term, long index) {
        if (term > current.getLastEntryTerm()
                || (term == current.getLastEntryTerm() && index > current.getLastEntryIndex())) {
            file.writeRecord(
                    current.setLastEntryTerm(term).setLastEntryIndex(index).build());
        }
    }

    synchronized void recordMembership(long version) {
        if (version > current.getMembershipVersion()) {
            file.writeRecord(current.setMembershipVersion(version).build());
        }
    }
}
