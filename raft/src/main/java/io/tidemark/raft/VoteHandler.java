package io.tidemark.raft;

import java.io.IOException;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;

/**
 * Decides a vote by term and log alone, as Raft specifies. Ratis also refuses a candidate outside the voter's
 * configuration, so a member whose log predates a replacement could not elect the new member.
 */
final class VoteHandler {
    private VoteHandler() {}

    /** Call this on the member's inbound executor, for a candidate that the membership and {@code guard} allow. */
    static RequestVoteReplyProto decideVote(
            RaftServer.Division division, RecoveryGuard guard, RequestVoteRequestProto request) throws IOException {
        List<RaftPeerId> peerIds = division.getRaftConf().getCurrentPeers().stream()
                .map(RaftPeer::getId)
                .toList();
        RaftPeerId aliasId = peerIds.stream()
                .filter(id -> !id.equals(division.getId())
                        && !id.equals(division.getInfo().getLeaderId()))
                .findFirst()
                .orElse(null);
        // Ratis stores the vote under the alias and would repeat it, so it must be the only vote of its term.
        boolean mayHaveVoted = !request.getPreVote()
                && request.getCandidateTerm() <= division.getInfo().getCurrentTerm();
        if (aliasId == null
                || mayHaveVoted
                || peerIds.contains(
                        RaftPeerId.valueOf(request.getServerRequest().getRequestorId()))) {
            return division.getRaftServer().requestVote(request);
        }
        if (!request.getPreVote()) {
            guard.refuseVotesThrough(request.getCandidateTerm());
        }
        return division.getRaftServer()
                .requestVote(request.toBuilder()
                        .setServerRequest(request.getServerRequest().toBuilder().setRequestorId(aliasId.toByteString()))
                        .build());
    }
}
