package io.tidemark.raft;

import static io.tidemark.raft.RaftGroupFixture.AWAIT;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.server.RaftServer;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ElectionRaceTest {
    /** Ratis decides and stores a vote under the division's monitor, which the test holds in its place. */
    @Test
    void aCandidateDoesNotRaiseItsTermDuringAVote(@TempDir Path root) throws IOException {
        try (RaftGroupFixture group = new RaftGroupFixture(root)) {
            List<String> values = new ArrayList<>();
            group.checkReplication(values);
            group.waitForLiveMembers();
            int leader = group.waitForLeader();
            RatisMember candidate = group.getRatisMember((leader + 1) % 3);
            RaftServer.Division division = getDivision(candidate);
            RaftServer.Division voter = getDivision(group.getRatisMember((leader + 2) % 3));
            CompletableFuture<Void> release = blockVotes(candidate);
            try {
                group.stopNode(leader);
                AWAIT.until(() ->
                        division.getInfo().isCandidate() && voter.getInfo().isCandidate());
                synchronized (division) {
                    long term = division.getInfo().getCurrentTerm();
                    release.complete(null);
                    AWAIT.until(() -> hasBlockedThread(division));
                    assertThat(division.getInfo().getCurrentTerm())
                            .as("the term")
                            .isEqualTo(term);
                }
            } finally {
                release.complete(null);
            }
            group.checkReplication(values);
            assertThat(group.failures).isEmpty();
        }
    }

    /** Blocks the member's requests for votes, and those to it, until the result is completed. */
    private static CompletableFuture<Void> blockVotes(RatisMember member) {
        CompletableFuture<Void> blocked = new CompletableFuture<>();
        CompletableFuture<Void> release = new CompletableFuture<>();
        Thread.startVirtualThread(() -> {
            synchronized (member.getGuard()) {
                blocked.complete(null);
                release.join();
            }
        });
        blocked.join();
        return release;
    }

    private static boolean hasBlockedThread(RaftServer.Division division) {
        return Thread.getAllStackTraces().keySet().stream()
                .anyMatch(thread -> division.getThreadGroup().equals(thread.getThreadGroup())
                        && thread.getName().matches(".*(LeaderElection[0-9]+|FollowerState)")
                        && thread.getState() == Thread.State.BLOCKED);
    }

    private static RaftServer.Division getDivision(RatisMember member) {
        return FieldSupport.EXTRACTION.fieldValue("division", RaftServer.Division.class, member);
    }
}
